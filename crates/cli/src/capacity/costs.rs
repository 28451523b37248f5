//! What a lookup costs besides the scan. CPU times exclude the part that grows with the bytes, which a plan adds at
//! [`Requirements::network_bytes_per_core_second`](super::Requirements).

/// CPU time of HTTP/2 and system calls for each client query.
pub const REQUEST_CPU_SECONDS: f64 = 50e-6;
/// CPU time of a new connection with its head request.
pub const CONNECTION_CPU_SECONDS: f64 = 600e-6;
/// Headers, framing and the signed manifest of one request and its reply.
pub const ENVELOPE_BYTES: f64 = 900.0;
/// What a server sends in a TLS handshake, with a public certificate chain, and in a head reply.
pub const CONNECTION_BYTES: f64 = 6000.0;
/// CPU time of a query's proof and copies when a device scans. It measured 15 to 90 µs, falling as batches grow.
pub const DEVICE_QUERY_CPU_SECONDS: f64 = 50e-6;
/// The compressed directory of the records.
pub const DIRECTORY_BYTES_PER_ROW: f64 = 0.5;
/// The index's directory, dictionary and vocabulary, which a new reader downloads before its first search.
pub const INDEX_METADATA_BYTES: f64 = 65e3;

// The next three come from the CPU times of a lookup under "Relays" in docs/performance.md.

/// A scan server's CPU time to open, pad and frame one sealed query: a fifth of the operators' I/O.
pub const SEALED_QUERY_CPU_SECONDS: f64 = 85e-6;
/// A relay's CPU time for one lookup or search, on an open connection.
pub const RELAY_REQUEST_CPU_SECONDS: f64 = 200e-6;
/// A relay's CPU time for a new reader's connection, view and parts.
pub const RELAY_CONNECTION_CPU_SECONDS: f64 = 450e-6;
/// The encapsulated key, tag and context of one sealed query.
pub const SEALING_BYTES: f64 = 1200.0;
/// The nonce and framing of one answer on a link.
pub const LINK_ENVELOPE_BYTES: f64 = 100.0;
/// The view, with the root chain and the operators' keys, which a new reader downloads from a relay.
pub const VIEW_BYTES: f64 = 13e3;

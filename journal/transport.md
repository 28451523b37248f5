# Transport: identities and the cost of a connection

## Problem

A lookup is seven HTTP/2 requests, and a cold lookup is also seven TLS handshakes. At 5,000 lookups/s with 70% cold
clients, one host handles 35,000 requests and 24,500 handshakes a second. Session resumption would make handshakes
cheap, but a ticket links a reader's visits, so it is off.

## Identities

| Option | Verdict |
|---|---|
| Public CAs and host names | Used only for browsers. Any public CA could impersonate all seven operators, and nodes need client certificates too. |
| One pinned key for each operator | Every host would hold the same key, and renewing it would change every reader's configuration. |
| One CA for each organisation, fixed server name | Chosen. Replicas, proxies and address changes need no coordination. |

The server name selects the kind of connection on one port: `peer.tpir.invalid` requires a client certificate,
`tpir.invalid` is a native client, and anything else gets the public certificate and CORS headers. An optional client
certificate on a single configuration would be simpler, but browsers may prompt the reader for one. The price of private
CAs is that there is no revocation: a leaked node key means replacing the CA.

## Measurements

`cargo run -p tpir-server-runtime --example transport_cost` echoes 16.5 KB over loopback, 16 requests at a time, and reports CPU
time including the kernel's. Dev profile (opt-level 2), on a shared 32-vCPU Zen 5 host at a load average of 85 to 190,
so absolute times are high. Variants ran alternately; each cell is the median and range of three runs, in microseconds.

| Variant, one change each | Warm, server | Cold, server | Cold, client | Cold overhead, bytes |
|---|---|---|---|---|
| First version | 35 (28-35) | 455 (443-532) | 625 (595-723) | 3,706 |
| HTTP/2 frames of 16 KiB, not 256 KiB | 44 (44-45) | 493 (479-511) | 650 (638-668) | 3,755 |
| No read buffer under rustls | 34 (33-36) | 478 (473-511) | 655 (640-700) | 3,705 |
| P-256 certificates, not Ed25519 | 32 (32-36) | 502 (480-568) | 695 (675-732) | 3,777 |
| First version, second series | 31 (31-33) | 476 (466-511) | 640 (635-677) | 3,704 |
| X25519 only, second series (**kept**) | 33 (27-37) | 395 (342-411) | 499 (439-525) | 1,395 |

- Large frames save about a fifth of a warm request, because a body in one frame is never reassembled.
- The read buffer's effect is within the noise. It stays because rustls otherwise reads 4 KiB at a time.
- **Wrong guess:** listing X25519 first was expected to select it. rustls 0.23.49 also sends an ML-KEM share if the
  provider has the group, and the byte counts show that the server used it. Native clients now offer only X25519, which
  saves a fifth of a cold request and 16 KB of a cold lookup. The cost: someone who records four of a native reader's
  links and later has a quantum computer learns the row. Servers still support the hybrid group, for browsers.
- **Reversed after 0.1.0:** that cost is a leak under default settings, which a fifth of a handshake does not justify.
  It also applied to shares that scan servers forward to each other. Every link now prefers X25519MLKEM768. Most cold
  readers are browsers, which already paid for it.

What remains of a cold request is flat: 37% of the profile is the kernel, and the largest single symbols are the curve
operations at 3% each. A cold request costs about twelve warm ones. A trace shows three small writes by the server for
HTTP/2 settings and acknowledgments; merging them was not tried.

## Library behaviour that was wrongly assumed

- `LengthDelimitedCodec` consumes the prefix before the payload arrives, so a stream cut exactly after a prefix ended
  without an error. A test found it. The decoder now leaves the prefix in the buffer.
- hyper's client queue is unbounded and drops a cancelled request only when the server allows another stream. A server
  that answers pings but allows no streams could have retained every share. A permit now travels in each request's body.
- hyper's server closes a connection with more than 20 streams reset before acceptance, which a paused server can
  exceed when it resumes. The limit is now the stream limit. This came from reading the source, not from a failure.
- A request that the server completes during graceful shutdown can still fail at the client with GOAWAY's `NO_ERROR`.
  The shutdown test hit this in 4 of 4,000 runs on two contended cores. By its source, hyper's dispatcher checks the
  connection again after opening a stream, and fails the request if GOAWAY arrived in between. **Not fixed:** the caller
  sees a transport error and retries. The test now waits until the dispatcher has finished, and failed 0 of 4,000 runs.

//! Fuzz targets for the project's decoders. `scripts/fuzz` runs them under libFuzzer, and this crate's test runs
//! them on seeded mutations.

mod client_replies;
mod compression;
mod files;
mod fixture;
mod manifests;
mod messages;
mod relay_replies;
mod rows;
mod sealed_queries;
mod search_pages;
mod snapshots;
mod versions;

pub struct Target {
    pub name: &'static str,
    /// Panics if a decoder panics or violates a property.
    pub check_input: fn(&[u8]),
    /// Returns valid inputs.
    pub create_seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    messages::BINARY_MESSAGES,
    messages::TEXT_MESSAGES,
    messages::FRAMES,
    manifests::MANIFESTS,
    rows::ROWS,
    compression::STORED_RECORDS,
    compression::PACKED_BYTES,
    versions::VERSIONS,
    client_replies::CLIENT_REPLIES,
    relay_replies::RELAY_REPLIES,
    sealed_queries::SEALED_QUERIES,
    sealed_queries::ANNOUNCEMENTS,
    search_pages::SEARCH_PAGES,
    snapshots::SNAPSHOTS,
    snapshots::SEGMENT_FILES,
    files::IMPORT_FILES,
    files::BENCH_FILES,
];

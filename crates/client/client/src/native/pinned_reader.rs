//! Several lookups at one version.

use futures::future::join_all;

use crate::sans_io::VersionPin;
use crate::{Client, FetchedRow, Refusal, RefusalReason};

/// Fetches rows of one version. See [`Client::read_at_one_version`].
pub struct PinnedReader {
    client: Client,
    pin: VersionPin,
}

impl PinnedReader {
    /// Fetches the row of each of `keys` concurrently. Every lookup runs to its end, even if another is refused.
    pub async fn fetch_rows(&self, keys: &[impl AsRef<[u8]>]) -> Result<Vec<FetchedRow>, Refusal> {
        let Self { client, pin } = self;
        let start_lookup = |key: &[u8]| client.reader.start_lookup(key, 0, Some(pin.clone()), client.get_time());
        let planners: Vec<_> = keys.iter().map(|key| start_lookup(key.as_ref())).collect();
        let results = join_all(planners.into_iter().map(async |mut planner| client.run_lookup(&mut planner).await));
        results.await.into_iter().collect()
    }
}

impl Client {
    /// Calls `read` with a reader whose rows all have one version, at or above the floor at the start of this call.
    ///
    /// If that version expires, `read` must return the reader's refusal, and is called again. The keys have no effect
    /// on whether that happens. They must not affect the number or timing of the lookups that `read` makes either.
    pub async fn read_at_one_version<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        mut read: impl FnMut(PinnedReader) -> F,
    ) -> Result<T, Refusal> {
        let mut pin = VersionPin::default();
        loop {
            match read(PinnedReader { client: self.clone(), pin: pin.clone() }).await {
                Err(Refusal { reason: RefusalReason::VersionExpired, .. }) => pin = pin.renew(),
                result => return result,
            }
        }
    }
}

//! The last operation of a client that closes its connections before it parses the result.

use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::{Client, FetchedRow, FetchedSearch, Refusal};

const CLOSE_INTERVAL: Duration = Duration::from_millis(250);

impl Client {
    /// Like [`Self::fetch_row`], for a caller that closes the connections next. It lets outstanding requests finish
    /// before the last check of the floor, so that no other process overtakes the result during that wait.
    pub async fn fetch_row_before_close(&self, key: impl AsRef<[u8]>, min_version: u64) -> Result<FetchedRow, Refusal> {
        let started_at = Instant::now();
        let result = self.run_lookup(key.as_ref(), min_version, || self.wait_for_requests(started_at)).await;
        self.delay_refusal(result, started_at).await
    }

    /// Like [`Self::fetch_search`], with the wait of [`Self::fetch_row_before_close`].
    pub async fn fetch_search_before_close(&self, term: &str) -> Result<FetchedSearch, Refusal> {
        let started_at = Instant::now();
        let delay_rows = |fetched, _| async move {
            self.wait_for_requests(started_at).await;
            fetched
        };
        self.delay_refusal(self.run_search(term, delay_rows).await, started_at).await
    }

    async fn delay_refusal<T>(&self, result: Result<T, Refusal>, started_at: Instant) -> Result<T, Refusal> {
        if result.is_err() {
            self.wait_for_requests(started_at).await;
        }
        result
    }

    /// Closing cancels the outstanding requests. If some never finish, this returns a whole number of intervals after
    /// `started_at`, so that the time of cancellation does not show when the result verified.
    async fn wait_for_requests(&self, started_at: Instant) {
        let interval_count = started_at.elapsed().div_duration_f64(CLOSE_INTERVAL) as u32 + 1;
        _ = timeout_at(started_at + CLOSE_INTERVAL * interval_count, self.wait_until_idle()).await;
    }
}

//! The tokio driver of [`TitleSearch`].

use std::fmt;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tpir_search::{SearchResults, measure_round_delay};

use super::PinnedReader;
use super::worker::run_off_thread;
use crate::sans_io::{FIRST_SEARCH_KEYS, TitleSearch};
use crate::{Client, FetchedRow, Refusal, SearchError};

/// The verified rows of a search. Nothing has parsed them yet.
pub struct FetchedSearch {
    /// An error if the public page is malformed.
    search: Result<TitleSearch, SearchError>,
    rows: Vec<FetchedRow>,
    round_delay: Duration,
}

impl FetchedSearch {
    /// Ranks the titles. The running time depends on the term, so do not call this on a thread that serves
    /// connections, and let no request or close wait for it.
    pub fn rank_titles(self) -> Result<SearchResults, SearchError> {
        self.search?.rank_titles(self.rows)
    }
}

/// Omits the term and the rows.
impl fmt::Debug for FetchedSearch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FetchedSearch").finish_non_exhaustive()
    }
}

impl Client {
    /// Privately searches the titles of one version. The number and timing of its lookups do not depend on `term`.
    ///
    /// It ranks on another thread and returns one round delay after the last lookup, so the time of the caller's next
    /// request or close does not show how long the ranking took.
    pub async fn search(&self, term: &str) -> Result<SearchResults, SearchError> {
        let fetched = self.fetch_search(term).await?;
        run_off_thread(fetched.round_delay, move || fetched.rank_titles()).await
    }

    /// Performs the lookups of [`Self::search`], and leaves the ranking to the caller.
    pub async fn fetch_search(&self, term: &str) -> Result<FetchedSearch, Refusal> {
        let measure_delay = || {
            let started_at = Instant::now();
            measure_round_delay(|| started_at.elapsed())
        };
        let round_delay = run_off_thread(Duration::ZERO, measure_delay).shared();
        self.read_at_one_version(|reader| fetch_rounds(reader, term.to_owned(), round_delay.clone())).await
    }
}

async fn fetch_rounds(
    reader: PinnedReader,
    term: String,
    round_delay: impl Future<Output = Duration>,
) -> Result<FetchedSearch, Refusal> {
    let first_rows = reader.fetch_rows(&FIRST_SEARCH_KEYS).await?;
    let round_delay = round_delay.await;
    let search = run_off_thread(round_delay, move || TitleSearch::new(&term, first_rows)).await;
    let rows = reader.fetch_rows(&search.as_ref().map(TitleSearch::list_keys).unwrap_or_default()).await?;
    Ok(FetchedSearch { search, rows, round_delay })
}

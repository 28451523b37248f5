//! The term-dependent steps of a search in the tokio driver.

use std::fmt;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::ready;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::spawn_blocking;
use tpir_search::{SearchFilter, SearchResults, measure_round_delay};

use super::decoder::Budget;
use super::worker::{join_task, run_with_margin};
use crate::sans_io::{PlannerStep, TitleSearch};
use crate::{Client, FetchedRow, Refusal, SearchError};

/// The verified rows of a search. Nothing has parsed them yet.
pub struct FetchedSearch {
    term: String,
    public_page: FetchedRow,
    rows: Vec<FetchedRow>,
    round_delay: Duration,
}

impl FetchedSearch {
    /// Ranks the titles. The running time depends on the term, so do not call this on a thread that serves
    /// connections, and let no request or close wait for it.
    pub fn rank_titles(self) -> Result<SearchResults, SearchError> {
        self.rank_filtered_titles(SearchFilter::default())
    }

    /// Like [`Self::rank_titles`], for a reader who has chosen a kind of record or a language.
    pub fn rank_filtered_titles(self, filter: SearchFilter) -> Result<SearchResults, SearchError> {
        let mut search = TitleSearch::new(self.public_page)?;
        search.filter = filter;
        search.rank_titles(&self.term, self.rows)
    }
}

/// Omits the term and the rows.
impl fmt::Debug for FetchedSearch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FetchedSearch").finish_non_exhaustive()
    }
}

fn create_budget(round_delay: Duration) -> Budget {
    Budget { timeout: round_delay, work_duration: round_delay }
}

impl Client {
    /// Privately searches the titles of one version. The number and timing of its lookups do not depend on `term`.
    ///
    /// It returns one round delay after the last lookup, so the time of the caller's next request or close does not
    /// show how long the ranking took. Work that misses its deadline ends in [`crate::RefusalReason::DecodingTimedOut`].
    /// [`Self::wait_for_search`] then returns a late ranking without another query.
    pub async fn search(&self, term: &str) -> Result<SearchResults, SearchError> {
        self.search_converted(term, |results| results).await
    }

    /// Like [`Self::search`], and also runs `convert` on the other thread before the deadline.
    pub async fn search_converted<T: Send + 'static>(
        &self,
        term: &str,
        convert: fn(SearchResults) -> T,
    ) -> Result<T, SearchError> {
        let rank_in_time = |fetched: FetchedSearch, permit| async move {
            if self.accepts_late_results {
                drop(permit);
                return run_with_margin(fetched.round_delay, move || fetched.rank_titles().map(convert)).await;
            }
            let FetchedSearch { term, public_page, rows, round_delay } = fetched;
            let version = public_page.version();
            let rank_titles = move |search: Result<TitleSearch, _>| search?.rank_titles(&term, rows).map(convert);
            let results = self
                .run_hidden_work(create_budget(round_delay), permit, || TitleSearch::new(public_page), rank_titles)
                .await;
            results.map_err(|output| self.create_late_refusal(output, version, 0))?
        };
        self.run_search(term, rank_in_time).await?
    }

    /// Performs the lookups of [`Self::search`], and leaves the ranking to the caller.
    pub async fn fetch_search(&self, term: &str) -> Result<FetchedSearch, Refusal> {
        self.run_search(term, |fetched, _| ready(fetched)).await
    }

    /// Returns the output of `process_rows` for the rows that the floor has not overtaken.
    pub(super) async fn run_search<F: Future>(
        &self,
        term: &str,
        process_rows: impl Fn(FetchedSearch, Option<OwnedSemaphorePermit>) -> F,
    ) -> Result<F::Output, Refusal> {
        let _sampling = self.start_stall_sampling();
        let measure_delay = || {
            let started_at = Instant::now();
            measure_round_delay(|| started_at.elapsed())
        };
        let round_delay = join_task(spawn_blocking(measure_delay)).shared();
        let mut planner = self.get_state().reader.start_search(self.get_time());
        self.import_root_records().await?;
        let mut output = None;
        loop {
            let ((step, permit), term) = (self.run_planner_with_permit(&mut planner).await?, term.to_owned());
            let round_delay = round_delay.clone().await;
            match step {
                PlannerStep::ChooseKeys { public_page } => {
                    // `rank_titles` reports a malformed page.
                    let choose_keys = move |search: Result<TitleSearch, _>| Some(search.ok()?.choose_keys(&term));
                    let keys = self
                        .run_hidden_work(
                            create_budget(round_delay),
                            permit,
                            || TitleSearch::new(public_page),
                            choose_keys,
                        )
                        .await;
                    planner.handle_keys(keys.ok().flatten(), self.get_time());
                }
                PlannerStep::RankTitles { public_page, rows } => {
                    output = Some(process_rows(FetchedSearch { term, public_page, rows, round_delay }, permit).await);
                }
                PlannerStep::Return => return Ok(output.expect("a search returns only after its ranking")),
                _ => unreachable!("a search has no other key-dependent step"),
            }
        }
    }
}

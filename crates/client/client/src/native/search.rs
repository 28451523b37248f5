//! The term-dependent steps of a search in the tokio driver.

use std::fmt;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::task::spawn_blocking;
use tpir_search::{SearchResults, measure_round_delay};

use super::worker::{join_task, run_before_deadline, run_with_margin};
use crate::sans_io::{PlannerStep, TitleSearch};
use crate::{Client, FetchedRow, Refusal, RefusalReason, SearchError};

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
        TitleSearch::new(self.public_page)?.rank_titles(&self.term, self.rows)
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
    /// It returns one round delay after the last lookup, so the time of the caller's next request or close does not
    /// show how long the ranking took. Work that misses its deadline ends in [`RefusalReason::DecodingTimedOut`].
    pub async fn search(&self, term: &str) -> Result<SearchResults, SearchError> {
        let fetched = self.fetch_search(term).await?;
        if self.accepts_late_results {
            return run_with_margin(fetched.round_delay, || fetched.rank_titles()).await;
        }
        let FetchedSearch { term, public_page, rows, round_delay } = fetched;
        let rank_titles = move |search: Result<TitleSearch, _>| search?.rank_titles(&term, rows);
        let results = run_before_deadline(round_delay, || TitleSearch::new(public_page), rank_titles).await;
        results.ok_or(Refusal::new(RefusalReason::DecodingTimedOut, 0))?
    }

    /// Performs the lookups of [`Self::search`], and leaves the ranking to the caller.
    pub async fn fetch_search(&self, term: &str) -> Result<FetchedSearch, Refusal> {
        let measure_delay = || {
            let started_at = Instant::now();
            measure_round_delay(|| started_at.elapsed())
        };
        let round_delay = join_task(spawn_blocking(measure_delay)).shared();
        let mut planner = self.reader.start_search(self.get_time());
        loop {
            let (step, term) = (self.run_planner(&mut planner).await?, term.to_owned());
            let round_delay = round_delay.clone().await;
            match step {
                PlannerStep::ChooseKeys { public_page } => {
                    // `rank_titles` reports a malformed page.
                    let choose_keys = move |search: Result<TitleSearch, _>| Some(search.ok()?.choose_keys(&term));
                    let keys = run_before_deadline(round_delay, || TitleSearch::new(public_page), choose_keys).await;
                    planner.handle_keys(keys.flatten(), self.get_time());
                }
                PlannerStep::RankTitles { public_page, rows } => {
                    return Ok(FetchedSearch { term, public_page, rows, round_delay });
                }
                _ => unreachable!("a search has no other key-dependent step"),
            }
        }
    }
}

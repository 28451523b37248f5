//! Searches for whole titles of a text table. The generator's edits change no titled record.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;
use tpir_bench::history::{Lookup, LookupOutcome};
use tpir_bench::load::Generator;
use tpir_client::{ClientOptions, SearchError};

use crate::cluster::TestCluster;
use crate::cluster::text_table::{TextRecord, generate_records};
use crate::random::SeededRng;
use crate::schedule::Schedule;

const SEARCH_DELAY: Duration = Duration::from_millis(100);
/// The cold clients count down from it. The generator's ids are far below.
const WARM_CLIENT_ID: u64 = u64::MAX - 1;

#[derive(Default)]
pub struct SearchLog {
    /// Each search as a lookup of an absent key, so that the checks of freshness, refusals and latency cover it.
    pub lookups: Vec<Lookup>,
    /// Searches that missed the title's record, or returned a key and title that the table does not have.
    pub errors: Vec<String>,
}

/// Searches until the load stops, alternately with one warm client and a new one.
pub async fn run_searches(
    cluster: &TestCluster,
    generator: &Generator,
    schedule: &Schedule,
    options: &ClientOptions,
) -> Result<SearchLog> {
    let (mut log, clock) = (SearchLog::default(), generator.clock());
    if !schedule.shape.is_text {
        return Ok(log);
    }
    let (records, mut rng) = (generate_records(schedule.shape), SeededRng::seed_from_u64(schedule.seed));
    let titles: HashMap<_, _> = records.iter().map(|record| (record.key.as_bytes(), record.title.trim())).collect();
    let warm_client = cluster.create_reader(options.clone())?;
    while generator.stop_token().run_until_cancelled(sleep(SEARCH_DELAY)).await.is_some() {
        let TextRecord { key, title, .. } = records.choose(&mut rng).expect("a text table has records");
        let is_cold = log.lookups.len() % 2 == 1;
        let (client_id, client) = match is_cold {
            true => (WARM_CLIENT_ID - log.lookups.len() as u64, cluster.create_reader(options.clone())?),
            false => (WARM_CLIENT_ID, warm_client.clone()),
        };
        let started_us = clock.get_time_us();
        // Results carry no version. The client makes no other lookup, so its floor is that of its newest search.
        let outcome = match client.search(title).await {
            Err(SearchError::Refused(refusal)) => LookupOutcome::Refused { reason: refusal.reason.get_code().into() },
            result => {
                let is_correct = result.is_ok_and(|results| {
                    results.hits.iter().any(|hit| hit.key == key.as_bytes())
                        && results.hits.iter().all(|hit| titles.get(&hit.key[..]) == Some(&hit.title.trim()))
                });
                log.errors.extend((!is_correct).then(|| format!("{title:?} of {key} at {started_us} us")));
                LookupOutcome::Answered { version: client.get_floor(), content: None }
            }
        };
        log.lookups.push(Lookup {
            client: client_id,
            key: format!("search for {title}"),
            is_cold,
            scheduled_us: started_us,
            started_us,
            finished_us: clock.get_time_us(),
            attempt_count: 1,
            relayed_queries: None,
            outcome,
        });
    }
    Ok(log)
}

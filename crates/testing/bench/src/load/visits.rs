//! Visits: a search for a title, then the lookup of its first hit.

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tpir_client::{Client, SearchError};
use tpir_editor::ApiClient;
use tpir_search::split_words;

use super::keys::KeySpace;
use super::values::MAX_CONCURRENT_READS;
use super::{Clock, ScheduledLookup};
use crate::history::{Lookup, LookupOutcome};

/// Each costs a read at the publisher. Operators do the same work for every term.
const SAMPLE_COUNT: usize = 1000;

/// Keys with their titles, which generated edits leave alone. Popular records occur several times.
#[derive(Default)]
pub(super) struct TitleSample(Vec<(String, String)>);

impl TitleSample {
    pub async fn fetch_titles(api: &ApiClient, keys: &KeySpace, rng: &mut SmallRng) -> Result<Self> {
        let records = (0..100 * SAMPLE_COUNT).map_while(|_| keys.sample_popular_record(rng));
        let records = records.filter(|record| record.has_title).take(SAMPLE_COUNT);
        let reads: Vec<_> = records.map(|record| api.read_record(&record.key)).collect();
        let replies: Vec<_> = stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_collect().await?;
        let records = replies.into_iter().filter_map(|reply| reply.record);
        let mut titles = Vec::from_iter(records.filter_map(|record| Some((record.key, record.title?))));
        titles.retain(|(_, title)| !split_words(title).is_empty());
        ensure!(!titles.is_empty(), "--visits needs a table with titles");
        Ok(Self(titles))
    }

    /// Returns a key and its title, or `None` if the run makes no visits.
    pub fn choose_title(&self, rng: &mut SmallRng) -> Option<(String, String)> {
        self.0.choose(rng).cloned()
    }
}

/// Searches for `title`, which is that of `lookup.key`, and looks up the first hit. The result covers both steps.
///
/// If the first hit has another title, the result says that the record is absent, which the checker counts as wrong.
pub(super) async fn run_visit(mut lookup: ScheduledLookup, title: &str, client: &Client, clock: Clock) -> Lookup {
    let started_us = clock.get_time_us();
    let first_hit = match client.search(title).await {
        Ok(results) => results.hits.into_iter().next().filter(|hit| split_words(&hit.title) == split_words(title)),
        Err(SearchError::Index(_)) => None,
        Err(SearchError::Refused(refusal)) => return lookup.create_result(client, Err(refusal), started_us, clock),
    };
    if let Some(hit) = &first_hit {
        lookup.key = String::from_utf8_lossy(&hit.key).into();
    }
    let result = client.get(&lookup.key).await;
    let mut lookup = lookup.create_result(client, result, started_us, clock);
    if let LookupOutcome::Answered { content, .. } = &mut lookup.outcome {
        *content = content.filter(|_| first_hit.is_some());
    }
    lookup
}

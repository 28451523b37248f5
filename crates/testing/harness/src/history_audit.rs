//! Compares the publisher's edit history with the edits that the generator had acknowledged.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tpir_bench::history::{Content, Digest, History};
use tpir_deploy::file_names::EDITOR_CONFIG;
use tpir_editor::ApiClient;
use tpir_protocol::history::{HistoryGap, HistoryRequest};

use crate::cluster::TestCluster;

const MAX_CONCURRENT_READS: usize = 8;
const MARKER_KEY_PREFIX: &str = "history-marker/";

/// The content before each edit of one key, by the edit's version.
type PreviousContents = BTreeMap<u64, Content>;

/// Call it once the cluster has recovered from a loss of history. It makes an edit, from which on the history must be whole.
pub async fn record_history_loss(cluster: &TestCluster) -> Result<()> {
    // The load may read an earlier marker, and does not record this edit. So each marker has a new key.
    let key = format!("{MARKER_KEY_PREFIX}{:016x}", rand::random::<u64>());
    let config_file = cluster.layout.directory.join(EDITOR_CONFIG);
    let reply = cluster.run_command(&["put", &key, "--value", "marker", "--json"], &config_file).await?;
    let version = serde_json::from_str::<Value>(&reply)?["version"].as_u64();
    *cluster.max_gap_end_version.lock() = version.with_context(|| format!("{reply} has no version"))?;
    Ok(())
}

/// Returns the differences. An edit may be missing only if the publisher reports a gap around it, and a fault explains that.
pub async fn audit_edit_history(cluster: &TestCluster, history: &History) -> Result<Vec<String>> {
    let (api, max_gap_end_version) = (&ApiClient::new(&cluster.editor_config)?, *cluster.max_gap_end_version.lock());
    let mut edits = BTreeMap::<_, BTreeMap<_, _>>::new();
    for edit in &history.edits {
        edits.entry(&edit.key).or_default().extend(edit.outcome.get_version().map(|version| (version, edit.content)));
    }
    let audit_key = async |key: &String, contents: BTreeMap<u64, Content>| {
        let previous = [history.initial_contents.get(key).copied()].into_iter().chain(contents.values().copied());
        let expected = contents.keys().copied().zip(previous).collect();
        let (actual, gaps) = fetch_key_history(api, key).await?;
        let is_equal = matches_history(&expected, &actual, &gaps, max_gap_end_version);
        anyhow::Ok((!is_equal).then(|| format!("{key}: expected {expected:?}, got {actual:?} with {gaps:?}")))
    };
    let audits: Vec<_> = edits.into_iter().map(|(key, contents)| audit_key(key, contents)).collect();
    let differences: Vec<_> = stream::iter(audits).buffered(MAX_CONCURRENT_READS).try_collect().await?;
    Ok(differences.into_iter().flatten().collect())
}

async fn fetch_key_history(api: &ApiClient, key: &str) -> Result<(PreviousContents, Vec<HistoryGap>)> {
    let (mut contents, mut before_version) = (PreviousContents::new(), None);
    loop {
        let reply = api.read_history(&HistoryRequest { key: key.into(), before_version }).await?;
        for edit in reply.edits {
            contents.insert(edit.origin.version, edit.previous.map(|record| Digest::from_value(&record.value)));
        }
        before_version = reply.next_before_version;
        if before_version.is_none() {
            return Ok((contents, reply.gaps));
        }
    }
}

fn matches_history(
    expected: &PreviousContents,
    actual: &PreviousContents,
    gaps: &[HistoryGap],
    max_gap_end_version: u64,
) -> bool {
    let is_in_gap = |version| gaps.iter().any(|gap| gap.after_version < version && version < gap.before_version);
    gaps.iter().all(|gap| gap.before_version <= max_gap_end_version)
        && actual.iter().all(|(version, content)| expected.get(version) == Some(content))
        && expected.keys().all(|&version| actual.contains_key(&version) || is_in_gap(version))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reported_gap_excuses_a_missing_edit() {
        let (first, second) = ((3, None), (7, Some(Digest::from_value(b"old"))));
        let expected = [first, second].into();
        let create_gap = |after_version| [HistoryGap { after_version, before_version: 5, request_count: 1 }];
        assert!(matches_history(&expected, &expected, &[], 5));
        assert!(matches_history(&expected, &[second].into(), &create_gap(2), 5));
        assert!(!matches_history(&expected, &[second].into(), &create_gap(3), 5));
        assert!(!matches_history(&expected, &[first, (7, None)].into(), &[], 5));
        assert!(!matches_history(&expected, &[first, second, (4, None)].into(), &create_gap(2), 5));
    }

    #[test]
    fn a_gap_must_end_at_the_last_loss_of_history() {
        let expected = [(3, None), (7, None)].into();
        let gaps = [HistoryGap { after_version: 0, before_version: 8, request_count: 2 }];
        let matches_bound = |version| matches_history(&expected, &PreviousContents::new(), &gaps, version);
        assert_eq!([0, 7, 8].map(matches_bound), [false, false, true]);
    }
}

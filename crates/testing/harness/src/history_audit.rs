//! Compares the publisher's edit history with the edits that the generator had acknowledged.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tpir_bench::history::{Content, Digest, History};
use tpir_editor::ApiClient;
use tpir_protocol::history::{HistoryGap, HistoryRequest};

const MAX_CONCURRENT_READS: usize = 8;

/// The content before each edit of one key, by the edit's version.
type PreviousContents = BTreeMap<u64, Content>;

/// Returns the differences. With `allows_gaps`, an edit may be missing if the publisher reports a gap around it.
pub async fn audit_edit_history(api: &ApiClient, history: &History, allows_gaps: bool) -> Result<Vec<String>> {
    let mut edits = BTreeMap::<_, BTreeMap<_, _>>::new();
    for edit in &history.edits {
        edits.entry(&edit.key).or_default().extend(edit.outcome.get_version().map(|version| (version, edit.content)));
    }
    let audit_key = async |key: &String, contents: BTreeMap<u64, Content>| {
        let previous = [history.initial_contents.get(key).copied()].into_iter().chain(contents.values().copied());
        let expected = contents.keys().copied().zip(previous).collect();
        let (actual, gaps) = fetch_key_history(api, key).await?;
        let is_equal = matches_history(&expected, &actual, if allows_gaps { &gaps } else { &[] });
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

fn matches_history(expected: &PreviousContents, actual: &PreviousContents, gaps: &[HistoryGap]) -> bool {
    let is_in_gap = |version| gaps.iter().any(|gap| gap.after_version < version && version < gap.before_version);
    actual.iter().all(|(version, content)| expected.get(version) == Some(content))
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
        assert!(matches_history(&expected, &expected, &[]));
        assert!(matches_history(&expected, &[second].into(), &create_gap(2)));
        assert!(!matches_history(&expected, &[second].into(), &create_gap(3)));
        assert!(!matches_history(&expected, &[first, (7, None)].into(), &[]));
        assert!(!matches_history(&expected, &[first, second, (4, None)].into(), &create_gap(2)));
    }
}

//! Lists the links of an imported file that lead to no record.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use serde_json::json;
use tpir_editor::{ApiClient, ImportPlan, TableFile, list_linked_keys};
use tpir_protocol::scope::KeyScope;
use tpir_table::MAX_VALUE_BYTES;

use super::Details;
use crate::editing::start_progress;

/// The text output names this many keys, and the JSON output all.
const MAX_PRINTED_KEY_COUNT: usize = 20;

/// Reports in `details` each key that `file` links to and that the table will lack after `plan`.
pub(super) async fn report_broken_links(
    client: &ApiClient,
    file: &TableFile,
    plan: &ImportPlan,
    details: &mut Details,
) -> Result<()> {
    let _progress = start_progress("Checking links", None);
    // Each linked key has the first record that links to it, and the number of its links.
    let (mut targets, mut has_markup) = (BTreeMap::<String, (String, u64)>::new(), false);
    file.scan(MAX_VALUE_BYTES, |_, record| {
        has_markup |= matches!(record.declaration.format.map(|format| format.as_str()), Some("markdown" | "html"));
        for key in list_linked_keys(&record) {
            targets.entry(key).or_insert_with(|| (String::from_utf8_lossy(&record.key).into(), 0)).1 += 1;
        }
    })?;
    if !has_markup {
        eprintln!("warning: no row is declared as markdown or html, so none has links; pass --value-format");
    }
    let changed_keys = plan.list_changed_keys();
    changed_keys.added.into_iter().for_each(|key| drop(targets.remove(key)));
    let deleted_keys = HashSet::<&str>::from_iter(changed_keys.deleted);
    let mut entries = client.clone().with_listing_scope(KeyScope::default()).list_keys().await?;
    while let Some(entry) = entries.next().await? {
        if !deleted_keys.contains(entry.key.as_str()) {
            targets.remove(&entry.key);
        }
    }
    for (key, (source_key, link_count)) in targets.iter().take(MAX_PRINTED_KEY_COUNT) {
        let others = if *link_count > 1 { format!(", and {} more", link_count - 1) } else { String::new() };
        details.text += &format!("broken link to {key:?} in {source_key:?}{others}\n");
    }
    if targets.len() > MAX_PRINTED_KEY_COUNT {
        details.text +=
            &format!("broken links to {} more keys, which --json lists\n", targets.len() - MAX_PRINTED_KEY_COUNT);
    }
    let links = targets.into_iter().map(
        |(key, (source_key, link_count))| json!({"key": key, "first_source_key": source_key, "link_count": link_count}),
    );
    details.report.insert("broken_links".into(), links.collect());
    Ok(())
}

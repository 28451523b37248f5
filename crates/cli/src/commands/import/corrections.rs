//! What `tpir import` does with records that were corrected since the file was written.

use anyhow::{Result, bail};
use serde_json::json;
use tpir_editor::{ApiClient, Corrections, ImportPlan, TableFile};
use tpir_protocol::history::LaterEdit;
use tpir_protocol::provenance::ImportName;
use tpir_protocol::scope::KeyScope;

use super::Details;
use crate::editing::{Refusal, start_progress};
use crate::history_format::{format_gap, format_import, format_later_edits};

#[derive(Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct CorrectionArguments {
    /// Keep a corrected record even if its row has changed too, instead of refusing the import.
    #[arg(long, group = "correction_mode")]
    keep_corrections: bool,
    /// Write every row that differs, even if that undoes a correction.
    #[arg(long, group = "correction_mode")]
    pub(super) overwrite_corrections: bool,
    /// Restore an export of this version: undo the imports since then, and preserve and list the other edits.
    #[arg(long, value_name = "VERSION", group = "correction_mode")]
    keep_edits_after: Option<u64>,
    /// State that the file has the corrections before this version whose history is lost. Known ones are still kept.
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["overwrite_corrections", "keep_edits_after"])]
    accept_gaps_before: Option<u64>,
    /// A generator replaces the earlier corrections of its own records, but no edit that follows the comparison.
    #[arg(skip)]
    is_generated: bool,
}

impl CorrectionArguments {
    pub(super) fn for_generator() -> Self {
        Self { is_generated: true, ..Self::default() }
    }

    /// Changes `plan` so that it undoes only the corrections that these options allow, and reports them in `details`.
    pub(super) async fn preserve_corrections(
        &self,
        client: &ApiClient,
        file: &TableFile,
        scope: &KeyScope,
        plan: &mut ImportPlan,
        details: &mut Details,
    ) -> Result<()> {
        let _progress = start_progress("Reading the history", None);
        if self.is_generated {
            details.add_edits("later_edits", "keep", &plan.keep_manual_records(client).await?);
            return Ok(plan.restore_former_declarations(client).await?);
        }
        if let Some(after_version) = self.keep_edits_after {
            let preserved = plan.preserve_later_edits(client, scope, after_version).await?;
            let comparison = plan.compare_with_version(client, file, after_version, &preserved).await?;
            if let keys @ [key, ..] = &comparison.unexported_keys[..] {
                bail!(Refusal(format!(
                    "the file is no export of version {after_version}: {} records, such as {key:?}, differ from it, and \
                     may have corrections that the file lacks. Nothing was written. Pass the version that the export \
                     printed, or --keep-edits-after 1 if the table was created from this file. \
                     --overwrite-corrections restores exactly the file",
                    keys.len()
                )));
            }
            details.add_edits("later_edits", "keep", &preserved.kept);
            details.add_edits("repeated_edits", "repeat", &preserved.repeated);
            let mut imports = client.list_imports().await?.imports;
            imports.retain(|import| import.last_version > after_version);
            for import in &imports {
                let name = ImportName { import_id: import.import_id.clone(), editor: import.editor.clone() };
                let label = if comparison.overridden_imports.contains(&name) { "overrides" } else { "later" };
                details.text += &format!("{label} {}\n", format_import(import));
            }
            details.report.insert("later_imports".into(), json!(imports));
            details.report.insert("overridden_imports".into(), json!(comparison.overridden_imports));
            return Ok(());
        }
        if !self.overwrite_corrections {
            let corrections = plan.find_corrections(client, file, self.accept_gaps_before.unwrap_or(0)).await?;
            if !self.keep_corrections {
                check_conflicts(&corrections)?;
            }
            let Corrections { outdated_rows: mut kept, conflicts, mut superseded, unknown, gap } = corrections;
            details.report.insert("history_gaps".into(), json!(gap.as_slice()));
            if self.keep_corrections {
                kept.extend(conflicts.into_iter().chain(unknown).chain(superseded.drain(..)));
            }
            plan.remove_edits(&kept);
            details.add_edits("later_edits", "keep", &kept);
            details.add_edits("overwritten_edits", "overwrite", &superseded);
            details.add_edits("confirmed_edits", "confirm", &plan.confirm_corrections(client, file).await?);
            if !kept.is_empty() {
                eprintln!(
                    "warning: {} corrected records differ from the file; --overwrite-corrections writes them",
                    kept.len()
                );
            }
        }
        Ok(plan.restore_former_declarations(client).await?)
    }
}

fn check_conflicts(Corrections { conflicts, unknown, gap, .. }: &Corrections) -> Result<(), Refusal> {
    let edits = [&conflicts[..], unknown].concat();
    if edits.is_empty() {
        return Ok(());
    }
    let gap_advice = gap.filter(|_| !unknown.is_empty()).map_or(String::new(), |gap| {
        format!(
            "{}. If the file has their corrections, pass --accept-gaps-before {}\n",
            format_gap(&gap),
            gap.before_version
        )
    });
    Err(Refusal(format!(
        "{} rows conflict with edits that the file may predate. Nothing was written.\n{}{gap_advice}\
         Pass --keep-corrections to keep those records, or --overwrite-corrections to write the rows",
        edits.len(),
        format_later_edits("conflict", &edits)
    )))
}

impl Details {
    /// Lists `edits` under `name` in the JSON report, and after `action` in the text.
    pub(super) fn add_edits(&mut self, name: &str, action: &str, edits: &[LaterEdit]) {
        self.text += &format_later_edits(action, edits);
        if let serde_json::Value::Array(list) = self.report.entry(name).or_insert(json!([])) {
            list.extend(edits.iter().map(|edit| json!(edit)));
        }
    }
}

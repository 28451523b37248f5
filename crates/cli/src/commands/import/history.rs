//! How the history records an import or a declaration.

use anyhow::{Result, ensure};
use tpir_editor::ApiClient;
use tpir_protocol::edit::TableInfo;
use tpir_protocol::history::{create_import_id, validate_import_id};

use crate::editing::{EditorArguments, NoteArguments, Refusal, ScopeArguments};

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct HistoryArguments {
    /// The name under which `tpir history --imports` lists the import and `tpir revert` undoes it [default: random]
    #[arg(long, value_name = "ID")]
    import_id: Option<String>,
    /// Accept an import that fills over half of the history, so that older edits expire from it.
    #[arg(long)]
    allow_history_expiry: bool,
    #[command(flatten)]
    note: NoteArguments,
}

impl HistoryArguments {
    /// Returns a client whose edits form the import, the table before it, and its id.
    pub async fn start_import(
        &self,
        editor: &EditorArguments,
        scope: &ScopeArguments,
    ) -> Result<(ApiClient, TableInfo, String)> {
        let client = editor.create_client()?.with_note(self.note.to_note())?;
        // An invalid id is reported even if the publisher is unreachable.
        self.import_id.as_deref().map(validate_import_id).transpose().map_err(anyhow::Error::msg)?;
        let table = client.get_table_info().await?;
        let import_id = self.import_id.clone().unwrap_or_else(|| create_import_id(table.version, rand::random()));
        let client = client.with_import_id(&import_id)?.with_listing_scope(scope.to_scope()?);
        Ok((if self.allow_history_expiry { client.with_history_expiry_allowed() } else { client }, table, import_id))
    }

    pub fn check_history_bytes(&self, table: &TableInfo, history_bytes: u64) -> Result<()> {
        let Some(max_bytes) = table.max_import_history_bytes.filter(|_| !self.allow_history_expiry) else {
            return Ok(());
        };
        let alternative = if table.key_prefixes.is_unrestricted() {
            "pass --allow-history-expiry"
        } else {
            "use a credential without key prefixes"
        };
        let message = format!(
            "the history of the import would have {history_bytes} bytes, and over {max_bytes} would expire older edits; \
             raise history.max_bytes, or {alternative}"
        );
        ensure!(history_bytes <= max_bytes, Refusal(message));
        Ok(())
    }
}

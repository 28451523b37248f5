//! One operation of a request, and its compression ahead of the sequencer.

use anyhow::Result;
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::{HintChanges, Precondition};
use tpir_protocol::provenance::{FIELD_COUNT, FieldMask};
use tpir_store::View;
use tpir_table::{Declaration, LayoutId, MatrixId, Record, StoredRecord, TableError};

use crate::history::UneditedCondition;

#[derive(Clone)]
pub struct ConditionalEdit {
    pub action: EditAction,
    pub precondition: Option<Precondition>,
    pub if_unedited_since: Option<u64>,
    pub allow_wider_rows: bool,
    pub defer_index: bool,
}

#[expect(clippy::large_enum_variant, reason = "most operations are puts")]
#[derive(Clone)]
pub enum EditAction {
    Put(Put),
    /// See [`tpir_protocol::edit::Action::Declare`].
    Declare {
        key: Vec<u8>,
        declaration: DeclarationChanges,
        keep_declared: bool,
    },
    Delete(Vec<u8>),
}

/// An [`EditAction`] with the fields that it takes from the record that it replaces.
#[expect(clippy::large_enum_variant, reason = "it is matched at once")]
pub enum ResolvedAction {
    /// See [`tpir_protocol::provenance::EditDigest::inherited_fields`].
    Put {
        put: Put,
        inherited_fields: FieldMask,
    },
    Delete(Vec<u8>),
}

#[derive(Clone)]
pub struct Put {
    pub record: Record,
    /// The record takes its title from the one that it replaces.
    keep_title: bool,
    hint_changes: HintChanges,
    declaration_changes: DeclarationChanges,
    /// `record`, encoded with the dictionary of a layout.
    encoding: Option<(LayoutId, StoredRecord)>,
}

impl ConditionalEdit {
    pub fn list_unedited_conditions(edits: &[Self]) -> Vec<UneditedCondition<'_>> {
        let conditions = edits.iter().enumerate().filter_map(|(operation_index, edit)| {
            let version = edit.if_unedited_since?;
            Some(UneditedCondition { operation_index, key: str::from_utf8(edit.get_key()).ok()?, version })
        });
        conditions.collect()
    }

    pub fn get_key(&self) -> &[u8] {
        match &self.action {
            EditAction::Put(put) => &put.record.key,
            EditAction::Declare { key, .. } | EditAction::Delete(key) => key,
        }
    }
}

impl EditAction {
    pub fn is_declare(&self) -> bool {
        matches!(self, Self::Declare { .. })
    }

    /// Returns whether the action sets a field of the declaration, other than by removing it.
    pub fn adds_declaration(&self) -> bool {
        match self {
            Self::Put(Put { declaration_changes: changes, .. }) | Self::Declare { declaration: changes, .. } => {
                !changes.apply_to(Declaration::default()).is_empty()
            }
            Self::Delete(_) => false,
        }
    }

    pub fn resolve_against(self, old_record: Option<&Record>) -> ResolvedAction {
        match (self, old_record) {
            (Self::Put(mut put), _) => {
                put.inherit_fields(old_record);
                let is_unchanged = old_record.is_some_and(|old| old.has_same_content(&put.record));
                let inherited_fields = if is_unchanged { put.get_inherited_fields() } else { FieldMask::default() };
                ResolvedAction::Put { put, inherited_fields }
            }
            (Self::Declare { declaration: changes, keep_declared, .. }, Some(old)) => {
                let apply = if keep_declared { DeclarationChanges::fill_in } else { DeclarationChanges::apply_to };
                let record = Record { declaration: apply(changes, old.declaration), ..old.clone() };
                // Its editor has not seen the record, so it confirms no correction.
                let inherited_fields = FieldMask::new([true; FIELD_COUNT]);
                ResolvedAction::Put { put: Put::new(record, false, HintChanges::default()), inherited_fields }
            }
            (Self::Declare { key, .. }, None) | (Self::Delete(key), _) => ResolvedAction::Delete(key),
        }
    }
}

impl Put {
    pub fn new(record: Record, keep_title: bool, hint_changes: HintChanges) -> Self {
        let record = Record { hints: hint_changes.apply_to(&record.hints), ..record };
        Self { record, keep_title, hint_changes, declaration_changes: DeclarationChanges::default(), encoding: None }
    }

    pub fn with_declaration(mut self, declaration_changes: DeclarationChanges) -> Self {
        self.record.declaration = declaration_changes.apply_to(self.record.declaration);
        Self { declaration_changes, ..self }
    }

    pub fn omits_declaration(&self) -> bool {
        self.declaration_changes.is_empty()
    }

    pub fn omits_only_declaration(&self) -> bool {
        let HintChanges { keywords, rank } = &self.hint_changes;
        !self.keep_title && keywords.is_some() && rank.is_some() && self.omits_declaration()
    }

    /// Encodes the record as the successor of `view` would, so that the sequencer rarely has to. An invalid record is
    /// left for the sequencer to reject. Blocks.
    pub fn compress_record(&mut self, view: &View) -> Result<()> {
        let DeclarationChanges { format, language } = self.declaration_changes;
        if self.keep_title || format.is_none() || language.is_none() {
            self.inherit_fields(view.read_record(MatrixId::Records, &self.record.key)?.as_ref());
        }
        let encoding = view.get_metadata().records.dictionary.encode_record(&self.record).ok();
        self.encoding = encoding.map(|stored| (view.get_manifest().layout_id, stored));
        Ok(())
    }

    /// Takes the fields that the put keeps from `old_record`, which it replaces.
    fn inherit_fields(&mut self, old_record: Option<&Record>) {
        let absent = Record::default();
        let declaration = self.declaration_changes.apply_to(old_record.unwrap_or(&absent).declaration);
        // A put that removes the title inherits no hints, so that the record leaves the search index.
        let old_record = old_record.filter(|_| self.keep_title || self.record.title.is_some()).unwrap_or(&absent);
        let title = if self.keep_title { &old_record.title } else { &self.record.title };
        let hints = self.hint_changes.apply_to(&old_record.hints);
        if (title, &hints, declaration) != (&self.record.title, &self.record.hints, self.record.declaration) {
            (self.record.title, self.record.hints, self.record.declaration) = (title.clone(), hints, declaration);
            self.encoding = None;
        }
    }

    /// Returns the fields that [`Self::inherit_fields`] takes from the replaced record.
    fn get_inherited_fields(&self) -> FieldMask {
        let is_omitted =
            [false, self.keep_title, self.hint_changes.keywords.is_none(), self.hint_changes.rank.is_none()];
        FieldMask::new(is_omitted.map(|is_omitted| is_omitted && (self.keep_title || self.record.title.is_some())))
    }

    /// Returns the record in the encoding of `view`.
    pub fn into_stored_record(self, view: &View) -> Result<StoredRecord, TableError> {
        match self.encoding {
            Some((layout_id, stored)) if layout_id == view.get_manifest().layout_id => Ok(stored),
            _ => view.get_metadata().records.dictionary.encode_record(&self.record),
        }
    }
}

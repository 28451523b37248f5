//! Which options and fields of a row declare the format and the language of its value.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use tpir_protocol::declaration::{DeclarationChanges, Declared};
use tpir_table::{LanguageTag, TableError, ValueFormat};

use super::TableFileArgs;
use super::fields::{Fields, find_default_field, require_field};

pub(super) const FORMAT_FIELD: &str = "value_format";
/// Not `language`, which many tables use for a name such as "English" or for the languages that a clinic speaks.
pub(super) const LANGUAGE_FIELD: &str = "value_language";

/// The options of every command that declares a format or a language.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct DeclarationArgs {
    /// How readers display the value: text, markdown, html or json; `none` removes the declaration
    #[arg(long, value_name = "FORMAT")]
    pub value_format: Option<Declared<ValueFormat>>,
    /// Language of the value as a BCP 47 tag, such as ar or pt-BR; `none` removes the declaration
    #[arg(long, value_name = "TAG")]
    pub language: Option<Declared<LanguageTag>>,
}

impl DeclarationArgs {
    pub fn to_changes(self) -> DeclarationChanges {
        DeclarationChanges { format: self.value_format, language: self.language }
    }
}

pub(super) struct DeclarationMapping {
    format_field: Option<String>,
    language_field: Option<String>,
    /// For the rows whose field is missing or empty.
    defaults: DeclarationChanges,
}

impl DeclarationMapping {
    /// Selects among the field `names` of a file.
    pub fn resolve(names: &[&str], arguments: &TableFileArgs) -> Result<Self> {
        let resolve_field = |name: &Option<String>, option, default| match name {
            Some(name) => require_field(names, name, option).map(Some),
            None => Ok(find_default_field(names, &[default])),
        };
        Ok(Self {
            format_field: resolve_field(&arguments.value_format_field, "--value-format-field", FORMAT_FIELD)?,
            language_field: resolve_field(&arguments.language_field, "--language-field", LANGUAGE_FIELD)?,
            defaults: arguments.declaration.to_changes(),
        })
    }

    /// An empty field sets nothing, so that an export from before a declaration does not remove it.
    pub fn build_changes(&self, fields: &impl Fields) -> Result<DeclarationChanges> {
        let (format, language) = (parse_field(fields, &self.format_field)?, parse_field(fields, &self.language_field)?);
        Ok(DeclarationChanges { format, language }.with_defaults(self.defaults))
    }
}

/// Continues the description of a mapping.
impl fmt::Display for DeclarationMapping {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, field, default) in [
            ("value format", &self.format_field, self.defaults.format.map(|format| format.to_string())),
            ("language", &self.language_field, self.defaults.language.map(|language| language.to_string())),
        ] {
            let sources = Vec::from_iter(field.iter().map(|name| format!("{name:?}")).chain(default));
            if !sources.is_empty() {
                write!(formatter, "{label}: {}; ", sources.join(" or else "))?;
            }
        }
        Ok(())
    }
}

fn parse_field<T: FromStr<Err = TableError>>(fields: &impl Fields, name: &Option<String>) -> Result<Option<T>> {
    let Some(name) = name else { return Ok(None) };
    let label = fields.get_label(name)?;
    let text = label.as_deref().map(str::trim).filter(|text| !text.is_empty());
    text.map(|text| text.parse().with_context(|| format!("field {name:?} is {:?}", format!("{text:.40}")))).transpose()
}

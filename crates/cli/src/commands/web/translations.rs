//! The owner's translations of the page's text: one JSON file for each language, checked against the English text.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

/// These replace `--title`, `--emergency-notice` and `--home`. The English text has no such messages.
const OPTION_MESSAGES: [&str; 3] = ["title", "emergencyNotice", "homeKey"];
const COUNT_PARAMETER: &str = "count";
const PLURAL_CATEGORIES: [&str; 6] = ["zero", "one", "two", "few", "many", "other"];

/// Messages by name.
pub type Translation = BTreeMap<String, Message>;

#[derive(Deserialize, Serialize)]
#[serde(untagged, expecting = "expected a string, or an object with a string for each plural category")]
pub enum Message {
    Template(String),
    Plural(BTreeMap<String, String>),
}

impl Message {
    fn list_templates(&self) -> Vec<&str> {
        match self {
            Self::Template(template) => vec![template],
            Self::Plural(forms) => forms.values().map(String::as_str).collect(),
        }
    }

    /// Returns the names between braces.
    fn list_parameters(&self) -> BTreeSet<&str> {
        let parts = self.list_templates().into_iter().flat_map(|template| template.split('{').skip(1));
        parts.filter_map(|part| Some(part.split_once('}')?.0)).collect()
    }
}

pub fn read_translation(path: &Path) -> Result<Translation> {
    let parse_file = || -> Result<Translation> {
        Ok(serde_json::from_str(fs::read_to_string(path)?.trim_start_matches('\u{FEFF}'))?)
    };
    parse_file().with_context(|| format!("cannot read {}", path.display()))
}

/// Returns the translations in `directory` by language tag, and warns about messages that stay in English.
pub fn load_translations(directory: &Path, english: &Translation) -> Result<BTreeMap<String, Translation>> {
    let mut translations = BTreeMap::new();
    let entries = fs::read_dir(directory).with_context(|| format!("cannot read {}", directory.display()))?;
    for entry in entries {
        let path = entry?.path();
        let tag = path.file_stem().unwrap_or_default().to_string_lossy().replace('_', "-");
        if tag.starts_with('.') || !path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("json")) {
            continue;
        }
        ensure!(
            is_language_tag(&tag),
            "{} is not named after a language, such as es.json or pt-BR.json",
            path.display()
        );
        let translation = read_translation(&path)?;
        for (name, message) in &translation {
            validate_message(name, message, english).with_context(|| format!("{}: {name:?}", path.display()))?;
        }
        let missing_names = Vec::from_iter(english.keys().filter(|name| !translation.contains_key(*name)).cloned());
        let tag = tag.to_ascii_lowercase();
        if !missing_names.is_empty() && tag.split('-').next() != Some("en") {
            eprintln!("warning: {} leaves these messages in English: {}", path.display(), missing_names.join(", "));
        }
        ensure!(!translations.contains_key(&tag), "{} has two files for language {tag}", directory.display());
        translations.insert(tag, translation);
    }
    ensure!(!translations.is_empty(), "--translations {} has no LANGUAGE.json file", directory.display());
    Ok(translations)
}

/// Accepts `language[-Script][-REGION]` of BCP 47.
pub fn is_language_tag(tag: &str) -> bool {
    let has_letters = |part: &str, length: usize| part.len() == length && part.bytes().all(|b| b.is_ascii_alphabetic());
    let mut parts = tag.split('-').peekable();
    let has_language = parts.next().is_some_and(|part| has_letters(part, 2) || has_letters(part, 3));
    parts.next_if(|part| has_letters(part, 4));
    parts.next_if(|part| has_letters(part, 2) || (part.len() == 3 && part.bytes().all(|b| b.is_ascii_digit())));
    has_language && parts.next().is_none()
}

fn validate_message(name: &str, message: &Message, english: &Translation) -> Result<()> {
    let expected_parameters = match english.get(name) {
        Some(english_message) => english_message.list_parameters(),
        None if OPTION_MESSAGES.contains(&name) => BTreeSet::new(),
        None => bail!("the page has no message of this name; `tpir web messages` lists them"),
    };
    if let Message::Plural(forms) = message {
        ensure!(expected_parameters.contains(COUNT_PARAMETER), "only a message with {{count}} can have plural forms");
        ensure!(
            forms.contains_key("other") && forms.keys().all(|category| PLURAL_CATEGORIES.contains(&category.as_str())),
            "plural forms must include \"other\" and be among {PLURAL_CATEGORIES:?}"
        );
    }
    ensure!(message.list_templates().iter().all(|template| !template.trim().is_empty()), "the text is empty");
    let parameters = message.list_parameters();
    ensure!(parameters == expected_parameters, "the parameters are {parameters:?}, expected {expected_parameters:?}");
    Ok(())
}

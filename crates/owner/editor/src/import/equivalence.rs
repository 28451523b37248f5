//! Compares a row with the former records of its key, disregarding what the options of an import rewrite.
//!
//! The history has the hashes of stored values, which depend on `--style-sheet`, `--link-prefix` and `--url-field`, and
//! those of stored keywords, which depend on `--lay-phrases`. The options of earlier imports are unknown. The row is
//! therefore judged again for each [`Normalization`] of the stored records. See `journal/import-options.md`.

use std::collections::{HashMap, HashSet};

use tpir_protocol::edit::UserRecord;
use tpir_protocol::history::{EditOrigin, HistoryGap, HistoryRequest};
use tpir_protocol::provenance::{FieldHash, FieldHashes, KeyProvenance};
use tpir_protocol::standing::EditStatus;
use tpir_table::{LAY_PHRASES_PREFIX, Record, SearchHints, ValueFormat};

use super::verdict::{Row, Verdict, judge_row};
use crate::links::{decode_path, format_key_destination, has_scheme, is_markup, replace_destinations};
use crate::markup::{find_markup, list_style_offsets};
use crate::table_file::TableRow;
use crate::{ApiClient, ApiError};

const VALUE_INDEX: usize = 0;

/// A row, and the records of its key that the history still stores.
pub(super) struct RowComparison {
    record: Record,
    /// The value in the file.
    source: ParsedValue,
    /// The value that the import would write.
    written: ParsedValue,
    current: Option<ParsedValue>,
    /// Includes the current record, and the row with and without each rewrite.
    known_records: Vec<(Record, ParsedValue)>,
}

#[derive(Clone, PartialEq)]
struct ParsedValue {
    /// The value without `style`.
    text: String,
    /// The style elements that end the value.
    style: String,
    /// `text` with empty link destinations.
    body: String,
    destinations: Vec<String>,
}

/// The parts of a record that a comparison disregards. All of them disregard lay phrases.
#[derive(Clone, Copy)]
enum Normalization {
    Style,
    Links,
    StyleAndLinks,
}

/// Returns whether the options of some import may have rewritten `row`. `inherits_markup` is whether the row omits a
/// format, and its record declares Markdown or HTML. `file_has_html` is whether any undeclared row contains HTML, so that
/// an earlier import may have declared the whole file as HTML.
pub(super) fn may_be_rewritten(TableRow { record, .. }: &TableRow, inherits_markup: bool, file_has_html: bool) -> bool {
    inherits_markup
        || is_markup(record.declaration.format)
        || find_markup(&record.value).is_some()
        || (file_has_html && str::from_utf8(&record.value).is_ok())
        || record.hints.keywords.iter().any(|keyword| keyword.starts_with(LAY_PHRASES_PREFIX))
}

impl RowComparison {
    /// Reads the records that the edits of `provenance` replaced.
    pub async fn load(client: &ApiClient, row: TableRow, provenance: &KeyProvenance) -> Result<Self, ApiError> {
        let current = client.read_record(&provenance.key).await?.record.map(convert_record);
        let hashes = HashSet::<_>::from_iter(provenance.edits.iter().flat_map(|edit| [edit.before, edit.after]));
        let oldest_version = provenance.edits.last().map_or(u64::MAX, |edit| edit.origin.version);
        let mut former_records = HashMap::new();
        let mut request = HistoryRequest { key: provenance.key.clone(), before_version: None };
        loop {
            let page = client.read_history(&request).await?;
            let records = page.edits.into_iter().filter_map(|edit| edit.previous).map(convert_record);
            let records = records.map(|record| (FieldHashes::new(Some(&record)), record));
            former_records.extend(records.filter(|(record_hashes, _)| hashes.contains(record_hashes)));
            request.before_version = page.next_before_version;
            if request.before_version.is_none_or(|version| version <= oldest_version) {
                return Ok(Self::new(row, current, former_records.into_values().collect()));
            }
        }
    }

    fn new(TableRow { record, source_value, .. }: TableRow, current: Option<Record>, former: Vec<Record>) -> Self {
        let formats = [&record].into_iter().chain(&current).chain(&former).map(|record| record.declaration.format);
        let format = formats.flatten().find(|&format| is_markup(Some(format)));
        let parse_value = |value: &[u8]| ParsedValue::new(value, format);
        let written = parse_value(&record.value);
        let source = source_value.map_or_else(|| written.clone(), |value| parse_value(&value));
        let current_value = current.as_ref().map(|record| parse_value(&record.value));
        let parse_record = |record: Record| (record.clone(), parse_value(&record.value));
        let mut known_records = Vec::from_iter(former.into_iter().chain(current).map(parse_record));
        // These identify an expired record that was the row with other options.
        let known_values = known_records.iter().map(|(_, value)| value).chain([&source, &written]);
        for style in HashSet::<_>::from_iter(known_values.map(|value| value.style.clone())) {
            for ParsedValue { text, .. } in [&source, &written] {
                known_records.push(parse_record(Record { value: format!("{text}{style}").into(), ..record.clone() }));
            }
        }
        known_records.push(parse_record(record.clone()));
        Self { record, source, written, current: current_value, known_records }
    }

    /// Returns the strictest result of [`judge_row`] among all normalizations.
    pub fn judge_normalized_row(
        &self,
        row: &Row,
        provenance: &KeyProvenance,
        editor: Option<&str>,
        gap: Option<HistoryGap>,
    ) -> Option<(Verdict, Option<EditOrigin>)> {
        let judge_with = |normalization| {
            let normalize_hashes = self.create_hash_mapping(normalization);
            let mut provenance = provenance.clone();
            let edit_hashes = provenance.edits.iter_mut().flat_map(|edit| [&mut edit.before, &mut edit.after]);
            edit_hashes.chain([&mut provenance.current]).for_each(|hashes| *hashes = normalize_hashes(*hashes));
            let (verdict, origin) = judge_row(&row.map_fields(normalize_hashes), &provenance, editor, gap)?;
            Some((verdict, origin.cloned()))
        };
        let normalizations = [Normalization::Style, Normalization::Links, Normalization::StyleAndLinks];
        normalizations.into_iter().filter_map(judge_with).min_by_key(|&(verdict, _)| verdict)
    }

    /// Returns an edit that `row` would undo if it were an expired value with other options, which no hash can show.
    pub fn find_unverifiable_edit<'a>(
        &self,
        row: &Row,
        provenance: &'a KeyProvenance,
        editor: Option<&str>,
    ) -> Option<&'a EditOrigin> {
        if self.source == self.written && !self.current.as_ref().is_some_and(|value| self.has_other_options(value)) {
            return None;
        }
        let get_value_hash = |hashes: FieldHashes| hashes.0[VALUE_INDEX];
        let known_hashes = self.known_records.iter().map(|(record, _)| get_value_hash(FieldHashes::new(Some(record))));
        let known_hashes = HashSet::<_>::from_iter(known_hashes.chain([FieldHash::default()]));
        // The file has had every edit before the editor's own import of the value.
        let unseen_edits = provenance.edits.iter().take_while(|edit| {
            !edit.origin.is_import_of(editor)
                || edit.status != EditStatus::Standing
                || edit.inherited_fields.contains_field(VALUE_INDEX)
        });
        let hashes = unseen_edits.flat_map(|edit| [edit.before, edit.after]).map(get_value_hash);
        hashes.filter(|hash| !known_hashes.contains(hash)).find_map(|expired_hash| {
            let row = row.map_fields(|mut hashes| {
                hashes.0[VALUE_INDEX] = expired_hash;
                hashes
            });
            judge_row(&row, provenance, editor, None).filter(|&(verdict, _)| verdict <= Verdict::Conflict)?.1
        })
    }

    /// Returns whether `value` has a style or a mapped link that the row lacks.
    fn has_other_options(&self, value: &ParsedValue) -> bool {
        let mut pairs = std::iter::zip(&self.source.destinations, &value.destinations);
        value.style != self.source.style
            || pairs.any(|(source, stored)| source != stored && may_map_to(source, stored, self.maps_links()))
    }

    /// Returns whether the options of this import change a link of the row.
    fn maps_links(&self) -> bool {
        self.source.destinations != self.written.destinations
    }

    /// The function leaves the hash of an unknown field unchanged.
    fn create_hash_mapping(&self, normalization: Normalization) -> impl Fn(FieldHashes) -> FieldHashes {
        let mut mapping = HashMap::new();
        for (record, value) in &self.known_records {
            let mut normalized = Record { value: self.normalize_value(value, normalization), ..record.clone() };
            normalized.hints.keywords.retain(|keyword| !keyword.starts_with(LAY_PHRASES_PREFIX));
            let [hashes, normalized_hashes] = [record, &normalized].map(|record| FieldHashes::new(Some(record)).0);
            mapping.extend(std::iter::zip(hashes.into_iter().enumerate(), normalized_hashes));
        }
        move |FieldHashes(hashes)| {
            FieldHashes(std::array::from_fn(|index| *mapping.get(&(index, hashes[index])).unwrap_or(&hashes[index])))
        }
    }

    fn normalize_value(&self, value: &ParsedValue, normalization: Normalization) -> Vec<u8> {
        // The row keeps its own hash, which `KeyProvenance::correction_hashes` may contain.
        let text = if self.may_be_row(value) { &self.written.text } else { &value.body };
        match normalization {
            Normalization::Style if value.text == self.written.text => self.record.value.clone(),
            Normalization::Style => value.text.clone().into(),
            Normalization::Links => format!("{text}{}", value.style).into(),
            Normalization::StyleAndLinks => format!("{text}{}", self.written.style).into(),
        }
    }

    /// Returns whether some link options turn the row into `value`. A current value with other links does not count,
    /// since a correction may have changed only those.
    fn may_be_row(&self, value: &ParsedValue) -> bool {
        let mut pairs = std::iter::zip(&self.source.destinations, &value.destinations);
        [&self.source.text, &self.written.text].contains(&&value.text)
            || (value.body == self.source.body
                && self.current.as_ref().is_none_or(|current| current.text != value.text)
                && pairs.all(|(source, stored)| may_map_to(source, stored, self.maps_links())))
    }
}

impl ParsedValue {
    fn new(value: &[u8], format: Option<ValueFormat>) -> Self {
        let value = String::from_utf8_lossy(value);
        let mut text = &*value;
        let style_offsets = if text.ends_with("</style>") { list_style_offsets(text) } else { Vec::new() };
        let is_last_element =
            |html: &str, offset: usize| html.get(offset..).is_some_and(|end| !end.contains("</style>"));
        // A sheet may contain `<style>`. After an unclosed comment, the tokenizer finds no element at all.
        while let Some(rest) = text.strip_suffix("</style>")
            && let Some(offset) =
                style_offsets.iter().copied().chain(rest.rfind("<style>")).find(|&offset| is_last_element(rest, offset))
        {
            text = &rest[..offset];
        }
        let mut destinations = Vec::new();
        let body = replace_destinations(text, format, |destination| {
            destinations.push(destination.to_owned());
            Some(String::new())
        });
        Self { text: text.into(), style: value[text.len()..].into(), body, destinations }
    }
}

/// Returns whether some link options turn the destination `source` into `stored`. They produce only a link to a key, or the
/// absolute form of a relative link. `maps_links` is whether the import is known to use such an option.
fn may_map_to(source: &str, stored: &str, maps_links: bool) -> bool {
    let is_web_url = |url: &str| {
        url.split_once("://").is_some_and(|(scheme, _)| ["http", "https"].contains(&&*scheme.to_ascii_lowercase()))
    };
    let url = source.split('#').next().unwrap_or_default();
    if source == stored || url.is_empty() || (has_scheme(url) && !is_web_url(url)) {
        return source == stored;
    }
    if is_web_url(stored) {
        let source_end = source.rsplit("./").next().unwrap_or_default().trim_start_matches('.');
        return !has_scheme(url) && decode_path(stored).ends_with(&decode_path(source_end));
    }
    let key = stored.strip_prefix('/').map(decode_path).filter(|key| format_key_destination(key) == stored);
    let Some(key) = key else { return false };
    // A mapping removes the fragment and some query parameters, and a path such as `../` takes its end from the page.
    let stored_end = key.rsplit(['/', '?', '&']).next().unwrap_or_default();
    let is_match = |part: &str| {
        let source_end = part.trim_end_matches('/').rsplit('/').next().unwrap_or_default();
        [".", ".."].contains(&source_end) || may_end_alike(source_end, stored_end, maps_links)
    };
    decode_path(url).split(['?', '&']).any(is_match)
}

/// Returns whether replacing a prefix can turn the last path segment or parameter `source` into `stored`. One must be the
/// last words of the other. With `maps_links`, both prefixes may end within the segment, and even within a word.
fn may_end_alike(source: &str, stored: &str, maps_links: bool) -> bool {
    let is_separator = |character: char| !character.is_alphanumeric();
    let get_last_word = |name: &str| {
        let stem = name.rsplit_once('.').map_or(name, |(stem, _)| stem);
        stem.rsplit(is_separator).find(|word| !word.is_empty()).map(str::to_owned)
    };
    [(source, stored), (stored, source)].into_iter().any(|(text, suffix)| {
        text.strip_suffix(suffix).is_some_and(|start| start.is_empty() || start.ends_with(is_separator))
            || (maps_links
                && get_last_word(text).zip(get_last_word(suffix)).is_some_and(|(word, end)| word.ends_with(&end)))
    })
}

fn convert_record(UserRecord { key, title, keywords, rank, declaration, value }: UserRecord) -> Record {
    Record { title, hints: SearchHints { keywords, rank }, declaration, ..Record::new(key, value) }
}

#[cfg(test)]
mod tests {
    use tpir_protocol::edit::Operation;
    use tpir_protocol::provenance::EditDigest;
    use tpir_table::Declaration;

    use super::*;

    /// `text` is a dose, a link destination and optionally a style sheet, separated by commas.
    fn parse_record(text: &str) -> Record {
        let parts = Vec::from_iter(text.split(','));
        let style = String::from_iter(parts.get(2).map(|sheet| format!("<style>{sheet}</style>")));
        let value = format!("{} <a href=\"{}\">more</a>{style}", parts[0], parts[1]);
        let declaration = Declaration { format: Some(ValueFormat::Html), language: None };
        Record { declaration, ..Record::new("dose", value) }
    }

    /// `history` is the first record and then `command=record` for each edit. `row` is `source>written`. Returns whether
    /// the import of `cms` keeps the record.
    fn is_record_kept(history: &str, row: &str, has_expired: bool) -> bool {
        let mut steps = history.split(' ');
        let (mut records, mut edits) = (vec![parse_record(steps.next().unwrap())], Vec::new());
        for (version, step) in (1..).zip(steps) {
            let (command, record) = step.split_once('=').unwrap();
            let (editor, import_id, status) = match command {
                "put" => ("cms", None, EditStatus::Standing),
                "import" => ("cms", Some("other"), EditStatus::Standing),
                "release" => ("cms", Some("id"), EditStatus::Reverted),
                "revert" => ("kim", Some("revert:id"), EditStatus::Revert),
                _ => panic!("{step}"),
            };
            let (editor, import_id) = (Some(editor.into()), import_id.map(Into::into));
            let origin = EditOrigin { version, editor, import_id, ..EditOrigin::default() };
            let before = FieldHashes::new(records.last());
            records.push(parse_record(record));
            let (after, inherited_fields) = (FieldHashes::new(records.last()), Default::default());
            edits.insert(0, EditDigest { origin, sequence_number: 0, before, after, status, inherited_fields });
        }
        let current = records.pop();
        let provenance = KeyProvenance {
            key: "dose".into(),
            current: FieldHashes::new(current.as_ref()),
            initial: None,
            declarations: None,
            edits,
            correction_hashes: None,
        };
        let (source, written) = row.split_once('>').unwrap_or((row, row));
        let (record, source_value) = (parse_record(written), Some(parse_record(source).value));
        let row = Row::new(Operation::put_value("dose", record.value.clone()));
        let table_row = TableRow { record, source_value, declaration_changes: Default::default(), topic: None };
        let comparison = RowComparison::new(table_row, current, if has_expired { Vec::new() } else { records });
        let verdict = comparison.judge_normalized_row(&row, &provenance, Some("cms"), None);
        verdict.is_some_and(|(verdict, _)| verdict <= Verdict::Conflict)
            || comparison.find_unverifiable_edit(&row, &provenance, Some("cms")).is_some()
    }

    #[test]
    fn other_options_do_not_make_a_row_new() {
        for (history, row) in [
            ("5,/a release=50,/a revert=5,/a", "50,/a>50,/a,red"),
            ("5,/a release=50,/a revert=5,/a", "50,/a>50,/g/a"),
            ("5,/a,red release=50,/a,red revert=5,/a,red", "50,/a>50,/a,blue"),
            ("5,/a,red release=50,/a,red revert=5,/a,red", "50,/a"),
            ("5,/g/a release=50,/g/a revert=5,/g/a", "50,//site/a/?from=x#top>50,/h/a,red"),
            ("5,/g/a release=50,/g/a revert=5,/g/a", "50,//site/a"),
            ("5,/a,red put=4,/a", "5,/a>5,/g/a,blue"),
            // Only a link or the sheet was wrong.
            ("5,/g/adult/a release=5,/g/child/a revert=5,/g/adult/a", "5,/child/a>5,/h/child/a"),
            ("5,/g/child/a put=5,/g/adult/a", "5,/child/a>5,/g/child/a,red"),
            ("5,/a release=5,/a,red revert=5,/a", "5,/a>5,/g/a,red"),
        ] {
            assert_eq!([false, true].map(|has_expired| is_record_kept(history, row, has_expired)), [true; 2], "{row}");
        }
        // An import that changed only the options does not end the protection.
        let history = "5,/a release=50,/a revert=5,/a import=5,/g/a,red";
        assert!(is_record_kept(history, "50,/a>50,/g/a,red", false));
    }

    #[test]
    fn a_repaired_link_makes_a_row_new() {
        for (wrong, repaired) in [
            ("https://site/leaflet?id=12", "https://site/leaflet?id=34"),
            ("https://site/hepatitis-a.html", "https://site/vitamin-k.html"),
            ("https://site/teens/dose", "https://site/children/dose"),
            ("guides/dose#adults", "guides/dose#children"),
            ("/dose#adults", "/dose#children"),
            ("tel:116", "tel:116116"),
            ("/hepatitis-a.html", "/vitamin-k.html"),
            ("/adult-dose", "/child-dose"),
            ("/leaflet/2", "/leaflet/12"),
            ("/g/hepatitis-a.html", "//site/vitamin-k.html>/g/vitamin-k.html"),
            ("/g/leaflet%3Fid%3D12", "//site/leaflet?id=34>/g/leaflet%3Fid%3D34"),
        ] {
            let history = format!("5,/a release=50,{wrong} revert=5,/a");
            assert!(!is_record_kept(&history, &format!("50,{}", repaired.replace('>', ">50,")), false), "{repaired}");
        }
    }

    #[test]
    fn every_form_of_a_mapped_link_is_recognized() {
        for (stored, row) in [
            ("/en/asthma", "/conditions/asthma/"),
            ("/nhs-asthma.html", "https://site/asthma.html#top"),
            ("/leaflet/12", "https://site/leaflet?id=12&from=x"),
            ("/g/leaflet%3Fid%3D12", "https://site/leaflet?from=x&id=12"),
            ("https://site/b/c?d#e", "../b/c?d#e"),
            ("/g/b", "../"),
            ("/nhs-asthma", "//site/guide-asthma>/en-asthma"),
        ] {
            let history = format!("5,/a release=50,{stored} revert=5,/a");
            assert!(is_record_kept(&history, &format!("50,{}", row.replace('>', ">50,")), false), "{row}");
        }
    }

    #[test]
    fn a_value_is_split_at_the_start_of_its_style_elements() {
        for text in ["<p>5</p>", "<style>a{}</style>5", "<!-- <style> -->5", "<a title='<style>'>5</a>"] {
            for style in ["", "<style>a{}</style>", "<style>/* <style> */</style><style>/* <style> */</style>"] {
                let value = ParsedValue::new(format!("{text}{style}").as_bytes(), Some(ValueFormat::Html));
                assert_eq!([value.text, value.style], [text, style]);
            }
        }
        assert_eq!(ParsedValue::new(b"5<!--<style>a{}</style>", Some(ValueFormat::Html)).text, "5<!--");
    }

    /// Shows the open bug F1150.
    #[test]
    fn a_row_without_options_still_brings_back_an_expired_value_that_had_some() {
        let history = "5,/a release=50,/a,red revert=5,/a";
        assert_eq!([false, true].map(|has_expired| is_record_kept(history, "50,/a", has_expired)), [true, false]);
    }

    #[test]
    fn a_new_row_is_written_unless_an_expired_value_may_have_had_other_options() {
        for (history, row, is_kept_after_expiry) in [
            ("5,/a release=50,/a revert=5,/a", "6,/a", false),
            ("5,/a release=50,/a revert=5,/a", "6,/a>6,/g/a,red", true),
            ("5,/a release=50,/b revert=5,/a", "50,/c", false),
            ("5,/a,red put=4,/a,red", "6,/a>6,/a,red", true),
            ("5,/a,red put=4,/a,red import=4,/a,red", "6,/a>6,/a,red", false),
            // The reverted import had a wrong option.
            ("5,/a release=5,/a,red revert=5,/a", "5,/a>5,/a,blue", true),
            ("5,/a release=5,/h/a revert=5,/a", "5,/a>5,/g/a", true),
        ] {
            let actual = [false, true].map(|has_expired| is_record_kept(history, row, has_expired));
            assert_eq!(actual, [false, is_kept_after_expiry], "{history}; row {row}");
        }
    }
}

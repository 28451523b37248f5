//! The stored form of the search rules.
//!
//! They are records of the table, under keys that no editor can write, so they survive relayouts and recovery. The
//! public page holds a copy, with the titles of the pinned records.

use anyhow::{Result, ensure};
use tpir_protocol::search_rules::{Pin, SearchRules, Synonym};
use tpir_search::{MAX_HIT_COUNT, MAX_RULES_BYTES, PhraseRules};
use tpir_table::{CREDENTIAL_KEY_PREFIX, Record, validate_key};

/// It is not UTF-8 after the first byte, so it is the key of no credential.
const KEY_PREFIX: [u8; 2] = [CREDENTIAL_KEY_PREFIX, 0xFF];

/// The rules' JSON is split into records of this size, which never widen the rows much.
const CHUNK_BYTES: usize = 1024;
/// Every reader downloads the rules.
const MAX_CHUNK_COUNT: u8 = 32;
const MAX_PHRASE_BYTES: usize = 128;

pub fn is_rules_key(key: &[u8]) -> bool {
    key.starts_with(&KEY_PREFIX)
}

fn list_chunk_keys() -> impl Iterator<Item = Vec<u8>> {
    (0..MAX_CHUNK_COUNT).map(|index| [&KEY_PREFIX[..], &[index]].concat())
}

/// A key of the stored form with its value, or with `None` if it is unused.
pub type Chunk = (Vec<u8>, Option<Vec<u8>>);

/// Validates `rules`, and returns every chunk.
pub fn encode_rules(rules: &SearchRules) -> Result<Vec<Chunk>> {
    validate_rules(rules)?;
    let json = if *rules == SearchRules::default() { Vec::new() } else { serde_json::to_vec(rules)? };
    let max_bytes = CHUNK_BYTES * usize::from(MAX_CHUNK_COUNT);
    ensure!(json.len() <= max_bytes, "the rules have {} bytes as compact JSON; the limit is {max_bytes}", json.len());
    let mut largest_rules = PhraseRules::default();
    rules.pins.iter().for_each(|Pin { key, phrases }| largest_rules.add_largest_pin(phrases, key));
    rules.synonyms.iter().for_each(|Synonym { meaning, phrases }| largest_rules.add_synonym(phrases, meaning));
    let page_bytes = largest_rules.measure_page_bytes();
    ensure!(
        page_bytes <= MAX_RULES_BYTES,
        "the rules can take {page_bytes} bytes of the public page; the limit is {MAX_RULES_BYTES}. Remove pins or phrases"
    );
    let mut chunks = json.chunks(CHUNK_BYTES);
    Ok(list_chunk_keys().map(|key| (key, chunks.next().map(<[u8]>::to_vec))).collect())
}

fn validate_rules(SearchRules { pins, synonyms }: &SearchRules) -> Result<()> {
    let validate_text = |path: &str, text: &str| {
        ensure!(
            text.len() <= MAX_PHRASE_BYTES,
            "{path} has a text of {} bytes; the limit is {MAX_PHRASE_BYTES}",
            text.len()
        );
        ensure!(text.contains(char::is_alphanumeric), "{path} has the text {text:?}, without a letter or digit");
        Ok(())
    };
    let validate_phrases = |path: &str, phrases: &[String]| {
        ensure!(!phrases.is_empty(), "{path}.phrases is empty");
        phrases.iter().try_for_each(|phrase| validate_text(path, phrase))
    };
    ensure!(pins.len() <= MAX_HIT_COUNT, "there are {} pins; the limit is {MAX_HIT_COUNT}", pins.len());
    for (index, Pin { key, phrases }) in pins.iter().enumerate() {
        let path = format!("pins[{index}]");
        validate_key(key.as_bytes()).map_err(|error| anyhow::anyhow!("{path}.key: {error}"))?;
        ensure!(pins[..index].iter().all(|other| other.key != *key), "{path} repeats the key {key:?}; join the pins");
        validate_phrases(&path, phrases)?;
    }
    for (index, Synonym { meaning, phrases }) in synonyms.iter().enumerate() {
        let path = format!("synonyms[{index}]");
        validate_text(&path, meaning)?;
        validate_phrases(&path, phrases)?;
    }
    Ok(())
}

/// Returns the rules, and their form for the public page. `read_record` reads the records matrix of one version.
pub fn read_rules(read_record: impl Fn(&[u8]) -> Result<Option<Record>>) -> Result<(SearchRules, PhraseRules)> {
    let chunks = list_chunk_keys().map_while(|key| read_record(&key).transpose()).map(|record| Ok(record?.value));
    let json = chunks.collect::<Result<Vec<_>>>()?.concat();
    let rules: SearchRules = if json.is_empty() { SearchRules::default() } else { serde_json::from_slice(&json)? };
    let mut phrase_rules = PhraseRules::default();
    for Pin { key, phrases } in &rules.pins {
        phrase_rules.add_pin(phrases, key, read_record(key.as_bytes())?.as_ref());
    }
    rules.synonyms.iter().for_each(|Synonym { meaning, phrases }| phrase_rules.add_synonym(phrases, meaning));
    Ok((rules, phrase_rules))
}

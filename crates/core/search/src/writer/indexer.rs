//! The postings of a record. They depend only on the record and the vocabulary, so they can be found again to remove
//! them.

use std::borrow::Cow;
use std::sync::Arc;

use foldhash::HashMap;
use tpir_table::{Record, is_user_key};

use super::pair_pages::{PageEncoder, PagedEntry};
use super::term_table::{Term, TermTable};
use super::text_terms::select_text_terms;
use crate::inner_words::list_inner_words;
use crate::list::{ABBREVIATION_STRENGTH, KEYWORD_STRENGTH, ListKey, OwnedEntry, Posting, Relevance, hash_terms};
use crate::query::take_rarest_term;
use crate::score::{MAX_SCORE, Overlap, compute_score, compute_word_weight, get_text_quality};
use crate::text::{find_expansion, select_content_words, split_words};
use crate::token::{Token, select_content_tokens, split_revision_tokens};
use crate::vocabulary::{TitleFrequency, Vocabulary, WHOLE_TERM_REVISION, Word, WordStatistics};

/// Every posting repeats this much of the keywords. Later ones are only in their own lists.
const MAX_ENTRY_KEYWORD_BYTES: usize = 64;

/// Returns whether `record` is in the index. One with keywords and no title is listed under its key.
pub fn is_searchable(record: &Record) -> bool {
    is_user_key(&record.key) && (record.title.is_some() || !record.hints.keywords.is_empty())
}

impl OwnedEntry {
    /// Returns `None` for a record that is not searchable. `revision` is that of the index.
    pub fn new(record: &Record, revision: u8) -> Option<Self> {
        if !is_searchable(record) {
            return None;
        }
        let keywords = if revision < WHOLE_TERM_REVISION {
            join_keywords(list_keyword_words(record))
        } else {
            join_keywords(list_keyword_tokens(record, revision).iter().map(format_keyword))
        };
        Some(Self {
            title: record.title.as_deref().map_or_else(|| String::from_utf8_lossy(&record.key), Cow::from).into(),
            key: record.key.as_slice().into(),
            keywords: keywords.into(),
            rank: record.hints.rank,
        })
    }
}

#[derive(Clone, PartialEq, Eq)]
pub(super) struct OwnedPosting {
    pub entry: Arc<OwnedEntry>,
    pub relevance: Relevance,
}

impl OwnedPosting {
    pub fn to_ref(&self) -> Posting<'_> {
        Posting { entry: self.entry.to_ref(), relevance: self.relevance }
    }
}

/// Returns the content words of each keyword of `record`.
pub(super) fn list_keyword_words(record: &Record) -> Vec<String> {
    let list_words = |keyword: &String| -> Vec<String> {
        select_content_words(&split_words(keyword)).into_iter().map(str::to_owned).collect()
    };
    record.hints.keywords.iter().flat_map(list_words).collect()
}

fn list_keyword_tokens(record: &Record, revision: u8) -> Vec<Token> {
    let list_tokens = |keyword: &String| {
        Vec::from_iter(select_content_tokens(&split_revision_tokens(keyword, revision)).into_iter().cloned())
    };
    record.hints.keywords.iter().flat_map(list_tokens).collect()
}

fn format_keyword(token: &Token) -> String {
    token.attach_sign(&token.text, token.get_sign())
}

/// Joins those of `words` that fit in [`MAX_ENTRY_KEYWORD_BYTES`].
fn join_keywords(words: impl IntoIterator<Item = String>) -> String {
    let mut keywords = String::new();
    for word in words {
        if keywords.len() + word.len() <= MAX_ENTRY_KEYWORD_BYTES {
            keywords.extend([&word, " "]);
        }
    }
    keywords.pop();
    keywords
}

/// A vocabulary, prepared for indexing records.
pub struct Indexer {
    vocabulary: Vocabulary,
    terms: TermTable,
    pub(super) page_encoder: PageEncoder,
}

impl Indexer {
    pub fn new(vocabulary: Vocabulary) -> Self {
        Self { terms: TermTable::new(&vocabulary), page_encoder: PageEncoder::new(&vocabulary), vocabulary }
    }

    pub fn get_vocabulary(&self) -> &Vocabulary {
        &self.vocabulary
    }

    /// Returns `None` if `entry` is in no pair page.
    pub(super) fn create_paged_entry(&self, entry: Arc<OwnedEntry>) -> Option<PagedEntry> {
        self.vocabulary.has_pair_pages().then(|| PagedEntry::new(entry, &self.terms))?
    }

    /// Returns the postings that `record` has in an index of `revision`, at most one for each list, apart from pair pages.
    pub(super) fn list_postings(&self, record: &Record, revision: u8) -> Vec<(ListKey, OwnedPosting)> {
        let Some(entry) = OwnedEntry::new(record, revision).map(Arc::new) else { return Vec::new() };
        let all_title_words = split_words(&entry.title);
        let title_words = select_content_words(&all_title_words);
        let keyword_words = list_keyword_words(record);
        let words: Vec<&str> = title_words.iter().copied().chain(keyword_words.iter().map(String::as_str)).collect();
        let terms: Vec<Term> = words.iter().map(|word| self.terms.find_title_term(word)).collect();
        let weights: Vec<f32> =
            terms.iter().map(|term| compute_word_weight(term.statistics, &self.vocabulary)).collect();
        let title_weight = weights[..title_words.len()].iter().sum();
        // The score of the record for a query of one word, which has `word_weight`.
        let compute_relevance = |word_weight: f32, matched_title_weight: f32, text_strength: u8| {
            let is_in_title = matched_title_weight > 0.0;
            let text_weight = if is_in_title { 0.0 } else { word_weight * get_text_quality(text_strength) };
            let matched_query_weight = if is_in_title { word_weight } else { text_weight };
            let overlap = Overlap {
                query_weight: word_weight,
                matched_query_weight,
                text_weight,
                title_weight,
                matched_title_weight,
            };
            let weight = (compute_score(&overlap, entry.rank) / MAX_SCORE * 255.0) as u8;
            Relevance { weight, group: 0, text_strength }
        };

        let mut postings: Vec<(ListKey, OwnedPosting)> = Vec::new();
        let mut add_posting = |key: ListKey, relevance: Relevance| {
            if postings.iter().all(|(other, _)| *other != key) {
                postings.push((key, OwnedPosting { entry: entry.clone(), relevance }));
            }
        };
        let parameters = &self.vocabulary.parameters;
        if !title_words.is_empty() {
            let stems: Vec<&str> = terms[..title_words.len()].iter().map(|term| &*term.stem).collect();
            add_posting(ListKey::for_title(&stems, parameters), Relevance::default());
        }
        let mut frequent_terms = Vec::new();
        for (index, (word, term)) in words.iter().zip(&terms).enumerate() {
            let relevance = if index < title_words.len() {
                compute_relevance(weights[index], weights[index], 0)
            } else {
                compute_relevance(weights[index], 0.0, KEYWORD_STRENGTH)
            };
            add_posting(ListKey::for_term(&term.stem), relevance);
            let prefix_relevance = Relevance { group: hash_terms(&[&term.stem]) as u8, text_strength: 0, ..relevance };
            if let Some(key) = ListKey::for_prefix(word, parameters) {
                add_posting(key, prefix_relevance);
            }
            if !self.vocabulary.find_word(word).is_some_and(Word::is_title_word) {
                add_posting(ListKey::for_initial(word), prefix_relevance);
            }
            if let Some(WordStatistics { rarity, title_frequency: TitleFrequency::Frequent, .. }) = term.statistics {
                frequent_terms.push((rarity, term.stem.to_string()));
            }
        }
        for (word, &word_weight) in words.iter().zip(&weights).filter(|_| revision > 0) {
            let relevance = compute_relevance(word_weight, word_weight.min(title_weight) / 2.0, 0);
            for inner_word in list_inner_words(word) {
                let relevance = Relevance { group: hash_terms(&[inner_word]) as u8, ..relevance };
                ListKey::for_prefix(inner_word, parameters).into_iter().for_each(|key| add_posting(key, relevance));
                add_posting(ListKey::for_short_inner_word(inner_word), relevance);
            }
        }
        if revision >= WHOLE_TERM_REVISION {
            let weight = compute_word_weight(None, &self.vocabulary).min(title_weight);
            for token in
                split_revision_tokens(&entry.title, revision).into_iter().chain(list_keyword_tokens(record, revision))
            {
                // A designation is also found without its sign.
                for term in token.get_whole_term().into_iter().chain(token.is_designation.then_some(token.text)) {
                    add_posting(ListKey::for_term(&term), compute_relevance(weight, weight, 0));
                }
            }
        }
        let paired_stems: Vec<String> =
            (0..parameters.paired_term_count).map_while(|_| take_rarest_term(&mut frequent_terms)).collect();
        let get_weight =
            |stem: &str| terms.iter().position(|term| term.stem == stem).map_or(0.0, |index| weights[index]);
        // Each combination of frequent terms gets a share of a full list, so a third term still finds its titles.
        let group = (hash_terms(&Vec::from_iter(paired_stems.iter().map(String::as_str))) >> 56) as u8;
        for (index, first) in paired_stems.iter().enumerate() {
            for second in &paired_stems[..index] {
                let key = ListKey::for_pair([first, second]);
                let weight = get_weight(first) + get_weight(second);
                add_posting(key, Relevance { group, ..compute_relevance(weight, weight.min(title_weight), 0) });
            }
        }
        for (term, text_strength) in select_text_terms(&self.terms, &record.value, &title_words, &terms) {
            let expansion =
                find_expansion(&term.stem, &title_words, 2).filter(|_| text_strength == ABBREVIATION_STRENGTH);
            let matched_title_weight = weights[expansion.unwrap_or_default()].iter().sum();
            let word_weight = compute_word_weight(term.statistics, &self.vocabulary);
            add_posting(
                ListKey::for_term(&term.stem),
                compute_relevance(word_weight, matched_title_weight, text_strength),
            );
        }
        if revision >= WHOLE_TERM_REVISION {
            self.add_later_keywords(record, &entry, &mut postings);
        }
        postings
    }

    /// Gives each posting the keywords that caused it, if `entry` had no room for them. Without them, a reader cannot
    /// match a beginning, a sign or a whole number.
    fn add_later_keywords(&self, record: &Record, entry: &OwnedEntry, postings: &mut [(ListKey, OwnedPosting)]) {
        let mut keywords_by_list: HashMap<ListKey, Vec<String>> = HashMap::default();
        for token in list_keyword_tokens(record, self.vocabulary.get_revision()) {
            let keyword = format_keyword(&token);
            if entry.keywords.split(' ').any(|other| other == keyword) {
                continue;
            }
            let mut keys = Vec::from_iter(token.get_whole_term().map(|term| ListKey::for_term(&term)));
            for word in token.list_index_words() {
                keys.extend([ListKey::for_term(&self.terms.find_title_term(word).stem), ListKey::for_initial(word)]);
                for word in list_inner_words(word).chain([&**word]) {
                    keys.extend(ListKey::for_prefix(word, &self.vocabulary.parameters));
                    keys.push(ListKey::for_short_inner_word(word));
                }
            }
            for key in keys {
                let keywords = keywords_by_list.entry(key).or_default();
                keywords.extend((!keywords.contains(&keyword)).then(|| keyword.clone()));
            }
        }
        for (key, posting) in postings {
            if let Some(words) = keywords_by_list.remove(key) {
                let keywords = format!("{} {}", entry.keywords, join_keywords(words)).trim().into();
                posting.entry = Arc::new(OwnedEntry { keywords, ..entry.clone() });
            }
        }
    }
}

//! The postings of a record. They depend only on the record and the vocabulary, so they can be found again to remove
//! them.

use std::sync::Arc;

use foldhash::HashMap;
use tpir_table::Record;

use super::entry::{KEYWORD_SEPARATOR, join_keywords, list_keyword_pieces, list_keyword_words};
use super::lay_terms::list_lay_terms;
use super::pair_pages::{PageEncoder, PagedEntry};
use super::record_text::get_text;
use super::term_table::{Term, TermTable};
use super::text_terms::select_text_terms;
use super::truncation::TITLE_VARIANT_GROUP;
use crate::inner_words::list_inner_words;
use crate::list::{
    ABBREVIATION_STRENGTH, KEYWORD_STRENGTH, LAY_STRENGTHS, ListKey, OwnedEntry, Posting, Relevance, hash_terms,
};
use crate::parameters::Parameters;
use crate::query::{MAX_SHORT_WORD_BYTES, take_rarest_term};
use crate::score::{MAX_SCORE, Overlap, compute_score, compute_word_weight, get_text_quality};
use crate::text::{find_expansion, get_prefix, is_stop_word, select_content_words, split_words, stem_word};
use crate::token::{Token, split_tokens};
use crate::vocabulary::{TitleFrequency, Vocabulary, Word, WordStatistics};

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

/// Returns the title lists of a title of two words as it is also typed: joined, and with only three letters of its
/// second word. In a large table, no other list of such a term is likely to have that title.
fn list_title_variants(words: &[&str], stems: &[&str], parameters: &Parameters) -> Vec<ListKey> {
    let [first, second] = words else { return Vec::new() };
    let (joined, beginning) = ([*first, second].concat(), get_prefix(second, MAX_SHORT_WORD_BYTES));
    vec![
        ListKey::for_title(&[&stem_word(&joined)], parameters),
        ListKey::for_title(&[stems[0], &stem_word(beginning)], parameters),
    ]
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

    /// Returns the postings of `record`, at most one for each list, apart from pair pages.
    pub(super) fn list_postings(&self, record: &Record) -> Vec<(ListKey, OwnedPosting)> {
        self.create_postings(record, false)
    }

    /// Returns postings of `record` only in lists where every revision has it: those of its stored title and of the
    /// index words of that title and of its keywords.
    pub(super) fn list_portable_postings(&self, record: &Record) -> Vec<(ListKey, OwnedPosting)> {
        let (title, hints) = (record.title.clone(), record.hints.clone());
        self.create_postings(&Record { title, hints, ..Record::new(record.key.clone(), []) }, true)
    }

    fn create_postings(&self, record: &Record, is_portable: bool) -> Vec<(ListKey, OwnedPosting)> {
        let Some(entry) = OwnedEntry::new(record).map(Arc::new) else { return Vec::new() };
        let all_title_words = split_words(&entry.title);
        let title_words = select_content_words(&all_title_words);
        let keyword_words = list_keyword_words(record);
        let mut words: Vec<&str> =
            title_words.iter().copied().chain(keyword_words.iter().map(String::as_str)).collect();
        let keyword_range = title_words.len()..words.len();
        let keyword_pieces = list_keyword_pieces(record);
        let texts = keyword_pieces.iter().map(String::as_str).chain([&*entry.title]).filter(|_| !is_portable);
        let tokens = Vec::from_iter(texts.flat_map(split_tokens));
        // A token can also be a part of an index word: "d'Alzheimer", "5mg".
        for word in tokens.iter().flat_map(Token::list_index_words) {
            words.extend((!is_stop_word(word) && !words.contains(&word)).then_some(word));
        }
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
                lay_weight: if LAY_STRENGTHS.contains(&text_strength) { text_weight } else { 0.0 },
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
            if self.vocabulary.has_pair_pages() && !is_portable {
                for key in list_title_variants(&title_words, &stems, parameters) {
                    add_posting(key, Relevance { group: TITLE_VARIANT_GROUP, ..Relevance::default() });
                }
            }
        }
        let mut frequent_terms = Vec::new();
        for (index, (word, term)) in words.iter().zip(&terms).enumerate() {
            let relevance = if keyword_range.contains(&index) {
                compute_relevance(weights[index], 0.0, KEYWORD_STRENGTH)
            } else {
                compute_relevance(weights[index], weights[index].min(title_weight), 0)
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
        if is_portable {
            return postings;
        }
        for (word, &word_weight) in words.iter().zip(&weights) {
            let relevance = compute_relevance(word_weight, word_weight.min(title_weight) / 2.0, 0);
            for inner_word in list_inner_words(word) {
                let relevance = Relevance { group: hash_terms(&[inner_word]) as u8, ..relevance };
                ListKey::for_prefix(inner_word, parameters).into_iter().for_each(|key| add_posting(key, relevance));
                add_posting(ListKey::for_short_inner_word(inner_word), relevance);
            }
        }
        let weight = compute_word_weight(None, &self.vocabulary).min(title_weight);
        for token in &tokens {
            // "A-" is also found without its sign.
            let unsigned = (is_stop_word(&token.text) && !token.is_stop_word).then(|| token.text.clone());
            for term in token.get_whole_term().into_iter().chain(unsigned) {
                add_posting(ListKey::for_term(&term), compute_relevance(weight, weight, 0));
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
        let mut other_terms = select_text_terms(&self.terms, &get_text(record), &title_words, &terms);
        // The first posting for a list is kept, and only an abbreviation says more than a lay phrase.
        let abbreviation_count = other_terms.iter().take_while(|term| term.1 == ABBREVIATION_STRENGTH).count();
        other_terms.splice(abbreviation_count..abbreviation_count, list_lay_terms(&self.terms, record));
        for (term, text_strength) in other_terms {
            let expansion =
                find_expansion(&term.stem, &title_words, 2).filter(|_| text_strength == ABBREVIATION_STRENGTH);
            let matched_title_weight = weights[expansion.unwrap_or_default()].iter().sum();
            let word_weight = compute_word_weight(term.statistics, &self.vocabulary);
            add_posting(
                ListKey::for_term(&term.stem),
                compute_relevance(word_weight, matched_title_weight, text_strength),
            );
        }
        self.add_later_keywords(&keyword_pieces, &entry, &mut postings);
        postings
    }

    /// Gives each posting the keywords that caused it, if `entry` had no room for them. Without them, a reader cannot
    /// match a beginning, a sign or a whole number.
    fn add_later_keywords(&self, pieces: &[String], entry: &OwnedEntry, postings: &mut [(ListKey, OwnedPosting)]) {
        let mut keywords_by_list: HashMap<ListKey, Vec<String>> = HashMap::default();
        for piece in pieces.iter().filter(|piece| entry.keywords.split(KEYWORD_SEPARATOR).all(|other| other != *piece))
        {
            let (tokens, index_words) = (split_tokens(piece), split_words(piece));
            let mut keys =
                Vec::from_iter(tokens.iter().filter_map(|token| Some(ListKey::for_term(&token.get_whole_term()?))));
            for word in tokens.iter().flat_map(Token::list_index_words).chain(index_words.iter().map(String::as_str)) {
                keys.extend([ListKey::for_term(&self.terms.find_title_term(word).stem), ListKey::for_initial(word)]);
                for word in list_inner_words(word).chain([word]) {
                    keys.extend(ListKey::for_prefix(word, &self.vocabulary.parameters));
                    keys.push(ListKey::for_short_inner_word(word));
                }
            }
            for key in keys {
                let keywords = keywords_by_list.entry(key).or_default();
                keywords.extend((!keywords.contains(piece)).then(|| piece.clone()));
            }
        }
        for (key, posting) in postings {
            if let Some(pieces) = keywords_by_list.remove(key) {
                let keywords = format!("{}{KEYWORD_SEPARATOR}{}", entry.keywords, join_keywords(&pieces)).into();
                posting.entry = Arc::new(OwnedEntry { keywords, ..entry.clone() });
            }
        }
    }
}

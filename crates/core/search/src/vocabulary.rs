//! The public page: the most useful words with their frequencies, and the parameters of the index.
//!
//! It is fixed when the index is built. Words that it lacks are still indexed, so it only affects quality.

use crate::editor_scopes::EditorScopes;
use crate::error::IndexError;
use crate::page_extension::{Extension, is_extension_word};
use crate::parameters::{INDEX_REVISION, LOOKUP_COUNT, Parameters};
use crate::text::{MAX_WORD_BYTES, compute_letter_mask, get_edit_limit, stem_word};

/// Format 1 was a B+ tree without a public page.
const FORMAT_VERSION: u8 = 2;

/// The most words whose edit distance is computed for one typed word. It bounds the work that depends on the term.
const MAX_COMPARED_WORD_COUNT: usize = 200;

/// The rarity of a word that occurs in one of 2^15 records or fewer.
pub(crate) const MAX_RARITY: u8 = 15;

pub(crate) const MAX_SHARD_BITS: u8 = 15;

/// How often a word's stem occurred in titles and keywords when the index was built.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TitleFrequency {
    Never,
    /// All of its titles probably fit in one list.
    Rare,
    Frequent,
}

#[derive(Clone, Copy)]
pub(crate) struct WordStatistics {
    /// The inverse document frequency of the word's stem, in bits.
    pub rarity: u8,
    pub title_frequency: TitleFrequency,
    /// The base-2 logarithm of the number of the stem's pair pages.
    pub shard_bits: u8,
}

#[derive(Clone)]
pub(crate) struct Word {
    pub text: String,
    pub statistics: WordStatistics,
    letter_mask: u32,
}

impl Word {
    pub fn new(text: String, statistics: WordStatistics) -> Self {
        Self { letter_mask: compute_letter_mask(&text), text, statistics }
    }

    pub fn is_frequent(&self) -> bool {
        self.statistics.title_frequency == TitleFrequency::Frequent
    }

    /// Titles with any other word are also in the list of its first character.
    pub fn is_title_word(&self) -> bool {
        self.statistics.title_frequency != TitleFrequency::Never
    }
}

/// The decoded public page of the index matrix.
#[derive(Clone, Default)]
pub struct Vocabulary {
    pub(crate) parameters: Parameters,
    pub(crate) extension: Extension,
    /// Sorted by text.
    pub(crate) words: Vec<Word>,
}

impl Vocabulary {
    /// An empty `public_page` is the vocabulary of a table that an earlier release built without titles.
    pub fn decode(public_page: &[u8]) -> Result<Self, IndexError> {
        match public_page.split_first() {
            None => Ok(Self::default()),
            Some((&FORMAT_VERSION, body)) => Self::decode_body(body, true).ok_or(IndexError::MalformedVocabulary),
            Some((&version, _)) => Err(IndexError::UnsupportedFormat(version)),
        }
    }

    /// Returns [`Self::get_lookup_count`] of `public_page`, without decoding its words.
    pub fn count_lookups(public_page: &[u8]) -> usize {
        let vocabulary = public_page.split_first().and_then(|(_, body)| Self::decode_body(body, false));
        vocabulary.unwrap_or_default().get_lookup_count()
    }

    fn decode_body(body: &[u8], decodes_words: bool) -> Option<Self> {
        let ((parameters, classes), texts): ((Parameters, &[u8]), _) = postcard::take_from_bytes(body).ok()?;
        let mut encoded_words = texts.chunk_by(|_, &next| usize::from(next) > MAX_WORD_BYTES);
        let mut words: Vec<Word> = Vec::new();
        for &class in classes {
            let (&shared_bytes, suffix) = encoded_words.next()?.split_first()?;
            let previous = words.last().map_or("", |word| &word.text);
            let text = String::from_utf8([previous.as_bytes().get(..shared_bytes.into())?, suffix].concat()).ok()?;
            let frequencies = [TitleFrequency::Never, TitleFrequency::Rare, TitleFrequency::Frequent];
            let title_frequency = *frequencies.get(usize::from(class >> 4))?;
            if *text <= *previous || text.len() > MAX_WORD_BYTES {
                return None;
            }
            if !decodes_words && !is_extension_word(&text) {
                break;
            }
            words.push(Word::new(text, WordStatistics { rarity: class & MAX_RARITY, title_frequency, shard_bits: 0 }));
        }
        let extension_word_count = words.iter().take_while(|word| is_extension_word(&word.text)).count();
        let extension = Extension::decode(words[..extension_word_count].iter().map(|word| &*word.text))?;
        words.drain(..extension_word_count);
        for (word, character) in words.iter_mut().filter(|word| word.is_frequent()).zip(&extension.shard_bits) {
            word.statistics.shard_bits = character & MAX_SHARD_BITS;
        }
        let is_valid = (!decodes_words || encoded_words.next().is_none())
            && parameters.title_list_count > 0
            && parameters.prefix_length > 0;
        is_valid.then_some(Self { parameters, extension, words })
    }

    /// Returns the public page, whatever its size. Each word is the length that it shares with the previous one, then
    /// its other bytes.
    #[cfg(not(target_family = "wasm"))]
    pub(crate) fn encode_whole(&self) -> Vec<u8> {
        if self.words.is_empty() && self.parameters == Parameters::default() && self.extension == Extension::default() {
            return Vec::new();
        }
        let statistics = WordStatistics { rarity: 0, title_frequency: TitleFrequency::Never, shard_bits: 0 };
        let extension_words = self.extension.encode().into_iter();
        let extension_words = Vec::from_iter(extension_words.map(|text| Word::new(text, statistics)));
        let words = || extension_words.iter().chain(&self.words);
        let encode_class = |word: &Word| (word.statistics.title_frequency as u8) << 4 | word.statistics.rarity;
        let classes: Vec<u8> = words().map(encode_class).collect();
        let mut page = postcard::to_stdvec(&(FORMAT_VERSION, self.parameters, classes)).expect("a Vec has no limit");
        let mut previous: &[u8] = &[];
        for text in words().map(|word| word.text.as_bytes()) {
            let shared_bytes = text.iter().zip(previous).take_while(|(left, right)| left == right).count();
            page.push(shared_bytes as u8);
            page.extend(&text[shared_bytes..]);
            previous = text;
        }
        page
    }

    /// Returns the public page for a table with records that the index lacks, or `None` if this is already that page.
    /// No search is exhaustive with it.
    #[cfg(not(target_family = "wasm"))]
    pub fn encode_as_incomplete(&self) -> Option<Vec<u8>> {
        self.encode_with_flag(true)
    }

    /// The opposite of [`Self::encode_as_incomplete`].
    #[cfg(not(target_family = "wasm"))]
    pub fn encode_as_complete(&self) -> Option<Vec<u8>> {
        self.encode_with_flag(false)
    }

    #[cfg(not(target_family = "wasm"))]
    fn encode_with_flag(&self, has_unindexed_records: bool) -> Option<Vec<u8>> {
        let parameters = Parameters { has_unindexed_records, ..self.parameters };
        (parameters != self.parameters).then(|| Self { parameters, ..self.clone() }.encode())
    }

    /// Returns the number of lookups of every search, at most [`LOOKUP_COUNT`].
    pub fn get_lookup_count(&self) -> usize {
        LOOKUP_COUNT - usize::from(self.extension.is_large)
    }

    pub fn get_scopes(&self) -> &EditorScopes {
        &self.extension.scopes
    }

    pub fn get_revision(&self) -> u8 {
        self.extension.revision
    }

    /// Returns whether the index has the lists that this release writes, and no others.
    pub fn has_current_revision(&self) -> bool {
        self.extension.revision == INDEX_REVISION
    }

    pub(crate) fn has_pair_pages(&self) -> bool {
        !self.extension.shard_bits.is_empty()
    }

    /// Returns the words that start with `prefix`, including itself.
    pub(crate) fn find_completions(&self, prefix: &str) -> &[Word] {
        let words = &self.words[self.words.partition_point(|word| *word.text < *prefix)..];
        &words[..words.partition_point(|word| word.text.starts_with(prefix))]
    }

    pub(crate) fn find_word(&self, text: &str) -> Option<&Word> {
        self.words.binary_search_by(|word| word.text.as_str().cmp(text)).ok().map(|index| &self.words[index])
    }

    /// Returns the statistics of `word`, or else of a word that has its `stem`.
    pub(crate) fn find_statistics(&self, word: &str, stem: &str) -> Option<WordStatistics> {
        const MAX_STEMMED_WORD_COUNT: usize = 16;
        let inflected = || {
            // A stem's last letter can differ from the word's: "allergi" is the stem of "allergy".
            let candidates = self.find_completions(stem.strip_suffix(['i', 'e']).unwrap_or(stem)).iter();
            let mut candidates =
                candidates.filter(|candidate| candidate.text.len() <= stem.len() + 6).take(MAX_STEMMED_WORD_COUNT);
            candidates.find(|candidate| stem_word(&candidate.text) == stem)
        };
        self.find_word(word).or_else(inflected).map(|word| word.statistics)
    }

    /// Returns the words within the edit limit of `word`, each with its distance.
    pub(crate) fn find_corrections(&self, word: &str) -> Vec<(&Word, usize)> {
        let (edit_limit, letter_mask) = (get_edit_limit(word), compute_letter_mask(word));
        let max_length_difference = if word.is_ascii() { edit_limit } else { 3 * edit_limit };
        let can_match = |candidate: &&Word| {
            (candidate.letter_mask & !letter_mask).count_ones() as usize <= edit_limit
                && (letter_mask & !candidate.letter_mask).count_ones() as usize <= edit_limit
                && candidate.text.len().abs_diff(word.len()) <= max_length_difference
        };
        // The first letter is seldom wrong, so the comparisons start with the words that have it.
        let start = self.words.partition_point(|candidate| candidate.text.as_bytes()[..1] < word.as_bytes()[..1]);
        let candidates = self.words[start..].iter().chain(&self.words[..start]).filter(can_match);
        candidates
            .take(MAX_COMPARED_WORD_COUNT)
            .map(|candidate| (candidate, strsim::osa_distance(word, &candidate.text)))
            .filter(|(_, distance)| (1..=edit_limit).contains(distance))
            .collect()
    }
}

//! Choosing the vocabulary and the parameters from a sample of a table.

use std::cmp::Reverse;

use foldhash::{HashMap, HashSet};
use tpir_table::Record;

use super::entry::list_keyword_words;
use super::lay_terms::visit_lay_words;
use super::page_budget::MAX_WORDS_BYTES;
use super::record_text::get_text;
use super::text_terms::is_text_word;
use super::truncation::{LIST_BYTES, measure_posting};
use crate::list::OwnedEntry;
use crate::page_extension::Extension;
use crate::parameters::{INDEX_REVISION, Parameters};
use crate::text::{MAX_WORD_BYTES, is_stop_word, select_content_words, split_words, stem_word, visit_words};
use crate::vocabulary::{MAX_RARITY, MAX_SHARD_BITS, TitleFrequency, Vocabulary, Word, WordStatistics};

/// A uniform sample of this many records gives as good a vocabulary as the whole table.
pub const TRAINING_SAMPLE_COUNT: usize = 1 << 16;

/// The most frequent words of the texts precede the title words, since every word's weight depends on them.
const COMMON_WORD_COUNT: usize = 2000;

/// The total size of the pair postings is kept below this, before compression.
const MAX_PAIR_BYTES: f64 = 50e6;

/// The index has pair pages once one posting for each title takes this many bytes, at about 30,000 titles.
const MIN_PAGED_BYTES: f64 = 2e6;

/// Above this, at about 800,000 titles, a cold search of four lookups would exceed 200 KB.
const MIN_LARGE_BYTES: f64 = 56e6;

/// A frequent term has a pair page for every this many bytes of its postings, or up to twice as many pages.
const BYTES_PER_PAIR_PAGE: f64 = 12e3;

/// The total length of the words, which keeps the public page near 30 KB after compression.
const MAX_TEXT_BYTES: usize = 72_000;
/// The same for a large table, whose lookups leave 25 KB for the public page.
const MAX_LARGE_TABLE_TEXT_BYTES: usize = 56_000;

#[derive(Clone, Copy, Default)]
struct WordCounts {
    /// Records that have the word anywhere.
    record_count: u32,
    /// Records that have the word in the title or keywords.
    title_count: u32,
    /// Records that have the word in their lay phrases, but not in the title or keywords.
    lay_count: u32,
}

impl WordCounts {
    fn add_counts(&mut self, other: Self) {
        self.record_count += other.record_count;
        self.title_count += other.title_count;
        self.lay_count += other.lay_count;
    }
}

/// Counts words in a sample of a table. The result does not depend on the order of the records.
#[derive(Default)]
pub struct VocabularyTrainer {
    words: HashMap<String, WordCounts>,
    sample_count: u64,
    searchable_count: u64,
    posting_bytes: u64,
    squared_posting_bytes: u64,
}

impl VocabularyTrainer {
    pub fn add_record(&mut self, record: &Record) {
        self.sample_count += 1;
        let Some(entry) = OwnedEntry::new(record) else { return };
        let posting_bytes = measure_posting(&entry.to_ref()) as u64;
        self.searchable_count += 1;
        self.posting_bytes += posting_bytes;
        self.squared_posting_bytes += posting_bytes * posting_bytes;
        let mut seen_words: HashSet<String> = list_keyword_words(record).into_iter().collect();
        seen_words.extend(select_content_words(&split_words(entry.to_ref().title)).into_iter().map(str::to_owned));
        for word in seen_words.iter().filter(|word| word.len() <= MAX_WORD_BYTES) {
            let counts = WordCounts { record_count: 1, title_count: 1, lay_count: 0 };
            self.words.entry(word.clone()).or_default().add_counts(counts);
        }
        visit_lay_words(record, |word| {
            if seen_words.insert(word.to_owned()) {
                let counts = WordCounts { record_count: 1, title_count: 0, lay_count: 1 };
                self.words.entry(word.to_owned()).or_default().add_counts(counts);
            }
        });
        visit_words(&get_text(record), |word, _| {
            if is_text_word(word) && !seen_words.contains(word) && !is_stop_word(word) {
                seen_words.insert(word.to_owned());
                self.words.entry(word.to_owned()).or_default().record_count += 1;
            }
        });
    }

    /// Combines parts of the sample that were counted in parallel.
    pub fn merge_counts(mut self, mut other: Self) -> Self {
        if self.words.len() < other.words.len() {
            std::mem::swap(&mut self.words, &mut other.words);
        }
        for (word, counts) in other.words {
            self.words.entry(word).or_default().add_counts(counts);
        }
        self.sample_count += other.sample_count;
        self.searchable_count += other.searchable_count;
        self.posting_bytes += other.posting_bytes;
        self.squared_posting_bytes += other.squared_posting_bytes;
        self
    }

    /// `record_count` is the size of the table that the sample was drawn from.
    pub fn train_vocabulary(self, record_count: u64) -> Vocabulary {
        self.train_for_revision(record_count, INDEX_REVISION)
    }

    /// Like [`Self::train_vocabulary`], for an index that states another `revision`. Tests of the upgrade use it.
    pub fn train_for_revision(self, record_count: u64, revision: u8) -> Vocabulary {
        if self.searchable_count == 0 {
            return Vocabulary { extension: Extension { revision, ..Extension::default() }, ..Vocabulary::default() };
        }
        let mut max_text_bytes = MAX_TEXT_BYTES;
        loop {
            let vocabulary = self.create_vocabulary(record_count, revision, max_text_bytes);
            if vocabulary.encode_whole().len() <= MAX_WORDS_BYTES {
                return vocabulary;
            }
            max_text_bytes -= max_text_bytes / 16;
        }
    }

    fn create_vocabulary(&self, record_count: u64, revision: u8, max_text_bytes: usize) -> Vocabulary {
        let scale = (record_count as f64 / self.sample_count as f64).max(1.0);
        let mut stems: HashMap<String, WordCounts> = HashMap::default();
        for (word, &counts) in &self.words {
            stems.entry(stem_word(word).into_owned()).or_default().add_counts(counts);
        }
        let compute_rarity = |record_count: u32| {
            let bits = (self.searchable_count as f64 / f64::from(record_count)).log2();
            (bits.round() as u8).min(MAX_RARITY)
        };
        let list_capacity = (LIST_BYTES as u64 * self.searchable_count / self.posting_bytes) as f64;
        let total_bytes = self.posting_bytes as f64 * scale;
        let has_pair_pages = total_bytes >= MIN_PAGED_BYTES;
        let is_large = total_bytes >= MIN_LARGE_BYTES;
        let max_text_bytes = if is_large { max_text_bytes.min(MAX_LARGE_TABLE_TEXT_BYTES) } else { max_text_bytes };
        let describe_word = |(text, counts): (&String, WordCounts)| {
            let stem_counts = stems[&*stem_word(text)];
            let title_frequency = match stem_counts.title_count {
                0 => TitleFrequency::Never,
                count if count > 1 && f64::from(count) * scale > 0.75 * list_capacity => TitleFrequency::Frequent,
                _ => TitleFrequency::Rare,
            };
            let title_share = f64::from(stem_counts.title_count) / self.searchable_count as f64;
            let shard_bits = match title_frequency {
                TitleFrequency::Frequent if has_pair_pages => {
                    ((title_share * total_bytes / BYTES_PER_PAIR_PAGE).log2().ceil() as u8).min(MAX_SHARD_BITS)
                }
                _ => 0,
            };
            let statistics =
                WordStatistics { rarity: compute_rarity(stem_counts.record_count), title_frequency, shard_bits };
            (Word::new(text.clone(), statistics), counts.title_count)
        };
        let (mut words, title_counts): (Vec<Word>, Vec<u32>) =
            self.select_words(max_text_bytes).into_iter().map(describe_word).unzip();
        words.sort_unstable_by(|left, right| left.text.cmp(&right.text));

        let total_title_count: u64 = self.words.values().map(|counts| u64::from(counts.title_count)).sum();
        let unlisted_count = (total_title_count - title_counts.into_iter().map(u64::from).sum::<u64>()) as f64 * scale;
        // Long titles make the size of a list vary more, so their lists are built emptier.
        let weighted_bytes = total_bytes + self.squared_posting_bytes as f64 * scale / 280.0;
        let count_pairs = |term_count: u8| f64::from(term_count * (term_count - 1) / 2);
        let parameters = Parameters {
            title_list_count: ((weighted_bytes / 2400.0) as u32).max(Parameters::default().title_list_count),
            // Many titles have words that only a prefix list can complete, so these lists must be more selective.
            prefix_length: 3 + u8::from(unlisted_count > 20e3) + u8::from(unlisted_count > 400e3),
            paired_term_count: (3..=4).rfind(|&count| count_pairs(count) * total_bytes <= MAX_PAIR_BYTES).unwrap_or(0),
            unknown_rarity: compute_rarity(1).max(Parameters::default().unknown_rarity),
            has_unindexed_records: false,
        };
        let paged_words = words.iter().filter(|word| has_pair_pages && word.is_frequent());
        let extension = Extension {
            revision,
            is_large,
            has_lay_phrases: self.words.values().any(|counts| counts.lay_count > 0),
            shard_bits: paged_words.map(|word| b'0' | word.statistics.shard_bits).collect(),
            ..Extension::default()
        };
        Vocabulary { parameters, extension, words }
    }

    /// Returns the most common words, then title words and those of lay phrases by frequency, then other words that occur twice.
    fn select_words(&self, max_text_bytes: usize) -> Vec<(&String, WordCounts)> {
        let mut words: Vec<_> = self.words.iter().map(|(word, &counts)| (word, counts)).collect();
        words.retain(|(_, counts)| counts.title_count + counts.lay_count > 0 || counts.record_count > 1);
        words.sort_unstable_by_key(|&(word, counts)| (Reverse(counts.record_count), word));
        let common_word_count = COMMON_WORD_COUNT.min(words.len());
        words[common_word_count..].sort_by_key(|(_, counts)| Reverse((counts.title_count, counts.lay_count)));
        let mut text_bytes = 0;
        words.retain(|(word, _)| {
            text_bytes += word.len();
            text_bytes <= max_text_bytes
        });
        words
    }
}

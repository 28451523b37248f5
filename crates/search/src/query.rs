//! Interpretation of a search term, and the choice of the lists to fetch.

use std::ops::Range;

use crate::list::ListKey;
use crate::score::compute_word_weight;
use crate::text::{STOP_WORDS, get_prefix, select_content_words, split_words, stem_word};
use crate::vocabulary::{TitleFrequency, Vocabulary, Word, WordStatistics};

/// Later bytes of a term are ignored. It exceeds the longest title.
const MAX_TERM_BYTES: usize = 1024;

/// Later content words only select the title list. It bounds the work that depends on the term.
pub(crate) const MAX_WORD_COUNT: usize = 12;

/// Later completions of a word, in alphabetical order, are reached only through its prefix list.
const MAX_COMPLETION_COUNT: usize = 256;

/// The completions and corrections of one word whose lists compete for the lookups.
const MAX_READING_COUNT: usize = 6;

/// Reduces the quality of completions and corrections of a word that the vocabulary has.
pub(crate) const KNOWN_WORD_FACTOR: f32 = 0.6;

/// Relative likelihoods that each kind of list has the records that a word means.
struct Likelihoods {
    literal: f32,
    /// The best completion or correction.
    reading: f32,
    /// Each half of a joined word.
    split: f32,
    prefix: f32,
    /// The prefix list of a word that has completions in the vocabulary.
    completed_prefix: f32,
}

const KNOWN_WORD_LIKELIHOODS: Likelihoods =
    Likelihoods { literal: 1.0, reading: 0.3, split: 0.4, prefix: 0.35, completed_prefix: 0.35 };
const UNKNOWN_WORD_LIKELIHOODS: Likelihoods =
    Likelihoods { literal: 0.7, reading: 0.9, split: 0.8, prefix: 0.55, completed_prefix: 0.85 };

/// The quality of a match with a word that starts with the typed one.
pub(crate) const PREFIX_QUALITY: f32 = 0.85;

/// A content word of the term.
pub(crate) struct QueryWord {
    pub text: String,
    pub stem: String,
    pub weight: f32,
    /// Whether the vocabulary has the stem, which makes a misspelling or an unfinished word unlikely.
    pub is_known: bool,
}

/// A list that may hold matches.
pub(crate) struct ListChoice {
    pub key: ListKey,
    /// The words of the query that the list's term stands for.
    pub word_indexes: Range<usize>,
    /// How well the list's term matches these words.
    pub quality: f32,
    /// The expected use of fetching the list.
    priority: f32,
}

/// A folded search term. It has no `Debug`, so that it cannot reach a log.
pub(crate) struct Query {
    /// Stop words included.
    pub all_words: Vec<String>,
    pub words: Vec<QueryWord>,
    pub title_list_key: ListKey,
    choices: Vec<ListChoice>,
}

/// A term whose titles do not fit in one list, with its rarity.
pub(crate) type FrequentTerm = (u8, String);

/// Removes and returns the rarest of `terms`, with all its duplicates.
pub(crate) fn take_rarest_term(terms: &mut Vec<FrequentTerm>) -> Option<String> {
    let (_, stem) = terms.iter().max()?.clone();
    terms.retain(|(_, other)| *other != stem);
    Some(stem)
}

impl Query {
    pub fn new(term: &str, vocabulary: &Vocabulary) -> Self {
        let all_words = split_words(&term[..term.floor_char_boundary(MAX_TERM_BYTES)]);
        let content_words = select_content_words(&all_words);
        let stems: Vec<_> = content_words.iter().map(|word| stem_word(word)).collect();
        let stems: Vec<&str> = stems.iter().map(AsRef::as_ref).collect();
        let mut query = Self {
            all_words: Vec::new(),
            words: Vec::new(),
            title_list_key: ListKey::for_title(&stems, &vocabulary.parameters),
            choices: Vec::new(),
        };
        let mut frequent_terms = Vec::new();
        for (text, stem) in content_words.iter().zip(stems).take(MAX_WORD_COUNT) {
            frequent_terms.extend(query.add_word(text, stem, vocabulary));
        }
        query.add_joined_words(vocabulary);
        // If a word is rare, its own list is complete and the pair adds little.
        let likelihood = if frequent_terms.len() == query.words.len() { 1.1 } else { 0.5 };
        if vocabulary.parameters.paired_term_count > 1
            && let Some(first) = take_rarest_term(&mut frequent_terms)
            && let Some(second) = take_rarest_term(&mut frequent_terms)
        {
            let priority = compute_priority(likelihood, query.words.iter().map(|word| word.weight).fold(0.0, f32::max));
            let key = ListKey::for_pair([&first, &second]).0;
            query.choices.push(ListChoice { key, word_indexes: 0..0, quality: 0.0, priority });
        }
        Self { all_words, ..query }
    }

    /// Adds a word with the lists of its readings. Returns its likeliest reading if that is a frequent term.
    fn add_word(&mut self, text: &str, stem: &str, vocabulary: &Vocabulary) -> Option<FrequentTerm> {
        let statistics = vocabulary.find_statistics(text, stem);
        let is_known = statistics.is_some();
        let likelihoods = if is_known { &KNOWN_WORD_LIKELIHOODS } else { &UNKNOWN_WORD_LIKELIHOODS };
        let completions = vocabulary.find_completions(text).iter().filter(|word| word.is_title_word());
        let mut readings: Vec<_> = completions.take(MAX_COMPLETION_COUNT).map(|word| (word, PREFIX_QUALITY)).collect();
        let prefix_likelihood = if readings.is_empty() { likelihoods.prefix } else { likelihoods.completed_prefix };
        // Each element is a list, the quality of its term as a match, and the likelihood that it helps.
        let mut choices = vec![(ListKey::for_term(stem), 1.0, likelihoods.literal)];
        if statistics.is_none_or(|statistics| statistics.title_frequency == TitleFrequency::Never) {
            readings.extend(list_corrections(text, vocabulary));
            let parts = find_split(text, vocabulary).into_iter().flatten();
            choices.extend(parts.map(|part| (ListKey::for_term(&stem_word(part)), 0.5, likelihoods.split)));
        }

        let mut likeliest = statistics.map(|statistics| (statistics, stem.to_owned()));
        let mut likelihood = likelihoods.reading;
        let take_reading = |_| take_best(&mut readings, |&(word, quality)| estimate_likelihood(word, quality));
        for (word, quality) in (0..MAX_READING_COUNT).map_while(take_reading) {
            let stem = stem_word(&word.text);
            let key = ListKey::for_term(&stem);
            if choices.iter().all(|(other, ..)| *other != key) {
                choices.push((key, if is_known { quality * KNOWN_WORD_FACTOR } else { quality }, likelihood));
                likelihood *= 0.8;
                likeliest.get_or_insert((word.statistics, stem.into_owned()));
            }
        }
        let initial_key = ListKey::for_initial(text);
        let prefix_key = ListKey::for_prefix(text, &vocabulary.parameters).unwrap_or_else(|| initial_key.clone());
        choices.extend([(prefix_key, 0.0, prefix_likelihood), (initial_key, 0.0, 0.01)]);

        let weight = compute_word_weight(likeliest.as_ref().map(|(statistics, _)| *statistics), vocabulary);
        let index = self.words.len();
        self.choices.extend(choices.into_iter().map(|(key, quality, likelihood)| ListChoice {
            key,
            word_indexes: index..index + 1,
            quality,
            priority: compute_priority(likelihood, weight),
        }));
        self.words.push(QueryWord { text: text.to_owned(), stem: stem.to_owned(), weight, is_known });
        let (WordStatistics { rarity, title_frequency }, stem) = likeliest?;
        (title_frequency == TitleFrequency::Frequent).then_some((rarity, stem))
    }

    /// Adds the lists of adjacent words written as one: "gall stones".
    fn add_joined_words(&mut self, vocabulary: &Vocabulary) {
        for (index, pair) in self.words.windows(2).enumerate() {
            let joined = [&*pair[0].text, &pair[1].text].concat();
            let stem = stem_word(&joined);
            let likelihood = if vocabulary.find_statistics(&joined, &stem).is_some() { 1.0 } else { 0.14 };
            let priority = compute_priority(likelihood, pair[0].weight + pair[1].weight);
            let key = ListKey::for_term(&stem);
            self.choices.push(ListChoice { key, word_indexes: index..index + 2, quality: 1.0, priority });
        }
    }

    /// Returns the keys of up to `count` different lists, the most useful first.
    pub fn choose_lists(&self, count: usize) -> Vec<ListKey> {
        let mut remaining: Vec<&ListChoice> = self.choices.iter().collect();
        let mut keys = Vec::new();
        while keys.len() < count
            && let Some(choice) = take_best(&mut remaining, |choice| choice.priority)
        {
            if !keys.contains(&choice.key) {
                keys.push(choice.key.clone());
            }
        }
        keys
    }

    /// Returns the ways in which the term of the list `key` stands for words of the query.
    pub fn list_choices<'a>(&'a self, key: &'a ListKey) -> impl Iterator<Item = &'a ListChoice> {
        self.choices.iter().filter(move |choice| choice.key == *key)
    }

    /// Returns whether the lists of `complete_keys` hold every title that has some one word of the query, as a stem
    /// or as a prefix, and so every title that has all of them.
    pub fn is_covered_by(&self, complete_keys: &[&ListKey], vocabulary: &Vocabulary) -> bool {
        let is_complete = |key: ListKey| complete_keys.contains(&&key);
        let has_completions = |text: &str| {
            let mut completions = vocabulary.find_completions(text).iter().filter(|word| word.is_title_word());
            ListKey::for_prefix(text, &vocabulary.parameters).is_some_and(is_complete)
                || (is_complete(ListKey::for_initial(text))
                    && completions.all(|word| is_complete(ListKey::for_term(&stem_word(&word.text)))))
        };
        let is_covered = |word: &QueryWord| {
            is_complete(ListKey::for_term(&word.stem))
                && has_completions(&word.text)
                && !STOP_WORDS.iter().any(|stop_word| stop_word.starts_with(&word.text))
        };
        self.words.is_empty() || self.words.iter().any(is_covered)
    }
}

/// Returns the quality of a match with a word at edit distance `distance` from the typed one.
pub(crate) fn get_correction_quality(distance: usize) -> f32 {
    match distance {
        1 => 0.8,
        2 => 0.6,
        _ => 0.4,
    }
}

/// The constant gives a common word's own list precedence over an unlikely reading of a rare word.
fn compute_priority(likelihood: f32, weight: f32) -> f32 {
    likelihood * (weight + 6.0)
}

/// Removes and returns the first of the `items` with the highest score.
pub(crate) fn take_best<T>(items: &mut Vec<T>, get_score: impl Fn(&T) -> f32) -> Option<T> {
    let scores = items.iter().map(get_score).enumerate();
    let (index, _) = scores.reduce(|best, next| if next.1 > best.1 { next } else { best })?;
    Some(items.remove(index))
}

fn list_corrections<'a>(text: &str, vocabulary: &'a Vocabulary) -> Vec<(&'a Word, f32)> {
    let rate_correction = |(word, distance): (&'a Word, usize)| {
        let has_same_initial = get_prefix(&word.text, 1) == get_prefix(text, 1);
        (word, get_correction_quality(distance) * if has_same_initial { 1.0 } else { 0.85 })
    };
    vocabulary.find_corrections(text).into_iter().map(rate_correction).collect()
}

/// Prefers close readings, then words of titles, then common words.
fn estimate_likelihood(word: &Word, quality: f32) -> f32 {
    quality + 0.15 * f32::from(u8::from(word.is_title_word())) - 0.005 * f32::from(word.statistics.rarity)
}

/// Returns the most even split of `text` into two words of the vocabulary: "hayfever".
fn find_split<'a>(text: &'a str, vocabulary: &Vocabulary) -> Option<[&'a str; 2]> {
    let is_known = |part: &str| vocabulary.find_statistics(part, &stem_word(part)).is_some();
    let splits = text.char_indices().skip(1).take(16).map(|(offset, _)| [&text[..offset], &text[offset..]]);
    let splits =
        splits.filter(|[first, second]| second.len() > 2 && vocabulary.find_word(first).is_some() && is_known(second));
    splits.max_by_key(|[first, second]| first.len().min(second.len()))
}

//! Interpretation of a search term, and the choice of the lists to fetch.

use std::ops::Range;

use crate::inner_words::{can_be_inner_word, list_inner_words, strip_article};
use crate::list::{Entry, ListKey};
use crate::matching::MAX_COMPARED_TOKEN_COUNT;
use crate::number::{continues_number, split_quantity};
use crate::pair_page::{MAX_SHORT_TITLE_TERM_COUNT, PagedTerm, choose_page_ids, is_paged_stop_word};
use crate::score::compute_word_weight;
use crate::text::{STOP_WORDS, get_prefix, select_content_words, split_words, stem_word, visit_words};
use crate::token::{Token, select_content_tokens, split_tokens};
use crate::vocabulary::{SIGN_NOTATION_REVISION, TitleFrequency, Vocabulary, Word, WordStatistics};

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

/// A word of at most this length has so many completions that no single one is likely.
const MAX_SHORT_WORD_BYTES: usize = 3;

/// Reduces the likelihood of such a completion, so that the lists of the term's other words precede it.
const SHORT_WORD_COMPLETION_FACTOR: f32 = 0.5;

/// Exceeds the priority of every other list.
const UNKNOWN_WORD_PRIORITY: f32 = 100.0;

/// Relative likelihoods that each kind of list has the records that a word means.
struct Likelihoods {
    literal: f32,
    /// The best completion or correction.
    reading: f32,
    /// Each half of a joined word.
    split: f32,
    /// The same, if the word has no completion and no correction of one edit.
    closest_split: f32,
    prefix: f32,
    /// The prefix list of a word that has completions in the vocabulary.
    completed_prefix: f32,
}

const KNOWN_WORD_LIKELIHOODS: Likelihoods =
    Likelihoods { literal: 1.0, reading: 0.3, split: 0.4, closest_split: 0.4, prefix: 0.35, completed_prefix: 0.35 };
const UNKNOWN_WORD_LIKELIHOODS: Likelihoods =
    Likelihoods { literal: 0.7, reading: 0.9, split: 0.8, closest_split: 0.91, prefix: 0.55, completed_prefix: 0.85 };
/// The vocabulary of a large table lacks many words of its titles.
const LARGE_TABLE_UNKNOWN_WORD_LIKELIHOODS: Likelihoods = Likelihoods { literal: 0.95, ..UNKNOWN_WORD_LIKELIHOODS };

/// The quality of a match with a word that starts with the typed one.
pub(crate) const PREFIX_QUALITY: f32 = 0.85;

/// The quality of a match of one word inside another.
pub(crate) const INNER_QUALITY: f32 = 0.7;

/// What a match of [`Query::find_stop_word`] counts, relative to that of a content word.
const STOP_WORD_QUALITY: f32 = 0.7;

/// A content word of the term.
pub(crate) struct QueryWord {
    pub token: Token,
    pub stem: String,
    /// The beginning that all inflections of the word's likeliest reading share.
    root: String,
    pub weight: f32,
    /// Whether the vocabulary has the stem, which makes a misspelling or an unfinished word unlikely.
    pub is_known: bool,
    /// Whether it is unknown, and the vocabulary has a correction for it.
    may_be_misspelt: bool,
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
    pub all_tokens: Vec<Token>,
    /// The result of [`normalize_spelling`].
    pub spelling: String,
    pub words: Vec<QueryWord>,
    /// The content words after the first [`MAX_WORD_COUNT`].
    pub later_tokens: Vec<Token>,
    /// The list or pair page that has a title equal to the term.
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
        let term = &term[..term.floor_char_boundary(MAX_TERM_BYTES)];
        let all_tokens = split_tokens(term);
        let mut query = Self {
            all_tokens: Vec::new(),
            spelling: normalize_spelling(term),
            words: Vec::new(),
            later_tokens: Vec::new(),
            title_list_key: create_title_list_key(split_words(term).into_iter(), vocabulary),
            choices: Vec::new(),
        };
        let mut frequent_terms = Vec::new();
        let content_tokens = select_content_tokens(&all_tokens);
        query.later_tokens.extend(content_tokens.iter().skip(MAX_WORD_COUNT).map(|&token| token.clone()));
        for token in content_tokens.iter().take(MAX_WORD_COUNT) {
            if token.parts.is_empty() {
                frequent_terms.extend(query.add_word(token, content_tokens.len() > 1, vocabulary));
            } else {
                frequent_terms.extend(query.add_number(token, vocabulary));
            }
        }
        if !vocabulary.words.is_empty() {
            query.promote_unknown_words(vocabulary);
        }
        query.add_respelled_title(&all_tokens, vocabulary);
        query.add_joined_words(vocabulary);
        // An earlier index has "A-VE" only under "ve".
        if vocabulary.extension.revision < SIGN_NOTATION_REVISION && query.spelling.contains("a-ve") {
            query.add_choice_for_all_words(ListKey::for_term("ve"), 1.0);
        }
        query.all_tokens = all_tokens;
        if vocabulary.has_pair_pages() {
            query.add_pair_pages(&frequent_terms, vocabulary);
        } else if vocabulary.parameters.paired_term_count > 1 {
            query.add_pair_list(frequent_terms);
        }
        query
    }

    /// Adds the pair list of the two rarest of the frequent `terms`.
    fn add_pair_list(&mut self, terms: Vec<(WordStatistics, String)>) {
        // If a word is rare, its own list is complete and the pair adds little.
        let likelihood = if terms.len() == self.count_indexed_words() { 1.1 } else { 0.5 };
        let mut terms = terms.into_iter().map(|(statistics, stem)| (statistics.rarity, stem)).collect();
        if let (Some(first), Some(second)) = (take_rarest_term(&mut terms), take_rarest_term(&mut terms)) {
            self.add_choice_for_all_words(ListKey::for_pair([&first, &second]), likelihood);
        }
    }

    /// Adds the pair pages of the frequent `terms`.
    fn add_pair_pages(&mut self, terms: &[(WordStatistics, String)], vocabulary: &Vocabulary) {
        let terms = Vec::from_iter(terms.iter().filter_map(|(statistics, stem)| PagedTerm::new(stem, *statistics)));
        let mut keys = choose_page_ids(&terms).map(ListKey::for_pair_page);
        let Some(key) = keys.next() else {
            let stop_term = self.find_stop_word().filter(|_| self.words.len() == 1).map(PagedTerm::from_stop_word);
            if let Some(page_id) = stop_term.and_then(|stop_term| terms.first()?.get_page_id(&stop_term)) {
                self.add_choice_for_all_words(ListKey::for_pair_page(page_id), 0.5);
            }
            return;
        };
        // Few titles have all words of a longer term, and a rare or misspelt word needs the lookups for its own lists.
        let is_known = |word: &QueryWord| word.is_known || word.token.is_designation;
        let is_unfinished =
            |QueryWord { token, root, .. }: &QueryWord| token.text.len() > 3 && root.starts_with(&token.text);
        let is_short = terms.len() <= MAX_SHORT_TITLE_TERM_COUNT
            && terms.len() == self.count_indexed_words()
            && self.words.iter().all(|word| is_known(word) || is_unfinished(word));
        if !is_short || !self.words.iter().all(is_known) || !vocabulary.extension.pages_have_short_titles {
            return self.add_choice_for_all_words(key, if is_short { 1.1 } else { 0.5 });
        }
        self.title_list_key = key;
        // The second page takes the lookup of the second word's list. A question is better served by the general guides
        // in that list.
        if let Some(key) = keys.find(|key| *key != self.title_list_key && self.all_tokens.len() == self.words.len()) {
            self.add_choice_for_all_words(key, 0.999);
        }
    }

    /// Returns a stop word that pair pages know, if the term is so short that each word was probably chosen.
    pub fn find_stop_word(&self) -> Option<&str> {
        let stop_word = self.all_tokens.iter().map(|token| &*token.text).find(|word| is_paged_stop_word(word));
        stop_word.filter(|_| self.all_tokens.len() <= MAX_SHORT_TITLE_TERM_COUNT)
    }

    fn count_indexed_words(&self) -> usize {
        self.words
            .iter()
            .filter(|word| !word.token.is_designation)
            .map(|word| word.token.list_index_words().len())
            .sum()
    }

    fn add_choice_for_all_words(&mut self, key: ListKey, likelihood: f32) {
        let priority = compute_priority(likelihood, self.words.iter().map(|word| word.weight).fold(0.0, f32::max));
        self.choices.push(ListChoice { key, word_indexes: 0..0, quality: 0.0, priority });
    }

    /// Returns the relative time of rating one byte of a title. A content word costs 1.
    pub fn estimate_rating_cost(&self) -> usize {
        self.words.len() + (self.all_tokens.len().min(MAX_COMPARED_TOKEN_COUNT) - self.words.len()) / 4
    }

    /// Estimates cheaply how many words of the term `entry` has. An inflection counts a little less, and a title
    /// that may equal the term counts more.
    pub fn count_matching_words(&self, entry: Entry) -> f32 {
        let mut qualities = [0.0; MAX_WORD_COUNT];
        let mut compare_word = |other: &str, _| {
            for (word, quality) in self.words.iter().zip(&mut qualities) {
                if other.starts_with(&word.token.text) {
                    *quality = 1.0;
                } else if *quality == 0.0 && other.starts_with(&word.root) {
                    *quality = 0.9;
                }
            }
        };
        let (stop_word, mut has_stop_word, mut title_word_count) = (self.find_stop_word(), false, 0);
        visit_words(entry.title, |word, capital_count| {
            title_word_count += 1;
            has_stop_word |= stop_word == Some(word);
            compare_word(word, capital_count);
        });
        visit_words(entry.keywords, &mut compare_word);
        for (word, quality) in self.words.iter().zip(&mut qualities) {
            if !word.token.parts.is_empty() && entry.title.contains(&word.token.text) {
                *quality = 1.0;
            }
        }
        let bonus = match title_word_count
            == self.all_tokens.iter().map(|token| token.list_index_words().len()).sum::<usize>()
        {
            true if normalize_spelling(entry.title) == self.spelling => 1.0,
            true => 0.09,
            false => 0.0,
        };
        qualities.iter().sum::<f32>() + bonus + if has_stop_word { STOP_WORD_QUALITY } else { 0.0 }
    }

    /// Adds the title list of the term with its numbers in the other notation.
    fn add_respelled_title(&mut self, tokens: &[Token], vocabulary: &Vocabulary) {
        let likelihoods = self.words.iter().filter_map(|word| Some(find_respelling(&word.token, vocabulary)?.1));
        if let Some(likelihood) = likelihoods.reduce(f32::max) {
            let respell_token = |token: &Token| {
                token.respell_number().map_or_else(|| token.list_index_words().to_vec(), |word| vec![word])
            };
            let words = tokens.iter().flat_map(respell_token);
            self.add_choice_for_all_words(create_title_list_key(words, vocabulary), likelihood);
        }
    }

    /// Adds a word with the lists of its readings. Returns its likeliest reading if that is a frequent term.
    fn add_word(
        &mut self,
        token: &Token,
        has_other_words: bool,
        vocabulary: &Vocabulary,
    ) -> Option<(WordStatistics, String)> {
        let (text, stem) = (&*token.text, &*stem_word(&token.text));
        let statistics = vocabulary.find_statistics(text, stem);
        let is_known = statistics.is_some();
        let likelihoods = match (is_known, vocabulary.extension.is_large) {
            (true, _) => &KNOWN_WORD_LIKELIHOODS,
            (false, false) => &UNKNOWN_WORD_LIKELIHOODS,
            (false, true) => &LARGE_TABLE_UNKNOWN_WORD_LIKELIHOODS,
        };
        let completions = vocabulary.find_completions(text).iter().filter(|word| word.is_title_word());
        let mut readings: Vec<_> = completions.take(MAX_COMPLETION_COUNT).map(|word| (word, PREFIX_QUALITY)).collect();
        let prefix_likelihood = if readings.is_empty() { likelihoods.prefix } else { likelihoods.completed_prefix };
        let mut may_be_misspelt = false;
        // Each element is a list, the quality of its term as a match, and the likelihood that it helps.
        let mut choices = vec![(ListKey::for_term(stem), 1.0, likelihoods.literal)];
        if statistics.is_none_or(|statistics| statistics.title_frequency == TitleFrequency::Never) {
            let corrections = list_corrections(text, vocabulary);
            may_be_misspelt = !is_known && !corrections.is_empty();
            readings.extend(corrections);
            // A missing space is one edit, so it is likelier than a correction of several.
            let has_close_reading = readings.iter().any(|&(_, quality)| quality > get_correction_quality(2));
            let likelihood = if has_close_reading { likelihoods.split } else { likelihoods.closest_split };
            let parts = find_split(text, vocabulary).into_iter().flatten();
            choices.extend(parts.map(|part| (ListKey::for_term(&stem_word(part)), 0.5, likelihood)));
        }

        let mut likeliest = statistics.map(|statistics| (statistics, stem.to_owned()));
        if let Some((spelling, likelihood)) = find_respelling(token, vocabulary) {
            if let Some(word) = vocabulary.find_word(&spelling).filter(|_| !is_known) {
                choices[0].2 *= 0.5;
                likeliest = Some((word.statistics, spelling.clone()));
            }
            choices.push((ListKey::for_term(&spelling), 1.0, 0.7 * likelihood));
        }
        let mut likelihood = likelihoods.reading;
        if has_other_words && text.len() <= MAX_SHORT_WORD_BYTES {
            likelihood *= SHORT_WORD_COMPLETION_FACTOR;
        }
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
        // The initial lists of a large table are far from complete.
        let factor = if prefix_key == initial_key && vocabulary.has_pair_pages() { 0.4 } else { 1.0 };
        choices.extend([(prefix_key, 0.0, factor * prefix_likelihood), (initial_key, 0.0, 0.01)]);

        let weight = compute_word_weight(likeliest.as_ref().map(|(statistics, _)| *statistics), vocabulary);
        if token.is_designation {
            choices.clear();
        }
        if let Some(term) = token.get_whole_term().filter(|_| vocabulary.has_whole_terms()) {
            choices.push((
                ListKey::for_term(&term),
                0.0,
                if token.get_sign().is_some() || !text.is_ascii() { 1.0 } else { 0.6 },
            ));
        }
        choices.extend(list_inner_word_choices(text, is_known, vocabulary));
        let index = self.words.len();
        self.choices.extend(choices.into_iter().map(|(key, quality, likelihood)| ListChoice {
            key,
            word_indexes: index..index + 1,
            quality,
            priority: compute_priority(likelihood, weight),
        }));
        let root = likeliest.as_ref().map_or(stem, |(_, stem)| stem);
        let root = root.strip_suffix(['i', 'e']).unwrap_or(root).to_owned();
        self.words.push(QueryWord {
            token: token.clone(),
            stem: stem.to_owned(),
            root,
            weight,
            is_known,
            may_be_misspelt,
        });
        likeliest
            .filter(|(statistics, _)| statistics.title_frequency == TitleFrequency::Frequent && !token.is_designation)
    }

    /// Adds a number of several index words with their lists. Returns those that are frequent terms.
    fn add_number(&mut self, token: &Token, vocabulary: &Vocabulary) -> Vec<(WordStatistics, String)> {
        let find_statistics = |part: &String| Some((vocabulary.find_word(part)?.statistics, part.clone()));
        let get_weight =
            |part| compute_word_weight(find_statistics(part).map(|(statistics, _)| statistics), vocabulary);
        let (index, weight) = (self.words.len(), token.parts.iter().map(get_weight).fold(0.0, f32::max));
        let whole_term = token.get_whole_term().filter(|_| vocabulary.has_whole_terms());
        let part_likelihood = if whole_term.is_some() { 0.3 } else { 0.9 };
        let parts = token.parts.iter().map(|part| (part, compute_priority(part_likelihood, get_weight(part))));
        for (term, priority) in whole_term.iter().map(|term| (term, compute_priority(1.0, weight))).chain(parts) {
            let key = ListKey::for_term(term);
            self.choices.push(ListChoice { key, word_indexes: index..index + 1, quality: 0.0, priority });
        }
        let known_parts = Vec::from_iter(token.parts.iter().filter_map(find_statistics));
        let (root, is_known) = (token.parts[0].clone(), known_parts.len() == token.parts.len());
        self.words.push(QueryWord {
            token: token.clone(),
            stem: token.text.clone(),
            root,
            weight,
            is_known,
            may_be_misspelt: false,
        });
        known_parts
            .into_iter()
            .filter(|(statistics, _)| statistics.title_frequency == TitleFrequency::Frequent)
            .collect()
    }

    /// Puts the own lists of the words that the vocabulary lacks before all others. Such a word may be in a record that
    /// is newer than the vocabulary, and then no other list has that record.
    ///
    /// Words that begin a word of the vocabulary are mostly unfinished. One list finds a record with all of them.
    fn promote_unknown_words(&mut self, vocabulary: &Vocabulary) {
        let mut words = Vec::from_iter(self.words.iter().filter(|word| !word.is_known && !word.token.is_designation));
        let is_finished = |word: &QueryWord| vocabulary.find_completions(&word.token.text).is_empty();
        // At least half of the lookups are left for corrections and other words.
        for index in 0..self.count_chosen_lists(vocabulary) / 2 {
            let word = take_best(&mut words, |word| (is_finished(word), word.token.text.len()));
            let Some(word) = word.filter(|word| index == 0 || is_finished(word)) else { break };
            let key = ListKey::for_term(&word.stem);
            for choice in self.choices.iter_mut().filter(|choice| choice.key == key) {
                choice.priority = UNKNOWN_WORD_PRIORITY + words.len() as f32;
            }
        }
    }

    /// Adds the lists of adjacent words written as one: "gall stones".
    fn add_joined_words(&mut self, vocabulary: &Vocabulary) {
        let pairs = self.words.windows(2).enumerate();
        for (index, pair) in pairs.filter(|(_, pair)| {
            pair[1].token.is_digit_group || !continues_number(&pair[0].token.text, &pair[1].token.text)
        }) {
            let joined = [&*pair[0].token.text, &pair[1].token.text].concat();
            let stem = stem_word(&joined);
            let likelihood = if vocabulary.find_statistics(&joined, &stem).is_some() { 1.0 } else { 0.14 };
            let priority = compute_priority(likelihood, pair[0].weight + pair[1].weight);
            let key = ListKey::for_term(&stem);
            self.choices.push(ListChoice { key, word_indexes: index..index + 2, quality: 1.0, priority });
        }
    }

    /// Returns the number of lookups that the title list leaves. In a short term, an unknown word takes that lookup for
    /// its own list, which keeps its shortest titles even if it is full.
    pub fn count_chosen_lists(&self, vocabulary: &Vocabulary) -> usize {
        let needs_title_list = match &self.words[..] {
            _ if vocabulary.extension.is_large || vocabulary.words.is_empty() => true,
            [word] => word.is_known || word.token.is_designation || !word.token.parts.is_empty(),
            [first, second] => !first.may_be_misspelt && !second.may_be_misspelt,
            _ => true,
        };
        vocabulary.get_lookup_count() - usize::from(needs_title_list)
    }

    /// Returns the keys of up to `count` different lists, the most useful first. Rarities are coarse, so priorities are
    /// often equal; the longer term is then taken to be the more specific.
    pub fn choose_lists(&self, count: usize) -> Vec<ListKey> {
        let mut remaining: Vec<&ListChoice> = self.choices.iter().collect();
        let mut keys = Vec::new();
        while keys.len() < count
            && let Some(choice) = take_best(&mut remaining, |choice| (choice.priority, choice.key.0.len()))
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

    /// Returns whether the lists of `complete_keys` hold every title that has some one word of the query, as a stem,
    /// a prefix or an inner word, and so every title that has all of them.
    pub fn is_covered_by(&self, complete_keys: &[&ListKey], vocabulary: &Vocabulary) -> bool {
        let is_complete = |key: ListKey| complete_keys.contains(&&key);
        let has_completions = |text: &str| {
            let mut completions = vocabulary.find_completions(text).iter().filter(|word| word.is_title_word());
            ListKey::for_prefix(text, &vocabulary.parameters).is_some_and(is_complete)
                || (is_complete(ListKey::for_initial(text))
                    && completions.all(|word| is_complete(ListKey::for_term(&stem_word(&word.text)))))
        };
        let has_inner_words = |text: &str| {
            vocabulary.extension.revision > 0
                && ListKey::for_inner_word(text, &vocabulary.parameters).is_some_and(is_complete)
        };
        let has_stem = |word: &str, stem: &str| stem.starts_with(&word[..1]) && stem_word(word) == stem;
        let is_covered = |QueryWord { token, stem, .. }: &QueryWord| {
            let text = &*token.text;
            is_complete(ListKey::for_term(stem))
                && has_completions(text)
                && (!can_be_inner_word(text) || has_inner_words(text))
                && strip_article(text).is_none_or(has_inner_words)
                // Other notations of a number, and stop words, are in other lists or in none.
                && token.number.is_none()
                && token.parts.is_empty()
                && !STOP_WORDS.iter().any(|stop_word| stop_word.starts_with(text) || has_stem(stop_word, stem))
        };
        self.words.is_empty() || self.words.iter().any(is_covered)
    }
}

/// Returns `text` with its symbols, but without case and spaces.
pub(crate) fn normalize_spelling(text: &str) -> String {
    text.chars().filter(|character| !character.is_whitespace()).flat_map(char::to_lowercase).collect()
}

fn create_title_list_key(words: impl Iterator<Item = String>, vocabulary: &Vocabulary) -> ListKey {
    let words = Vec::from_iter(words);
    let stems: Vec<_> = select_content_words(&words).into_iter().map(stem_word).collect();
    ListKey::for_title(&Vec::from_iter(stems.iter().map(AsRef::as_ref)), &vocabulary.parameters)
}

/// Returns the other notation of a number, and the likelihood that titles use it.
fn find_respelling(token: &Token, vocabulary: &Vocabulary) -> Option<(String, f32)> {
    let spelling = token.respell_number()?;
    let is_common = |text: &str| vocabulary.find_word(text).is_some_and(Word::is_title_word);
    let likelihood = match (is_common(&token.text), is_common(&spelling)) {
        (false, true) => 1.2,
        (true, true) => 0.6,
        (false, false) if !token.text.starts_with(|first: char| first.is_ascii_digit()) => 0.8,
        (_, false) => 0.3,
    };
    Some((spelling, likelihood))
}

/// Returns the lists of titles with `text` inside a word, or with a word that is inside `text`. Each has the quality of
/// its term as a match, and the likelihood that it helps.
fn list_inner_word_choices(text: &str, is_known: bool, vocabulary: &Vocabulary) -> Vec<(ListKey, f32, f32)> {
    let create_key = |word: &str| {
        ListKey::for_inner_word(word, &vocabulary.parameters).unwrap_or_else(|| ListKey::for_short_inner_word(word))
    };
    let mut choices = Vec::new();
    if can_be_inner_word(text) {
        let is_unlikely = text.is_ascii() && (is_known || split_quantity(text).is_some());
        choices.push((create_key(text), 0.0, if is_unlikely { 0.4 } else { 0.9 }));
    }
    if let Some(word) = strip_article(text) {
        choices.extend([(ListKey::for_term(word), 1.0, 0.6), (create_key(word), 0.0, 0.8)]);
    } else if let Some(word) = list_inner_words(text).take(16).find(|word| vocabulary.find_word(word).is_some()) {
        choices.push((ListKey::for_term(word), INNER_QUALITY, 0.6));
    }
    choices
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
pub(crate) fn take_best<T, Score: PartialOrd>(items: &mut Vec<T>, get_score: impl Fn(&T) -> Score) -> Option<T> {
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

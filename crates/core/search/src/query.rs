//! Interpretation of a search term, and the choice of the lists to fetch.

use std::ops::Range;

use crate::inner_words::{can_be_inner_word, list_inner_words, strip_article};
use crate::list::{Entry, ListKey};
use crate::narration::{is_narrative, is_personal_pronoun};
use crate::notation::{continues_number, is_digit};
use crate::pair_page::{MAX_SHORT_TITLE_TERM_COUNT, PagedTerm, choose_page_ids, is_paged_stop_word};
use crate::score::compute_word_weight;
use crate::text::{
    MAX_WORD_BYTES, STOP_WORDS, get_prefix, is_stop_word, select_content_words, split_words, stem_word, visit_words,
};
use crate::token::{Token, parse_sign_word, select_content_tokens, split_tokens};
use crate::vocabulary::{TitleFrequency, Vocabulary, Word, WordStatistics};

/// Later bytes of a term are ignored. It exceeds the longest title.
const MAX_TERM_BYTES: usize = 1024;

/// Later content words only select the title list. It bounds the work that depends on the term.
pub(crate) const MAX_WORD_COUNT: usize = 12;

/// Later tokens of a term change no title's position. It bounds the work for each record.
pub(crate) const MAX_COMPARED_TOKEN_COUNT: usize = 4 * MAX_WORD_COUNT;

/// Later index words of one token select no list. It bounds the work that depends on the term.
const MAX_PART_COUNT: usize = 3;

/// Later completions of a word, in alphabetical order, are reached only through its prefix list.
const MAX_COMPLETION_COUNT: usize = 256;

/// The completions and corrections of one word whose lists compete for the lookups.
const MAX_READING_COUNT: usize = 6;

/// Reduces the quality of completions and corrections of a word that the vocabulary has.
pub(crate) const KNOWN_WORD_FACTOR: f32 = 0.6;

/// A word of at most this length has so many completions that no single one is likely.
pub(crate) const MAX_SHORT_WORD_BYTES: usize = 3;

/// Reduces the likelihood of such a completion, so that the lists of the term's other words precede it.
const SHORT_WORD_COMPLETION_FACTOR: f32 = 0.5;

/// A term of this many content words is a sentence, most of whose words are not its subject.
const MIN_SENTENCE_WORD_COUNT: usize = 5;

/// In a sentence, reduces the likelihoods of a word that no title is known to have.
const UNTITLED_WORD_FACTOR: f32 = 0.6;

/// In a sentence, the likelihoods of a frequent word grow by this for each doubling of the share of its records that
/// have it in the title. They are unchanged if its `shard_bits` and `rarity` add up to [`NEUTRAL_SUBJECT_BITS`].
const SUBJECT_BIT_FACTOR: f32 = 0.1;
const NEUTRAL_SUBJECT_BITS: f32 = 14.0;

/// With this many content words, a term has too few lookups for its narrative words and for doubtful readings.
const MIN_PHRASE_WORD_COUNT: usize = 3;

/// In such a term, reduces the likelihoods and the weight of a narrative word. Its list still precedes a prefix list.
const NARRATIVE_WORD_FACTOR: f32 = 0.45;

/// In such a term, reduces the likelihood of a split, of a correction of several edits, and of a reading that no title
/// has. An unknown word among several known ones is often an ordinary word that the table lacks.
const DOUBTFUL_READING_FACTOR: f32 = 0.55;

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
    /// The result of [`Token::parse_ordinal`].
    pub ordinal: Option<u32>,
    /// The beginning that all inflections of the word's likeliest reading share.
    root: String,
    /// If it names a sign, each typed word that it may name the sign of, with that sign.
    pub signed_words: Vec<(String, char)>,
    pub weight: f32,
    /// Whether it has the letters of a stop word, but is none: "A-", "IM".
    pub is_acronym: bool,
    /// Whether the vocabulary has the stem, which makes a misspelling or an unfinished word unlikely.
    pub is_known: bool,
    /// Whether the term has [`MIN_PHRASE_WORD_COUNT`] content words, and [`is_narrative`] holds for this one.
    is_narrative: bool,
    /// See [`WordLists::is_untitled`].
    is_untitled: bool,
    /// Whether it is unknown, and the vocabulary has a correction for it.
    may_be_misspelt: bool,
}

/// The lists of one index word, each with the quality of its term as a match and the likelihood that it helps.
struct WordLists {
    choices: Vec<(ListKey, f32, f32)>,
    /// The statistics and the stem of the word's likeliest reading.
    likeliest: Option<(WordStatistics, String)>,
    is_known: bool,
    may_be_misspelt: bool,
}

impl WordLists {
    /// Returns the factor on the word's likelihoods in a sentence, from how often titles have it.
    fn estimate_subject_factor(&self, vocabulary: &Vocabulary) -> f32 {
        match self.likeliest.as_ref().filter(|_| self.is_known).map(|&(statistics, _)| statistics) {
            None | Some(WordStatistics { title_frequency: TitleFrequency::Never, .. }) => UNTITLED_WORD_FACTOR,
            Some(WordStatistics { title_frequency: TitleFrequency::Frequent, rarity, shard_bits })
                if vocabulary.has_pair_pages() =>
            {
                (1.0 + SUBJECT_BIT_FACTOR * (f32::from(shard_bits + rarity) - NEUTRAL_SUBJECT_BITS))
                    .max(SUBJECT_BIT_FACTOR)
            }
            Some(_) => 1.0,
        }
    }

    /// Returns whether the vocabulary has the word, and no title had it when the index was built.
    fn is_untitled(&self) -> bool {
        self.is_known && self.get_title_evidence() == 0
    }

    /// Grows with the number of titles that have the word.
    fn get_title_evidence(&self) -> u8 {
        self.likeliest.as_ref().map_or(0, |(statistics, _)| statistics.title_frequency as u8 + statistics.shard_bits)
    }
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
    /// The result of [`WordLists::get_title_evidence`] for a list of one word.
    title_evidence: u8,
}

/// A folded search term. It has no `Debug`, so that it cannot reach a log.
pub(crate) struct Query {
    /// Stop words included.
    pub all_tokens: Vec<Token>,
    /// The number of the term's index words, stop words included.
    index_word_count: usize,
    /// The result of [`normalize_spelling`].
    pub spelling: String,
    pub words: Vec<QueryWord>,
    /// Whether the term has content words after the first [`MAX_WORD_COUNT`].
    pub has_later_words: bool,
    /// Whether [`is_personal_pronoun`] holds for a token.
    has_pronoun: bool,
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

pub(crate) fn truncate_term(term: &str) -> &str {
    &term[..term.floor_char_boundary(MAX_TERM_BYTES)]
}

impl Query {
    pub fn new(term: &str, vocabulary: &Vocabulary) -> Self {
        let term = truncate_term(term);
        let (all_tokens, index_words) = (split_tokens(term), split_words(term));
        let content_tokens = select_content_tokens(&all_tokens);
        let mut query = Self {
            all_tokens: Vec::new(),
            index_word_count: index_words.len(),
            spelling: normalize_spelling(term),
            words: Vec::new(),
            has_later_words: content_tokens.len() > MAX_WORD_COUNT,
            has_pronoun: all_tokens.iter().any(is_personal_pronoun),
            title_list_key: create_title_list_key(&index_words, vocabulary),
            choices: Vec::new(),
        };
        let mut frequent_terms = Vec::new();
        for index in 0..content_tokens.len().min(MAX_WORD_COUNT) {
            frequent_terms.extend(query.add_word(&content_tokens, index, vocabulary));
        }
        if !vocabulary.words.is_empty() {
            query.promote_unknown_words(vocabulary);
        }
        query.add_respelled_title(&all_tokens, vocabulary);
        query.add_joined_words(vocabulary);
        query.add_named_signs(&all_tokens);
        let has_title_terms = all_tokens.iter().flat_map(Token::list_index_words).eq(&index_words);
        query.all_tokens = all_tokens;
        if vocabulary.has_pair_pages() {
            query.add_pair_pages(&frequent_terms, has_title_terms, vocabulary);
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

    /// Adds the pair pages of the frequent `terms`. Unless it `has_title_terms`, a title equal to the term is in other pages.
    fn add_pair_pages(&mut self, terms: &[(WordStatistics, String)], has_title_terms: bool, vocabulary: &Vocabulary) {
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
        let is_known = |word: &QueryWord| word.is_known || word.is_acronym;
        let is_unfinished =
            |QueryWord { token, root, .. }: &QueryWord| token.text.len() > 3 && root.starts_with(&token.text);
        let is_short = terms.len() <= MAX_SHORT_TITLE_TERM_COUNT
            && terms.len() == self.count_indexed_words()
            && self.words.iter().all(|word| is_known(word) || is_unfinished(word));
        if !is_short
            || !has_title_terms
            || !self.words.iter().all(is_known)
            || !vocabulary.extension.pages_have_short_titles
        {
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
        self.words.iter().filter(|word| !word.is_acronym).map(|word| word.token.list_index_words().len()).sum()
    }

    fn add_choice_for_all_words(&mut self, key: ListKey, likelihood: f32) {
        let priority = compute_priority(likelihood, self.words.iter().map(|word| word.weight).fold(0.0, f32::max));
        self.choices.push(ListChoice { key, word_indexes: 0..0, quality: 0.0, priority, title_evidence: 0 });
    }

    /// Returns the relative time of rating one byte of a title. A content word costs 1, and more if it is very long.
    pub fn estimate_rating_cost(&self) -> usize {
        let word_cost: usize = self.words.iter().map(|word| 1 + word.token.text.len() / MAX_WORD_BYTES).sum();
        word_cost + (self.all_tokens.len().min(MAX_COMPARED_TOKEN_COUNT) - self.words.len()) / 4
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
            if word.token.has_digit() && entry.title.contains(&word.token.text) && word.token.has_separators() {
                *quality = 1.0;
            }
        }
        let bonus = match title_word_count == self.index_word_count {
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
            let respell_token = |token: &Token| match token.respell_ordinal() {
                Some(word) => vec![word],
                None => token.list_index_words().into_iter().map(String::from).collect(),
            };
            let words = Vec::from_iter(tokens.iter().flat_map(respell_token));
            self.add_choice_for_all_words(create_title_list_key(&words, vocabulary), likelihood);
        }
    }

    /// Adds `tokens[index]` with its lists. Returns the frequent terms among the likeliest readings of its index words.
    fn add_word(&mut self, tokens: &[&Token], index: usize, vocabulary: &Vocabulary) -> Vec<(WordStatistics, String)> {
        let (token, word_count) = (tokens[index], tokens.len());
        let stem = stem_word(&token.text).into_owned();
        let is_narrative = word_count >= MIN_PHRASE_WORD_COUNT && is_narrative(tokens, index);
        let (whole_term, is_acronym) = (token.get_whole_term(), !token.is_stop_word && is_stop_word(&token.text));
        let index_words = token.list_index_words();
        let choose_lists = |text: &&str| choose_word_lists(text, token, word_count, vocabulary);
        let parts = Vec::from_iter(index_words.iter().take(MAX_PART_COUNT).map(choose_lists));
        let get_weight = |part: &WordLists| compute_word_weight(part.likeliest.as_ref().map(|term| term.0), vocabulary);
        let weight = parts.iter().map(get_weight).fold(0.0, f32::max);
        let title_evidence = parts.iter().map(WordLists::get_title_evidence).max().unwrap_or(0);
        let mut add_choice = |key, quality, priority| {
            self.choices.push(ListChoice { key, word_indexes: index..index + 1, quality, priority, title_evidence });
        };
        if let Some(term) = &whole_term {
            let likelihood = if is_acronym && !token.is_literal() { 0.6 } else { 1.0 };
            add_choice(ListKey::for_term(term), 0.0, compute_priority(likelihood, weight));
        }
        if let Some(text) = &token.unelided_text {
            add_choice(ListKey::for_term(&stem_word(text)), 1.0, compute_priority(0.6, weight));
        }
        for part in &parts {
            let subject_factor = match word_count {
                _ if is_narrative => NARRATIVE_WORD_FACTOR,
                ..MIN_SENTENCE_WORD_COUNT => 1.0,
                _ => part.estimate_subject_factor(vocabulary),
            };
            let factor = subject_factor * if whole_term.is_some() { 0.3 } else { 1.0 };
            for (key, quality, likelihood) in &part.choices {
                // A close correction or a completion can be the subject itself.
                let is_close_reading = !part.is_known && (get_correction_quality(1)..1.0).contains(quality);
                let factor = if is_close_reading && !is_narrative { 1.0 } else { factor };
                let quality = if token.has_separators() { 0.0 } else { *quality };
                add_choice(key.clone(), quality, compute_priority(factor * likelihood, get_weight(part)));
            }
        }
        let root = parts[0].likeliest.as_ref().map_or_else(|| stem_word(index_words[0]), |(_, stem)| stem.into());
        self.words.push(QueryWord {
            token: token.clone(),
            stem,
            ordinal: token.parse_ordinal(),
            signed_words: Vec::new(),
            root: root.strip_suffix(['i', 'e']).unwrap_or(&root).to_owned(),
            weight: weight * if is_narrative { NARRATIVE_WORD_FACTOR } else { 1.0 },
            is_narrative,
            is_untitled: parts.iter().all(WordLists::is_untitled),
            is_acronym,
            is_known: parts.iter().all(|part| part.is_known),
            may_be_misspelt: parts.iter().any(|part| part.may_be_misspelt),
        });
        let terms = parts.into_iter().filter_map(|part| part.likeliest).filter(|_| !is_acronym);
        terms.filter(|(statistics, _)| statistics.title_frequency == TitleFrequency::Frequent).collect()
    }

    /// Puts the own lists of the words that the vocabulary lacks before all others. Such a word may be in a record that
    /// is newer than the vocabulary, and then no other list has that record.
    ///
    /// Words that begin a word of the vocabulary are mostly unfinished. One list finds a record with all of them.
    fn promote_unknown_words(&mut self, vocabulary: &Vocabulary) {
        let mut words =
            Vec::from_iter(self.words.iter().filter(|word| !word.is_known && !word.is_acronym && !word.is_narrative));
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
        for (index, pair) in pairs.filter(|(_, pair)| !continues_number(&pair[0].token.text, &pair[1].token.text)) {
            let joined = [&*pair[0].token.text, &pair[1].token.text].concat();
            let stem = stem_word(&joined);
            let likelihood = if vocabulary.find_statistics(&joined, &stem).is_some() { 1.0 } else { 0.14 };
            let priority = compute_priority(likelihood, pair[0].weight + pair[1].weight);
            let key = ListKey::for_term(&stem);
            self.choices.push(ListChoice {
                key,
                word_indexes: index..index + 2,
                quality: 1.0,
                priority,
                title_evidence: 0,
            });
        }
    }

    /// Links each word that names a sign to the words before it, and adds the list of "A-" for "a negative".
    fn add_named_signs(&mut self, tokens: &[Token]) {
        for token in tokens.iter().take(MAX_COMPARED_TOKEN_COUNT) {
            let Some(sign) = token.named_sign else { continue };
            let words = self.words.iter_mut().filter(|word| parse_sign_word(&word.token.text) == Some(sign));
            words.for_each(|word| word.signed_words.push((token.text.clone(), sign)));
            if token.is_stop_word && token.text.len() == 1 {
                self.add_choice_for_all_words(ListKey::for_term(&format!("{}{sign}", token.text)), 0.9);
            }
        }
    }

    /// Returns the number of lookups that the title list leaves. In a short term, an unknown word takes that lookup for
    /// its own list, which keeps its shortest titles even if it is full.
    pub fn count_chosen_lists(&self, vocabulary: &Vocabulary) -> usize {
        let needs_title_list = match &self.words[..] {
            _ if vocabulary.extension.is_large || vocabulary.words.is_empty() => true,
            // The title list has the titles of two words that are typed as one.
            [word] if vocabulary.has_pair_pages() && find_split(&word.token.text, vocabulary).is_some() => true,
            [word] => word.is_known || word.is_acronym || word.token.has_separators(),
            [first, second] => !first.may_be_misspelt && !second.may_be_misspelt,
            _ => true,
        };
        vocabulary.get_lookup_count() - usize::from(needs_title_list)
    }

    /// Returns whether the term is a personal sentence for which the lists of `keys` replace the title list. They do if
    /// one is that of a word that no title had at the last build, since only newer titles can then fill it.
    pub fn can_skip_title_list(&self, keys: &[ListKey], vocabulary: &Vocabulary) -> bool {
        let has_short_list = |word: &QueryWord| word.is_untitled && keys.contains(&ListKey::for_term(&word.stem));
        // The vocabulary of a table with pair pages may come from a sample.
        !vocabulary.has_pair_pages()
            && vocabulary.extension.has_lay_phrases
            && self.words.len() >= keys.len()
            && (self.has_pronoun || self.words.iter().any(|word| word.is_narrative))
            && !self.words.iter().any(|word| word.token.has_digit())
            && self.words.iter().any(has_short_list)
    }

    /// Returns the keys of up to `count` different lists, the most useful first. Rarities are coarse, so priorities are
    /// often equal; the word that more titles have is then likelier to be the subject.
    pub fn choose_lists(&self, count: usize) -> Vec<ListKey> {
        let mut remaining: Vec<&ListChoice> = self.choices.iter().collect();
        let mut keys = Vec::new();
        while keys.len() < count
            && let Some(choice) = take_best(&mut remaining, |choice| (choice.priority, choice.title_evidence))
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
        let has_inner_words =
            |text: &str| ListKey::for_inner_word(text, &vocabulary.parameters).is_some_and(is_complete);
        let has_stem = |word: &str, stem: &str| stem.starts_with(&word[..1]) && stem_word(word) == stem;
        let is_covered = |QueryWord { token, stem, ordinal, .. }: &QueryWord| {
            let text = &*token.text;
            is_complete(ListKey::for_term(stem))
                && has_completions(text)
                && (!can_be_inner_word(text) || has_inner_words(text))
                && strip_article(text).is_none_or(has_inner_words)
                // Other notations of a number, and stop words, are in other lists or in none.
                && ordinal.is_none()
                && !token.is_number()
                && !token.has_separators()
                && !STOP_WORDS.iter().any(|stop_word| stop_word.starts_with(text) || has_stem(stop_word, stem))
        };
        self.words.is_empty() || self.words.iter().any(is_covered)
    }
}

/// Returns `text` with its symbols, but without case and spaces.
pub(crate) fn normalize_spelling(text: &str) -> String {
    text.chars().filter(|character| !character.is_whitespace()).flat_map(char::to_lowercase).collect()
}

/// Chooses the lists of `text`, an index word of `token`, in a term of `word_count` content words.
fn choose_word_lists(text: &str, token: &Token, word_count: usize, vocabulary: &Vocabulary) -> WordLists {
    let stem = &*stem_word(text);
    let statistics = vocabulary.find_statistics(text, stem);
    let is_known = statistics.is_some();
    let likelihoods = match (is_known, vocabulary.extension.is_large) {
        (true, _) => &KNOWN_WORD_LIKELIHOODS,
        (false, false) => &UNKNOWN_WORD_LIKELIHOODS,
        (false, true) => &LARGE_TABLE_UNKNOWN_WORD_LIKELIHOODS,
    };
    let mut choices = vec![(ListKey::for_term(stem), 1.0, likelihoods.literal)];
    let mut likeliest = statistics.map(|statistics| (statistics, stem.to_owned()));
    if (token.is_literal() && (token.has_separators() || !token.has_digit()))
        || (!token.is_stop_word && is_stop_word(text))
    {
        return WordLists { choices, likeliest, is_known, may_be_misspelt: false };
    }
    let is_completion = |word: &&Word| word.is_title_word() && !continues_number(text, &word.text[text.len()..]);
    let completions = vocabulary.find_completions(text).iter().filter(is_completion).take(MAX_COMPLETION_COUNT);
    let mut readings = Vec::from_iter(completions.map(|word| (word, PREFIX_QUALITY)));
    let prefix_likelihood = if readings.is_empty() { likelihoods.prefix } else { likelihoods.completed_prefix };
    let doubt_factor = if word_count >= MIN_PHRASE_WORD_COUNT { DOUBTFUL_READING_FACTOR } else { 1.0 };
    let mut may_be_misspelt = false;
    if statistics.is_none_or(|statistics| statistics.title_frequency == TitleFrequency::Never) {
        let corrections = list_corrections(text, vocabulary);
        may_be_misspelt = !is_known && !corrections.is_empty();
        readings.extend(corrections);
        // A missing space is one edit, so it is likelier than a correction of several.
        let has_close_reading = readings.iter().any(|&(_, quality)| quality > get_correction_quality(2));
        let likelihood = if has_close_reading { likelihoods.split } else { likelihoods.closest_split };
        let parts = find_split(text, vocabulary).into_iter().flatten();
        choices.extend(parts.map(|part| (ListKey::for_term(&stem_word(part)), 0.5, doubt_factor * likelihood)));
    }
    if let Some((spelling, likelihood)) = find_respelling(token, vocabulary) {
        if let Some(word) = vocabulary.find_word(&spelling).filter(|_| !is_known) {
            choices[0].2 *= 0.5;
            likeliest = Some((word.statistics, spelling.clone()));
        }
        choices.push((ListKey::for_term(&spelling), 1.0, 0.7 * likelihood));
    }
    let mut likelihood = likelihoods.reading;
    if word_count > 1 && text.len() <= MAX_SHORT_WORD_BYTES {
        likelihood *= SHORT_WORD_COMPLETION_FACTOR;
    }
    let take_reading = |_| take_best(&mut readings, |&(word, quality)| estimate_likelihood(word, quality));
    for (word, quality) in (0..MAX_READING_COUNT).map_while(take_reading) {
        let stem = stem_word(&word.text);
        let key = ListKey::for_term(&stem);
        if choices.iter().all(|(other, ..)| *other != key) {
            let factor = if word.is_title_word() && quality > get_correction_quality(2) { 1.0 } else { doubt_factor };
            choices.push((key, if is_known { quality * KNOWN_WORD_FACTOR } else { quality }, factor * likelihood));
            likelihood *= 0.8;
            likeliest.get_or_insert((word.statistics, stem.into_owned()));
        }
    }
    let initial_key = ListKey::for_initial(text);
    let prefix_key = ListKey::for_prefix(text, &vocabulary.parameters).unwrap_or_else(|| initial_key.clone());
    // The initial lists of a large table are far from complete.
    let factor = if prefix_key == initial_key && vocabulary.has_pair_pages() { 0.4 } else { 1.0 };
    choices.extend([(prefix_key, 0.0, factor * prefix_likelihood), (initial_key, 0.0, 0.01)]);
    choices.extend(list_inner_word_choices(text, is_known, vocabulary));
    WordLists { choices, likeliest, is_known, may_be_misspelt }
}

fn create_title_list_key(words: &[String], vocabulary: &Vocabulary) -> ListKey {
    let stems: Vec<_> = select_content_words(words).into_iter().map(stem_word).collect();
    ListKey::for_title(&Vec::from_iter(stems.iter().map(AsRef::as_ref)), &vocabulary.parameters)
}

/// Returns the other notation of a number, and the likelihood that titles use it.
fn find_respelling(token: &Token, vocabulary: &Vocabulary) -> Option<(String, f32)> {
    let spelling = token.respell_ordinal()?;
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
        let is_unlikely = text.is_ascii() && (is_known || text.starts_with(is_digit));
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

//! Scoring of the fetched records against the query.

use crate::connectors::follow_same_word;
use crate::coverage::Coverage;
use crate::designations::count_designations;
use crate::exactness::{Exactness, grade_exactness};
use crate::inner_words::{has_inner_word, strip_article};
use crate::labels::compare_letter;
use crate::list::{ABBREVIATION_STRENGTH, Entry, KEYWORD_STRENGTH, LAY_STRENGTHS};
use crate::matching::{
    Grade, STEM_QUALITY, adds_name_hyphen, are_equal, compare_tokens, grade_signs, have_same_digits,
};
use crate::notation::continues_number;
use crate::query::{
    ListChoice, MAX_COMPARED_TOKEN_COUNT, MAX_WORD_COUNT, PREFIX_QUALITY, Query, QueryWord, normalize_spelling,
};
use crate::score::{Overlap, compute_score, compute_word_weight, get_text_quality};
use crate::text::{find_expansion, stem_word};
use crate::token::{Token, select_content_tokens, split_tokens};
use crate::vocabulary::Vocabulary;

/// Added to the score of a title that has the words of the term, and again if it has the same symbols. It
/// exceeds every other score.
pub(crate) const EXACT_TITLE_BONUS: f32 = 4.0;

/// However long, a title with all of several words precedes the titles that match some of them weakly.
const FULL_MATCH_SCORE: f32 = 0.35;

/// Multiplies the score of a title that has the term's content words in a row, if there are at least this many.
const RUN_FACTOR: f32 = 1.2;
const MIN_RUN_WORD_COUNT: usize = 3;

/// The quality of a match with the initials of title words, if the record's text does not use that abbreviation.
const INITIALS_QUALITY: f32 = 0.5;

/// A record in one or more of the fetched lists.
pub(crate) struct Candidate<'a> {
    pub entry: Entry<'a>,
    /// The keywords of its other postings, where they differ from those of `entry`.
    pub other_keywords: Vec<&'a str>,
    /// The lists that have the record for a term outside its title, each with the posting's `text_strength`.
    pub text_matches: Vec<(&'a ListChoice, u8)>,
}

pub(crate) struct Rating {
    pub score: f32,
    /// For the term as typed. A synonym never raises it.
    pub exactness: Exactness,
    /// The sets of the typed letters that the title has after the typed word, and in whose place it has another letter.
    letters: (u64, u64),
    /// The first content word of the title, and the set of the query's words that the title matches.
    pub match_pattern: (String, u16),
    /// Hits so far with the same `match_pattern`.
    pub repeat_count: u8,
    /// The unlisted records that must precede this one.
    pub predecessor_count: usize,
    /// Whether each word of the query starts a word or an inner word of the title, or has its stem.
    pub has_all_words_in_title: bool,
    /// Whether the record has each word, number and sign of the query, without a spelling correction.
    pub has_all_words: bool,
    /// Whether the record has a word of the query, and lacks at most its numbers and their units.
    pub has_all_names: bool,
    /// Whether the record's lay phrases have a word of the query.
    pub has_lay_word: bool,
    /// For the term, and for the term with its synonyms replaced.
    coverages: [Coverage; 2],
    /// The index of the query that gave the score.
    query_index: usize,
    /// Whether the title has the result of [`Query::find_stop_word`].
    pub has_stop_word: bool,
    /// The share of the query's weight that the record matches.
    pub query_share: f32,
}

impl Rating {
    /// Returns whether this record has the typed letter where `other` has another, or else [`Coverage::precedes`].
    pub fn precedes(&self, other: &Self) -> bool {
        match (self.letters, other.letters) {
            ((same_letters, 0), (_, other_letters)) if same_letters & other_letters != 0 => true,
            ((_, 1..), (_, 0)) => false,
            _ => self.coverages[other.query_index].precedes(&other.coverages[other.query_index]),
        }
    }

    /// Returns whether the record has a correction, another sign or another number in place of a word of the term.
    pub fn has_substitute(&self) -> bool {
        !self.has_all_words && self.coverages[self.query_index].substituted_words != 0
    }

    /// A record that has its words as beginnings or in its text follows only the first of those that precede it.
    pub fn follows_all_predecessors(&self) -> bool {
        let coverage = &self.coverages[self.query_index];
        coverage.substituted_words != 0 || coverage.has_joined_word || coverage.resembled_words == 0
    }

    /// Takes the better score of this rating and of the same record's for the term with its synonyms replaced.
    pub fn add_synonym_rating(&mut self, other: Self) {
        let bonus = if other.score >= EXACT_TITLE_BONUS { EXACT_TITLE_BONUS } else { 0.0 };
        let score = other.score % EXACT_TITLE_BONUS * STEM_QUALITY + bonus;
        self.has_all_words |= other.has_all_words;
        self.coverages[1] = other.coverages[0];
        if score > self.score {
            (self.score, self.match_pattern, self.query_share) = (score, other.match_pattern, other.query_share);
            self.query_index = 1;
        }
    }
}

/// The best matches found so far for one word of the query.
#[derive(Clone, Default)]
struct WordMatch {
    title_quality: f32,
    text_quality: f32,
    /// Whether the record's lay phrases have the word.
    is_lay_word: bool,
    /// That of the title and the keywords.
    grade: Grade,
    /// That of the lists that have the record for a word outside its entry.
    list_grade: Grade,
    /// Whether the title or a keyword has the word with another sign, or another number that starts like it.
    is_contradicted: bool,
    /// Whether the text uses the word for words of the title.
    is_abbreviation: bool,
    /// Whether the title has the word joined or split.
    is_joined: bool,
    /// Whether [`adds_name_hyphen`] holds for a token of the title.
    is_hyphenated: bool,
    /// Whether the title has the number as typed, after the same word.
    is_adjacent: bool,
}

impl WordMatch {
    fn get_best_grade(&self) -> Grade {
        self.grade.max(self.list_grade)
    }

    fn is_respelled_or_misplaced(&self) -> bool {
        matches!(self.grade, Grade::Respelled | Grade::Misplaced)
    }

    fn add_grade(&mut self, grade: Grade) {
        self.is_contradicted |= grade == Grade::Contradicted;
        self.grade = self.grade.max(grade);
    }
}

struct Matcher<'a> {
    query: &'a Query,
    title_tokens: &'a [&'a Token],
    title_words: &'a [&'a str],
    title_stems: Vec<String>,
    query_matches: Vec<WordMatch>,
    /// The quality of the best match of each of `title_words`.
    title_qualities: Vec<f32>,
}

pub(crate) fn rate_candidate(candidate: &Candidate, query: &Query, vocabulary: &Vocabulary) -> Rating {
    let all_title_tokens = split_tokens(candidate.entry.title);
    let title_tokens = select_content_tokens(&all_title_tokens);
    let title_words = Vec::from_iter(title_tokens.iter().map(|token| &*token.text));
    let mut matcher = Matcher {
        query,
        title_tokens: &title_tokens,
        title_words: &title_words,
        title_stems: title_words.iter().map(|word| stem_word(word).into_owned()).collect(),
        query_matches: vec![WordMatch::default(); query.words.len()],
        title_qualities: vec![0.0; title_words.len()],
    };
    matcher.match_title_words();
    matcher.match_compounds();
    matcher.match_stop_words(&all_title_tokens);
    matcher.match_keywords(candidate.entry.keywords);
    candidate.other_keywords.iter().for_each(|keywords| matcher.match_keywords(keywords));
    matcher.match_number_runs();
    matcher.match_lists(candidate);

    let is_in_title = |word: &QueryWord| {
        let text = strip_article(&word.token.text).unwrap_or(&word.token.text);
        let has_word = |other: &Token| {
            other.text.starts_with(text)
                || has_inner_word(&other.text, text)
                || other.unelided_text.as_ref().is_some_and(|unelided| unelided.starts_with(text))
        };
        matcher.title_stems.contains(&word.stem) || all_title_tokens.iter().any(has_word)
    };
    let has_all_words_in_title = query.words.iter().all(is_in_title);
    let overlap = matcher.measure_overlap(vocabulary);
    let query_share = overlap.matched_query_weight / overlap.query_weight;
    let mut score = compute_score(&overlap, candidate.entry.rank);
    // Stop words and word order decide between otherwise equal titles: "vitamin a", "what causes".
    let is_title_pair = |pair: &&[Token]| all_title_tokens.windows(2).any(|other| are_equal(pair, other));
    let typed_pairs = query.all_tokens.windows(2).take(2 * MAX_WORD_COUNT);
    score *= 1.0 + 0.05 * typed_pairs.filter(is_title_pair).count().min(3) as f32;
    let typed_words = Vec::from_iter(query.words.iter().map(|word| &*word.token.text));
    if typed_words.len() >= MIN_RUN_WORD_COUNT && title_words.windows(typed_words.len()).any(|run| run == typed_words) {
        score *= RUN_FACTOR;
    }
    if query.words.len() > 1 && matcher.query_matches.iter().all(|word| word.title_quality >= STEM_QUALITY) {
        score = score.max(FULL_MATCH_SCORE + 0.1 * score);
    }
    let is_exact = are_equal(&query.all_tokens, &all_title_tokens);
    let has_same_spelling = is_exact && normalize_spelling(candidate.entry.title) == query.spelling;
    if is_exact {
        score += EXACT_TITLE_BONUS * if has_same_spelling { 2.0 } else { 1.0 };
    }
    let is_opposite = query.words.iter().any(|word| is_negated_differently(&word.token, &title_tokens));
    let has_word = |word_match: &WordMatch| word_match.get_best_grade() > Grade::Respelled;
    let has_all_words =
        is_exact || (!is_opposite && !query.has_later_words && matcher.query_matches.iter().all(has_word));
    let mut coverage = matcher.measure_coverage();
    coverage.add_polarity(is_opposite);
    coverage.designation_count = count_designations(&query.all_tokens, &all_title_tokens);
    let is_unit = |text: &str| query.words.iter().any(|word| word.token.unit == text);
    let name_words = matcher.collect_words(|word, _| !word.token.is_number() && !is_unit(&word.token.text));
    let has_all_names = name_words != 0 && name_words & !coverage.whole_words == 0;
    let matched_words = matcher.collect_words(|_, word_match| word_match.title_quality > 0.0);
    let match_pattern = (matcher.title_stems.into_iter().next().unwrap_or_default(), matched_words);
    let has_stop_word =
        query.find_stop_word().is_some_and(|word| all_title_tokens.iter().any(|token| token.text == word));
    let keywords = [candidate.entry.keywords].into_iter().chain(candidate.other_keywords.iter().copied());
    let may_be_exact = is_exact || matcher.query_matches.iter().all(|word_match| word_match.grade >= Grade::Respelled);
    let exactness = if may_be_exact {
        grade_exactness(&query.all_tokens, &all_title_tokens, keywords)
    } else {
        Exactness::default()
    };
    let collect_letters = |is_same: bool| {
        let indexes = 0..query.all_tokens.len().min(MAX_COMPARED_TOKEN_COUNT);
        let indexes =
            indexes.filter(|&index| compare_letter(&query.all_tokens, index, &all_title_tokens) == Some(is_same));
        indexes.fold(0, |set, index| set | 1 << index)
    };
    Rating {
        score,
        exactness,
        letters: (collect_letters(true), collect_letters(false)),
        match_pattern,
        repeat_count: 0,
        predecessor_count: 0,
        has_all_words_in_title,
        has_all_words,
        has_all_names,
        has_lay_word: overlap.lay_weight > 0.0,
        coverages: [coverage, Coverage::default()],
        query_index: 0,
        has_stop_word,
        query_share,
    }
}

/// Returns whether `title` has the typed word, but only negated if that is not, or the reverse.
fn is_negated_differently(token: &Token, title: &[&Token]) -> bool {
    let mut occurrences = title.iter().filter(|other| other.text == token.text).peekable();
    occurrences.peek().is_some() && occurrences.all(|other| other.is_negated != token.is_negated)
}

/// Returns each run of consecutive numbers with the index of its first one.
fn list_number_runs<'a, 'b>(tokens: &'a [&'b Token]) -> Vec<(usize, &'a [&'b Token])> {
    let (mut runs, mut start) = (Vec::new(), 0);
    for run in tokens.chunk_by(|left, right| left.is_number() && right.is_number()) {
        runs.extend(run[0].is_number().then_some((start, run)));
        start += run.len();
    }
    runs
}

impl Matcher<'_> {
    fn record_match(&mut self, query_index: usize, title_index: usize, quality: f32, grade: Grade) {
        let word_match = &mut self.query_matches[query_index];
        word_match.title_quality = word_match.title_quality.max(quality);
        word_match.add_grade(grade);
        self.title_qualities[title_index] = self.title_qualities[title_index].max(quality);
    }

    fn match_title_words(&mut self) {
        for (query_index, word) in self.query.words.iter().enumerate() {
            for title_index in 0..self.title_words.len() {
                let other = self.title_tokens[title_index];
                let (quality, grade) = compare_tokens(word, other, &self.title_stems[title_index]);
                self.record_match(query_index, title_index, quality, grade);
                let word_match = &mut self.query_matches[query_index];
                word_match.is_hyphenated |= grade == Grade::Respelled && adds_name_hyphen(&word.token, other);
                word_match.is_adjacent |= grade == Grade::Whole && follow_same_word(&word.token, other);
            }
            for title_index in find_expansion(&word.token.text, self.title_words, 0).into_iter().flatten() {
                self.record_match(query_index, title_index, INITIALS_QUALITY, Grade::Approximate);
            }
        }
    }

    /// Matches two adjacent words on either side with one word on the other. Two numbers are never one.
    fn match_compounds(&mut self) {
        let is_compound = |first: &Token, second: &Token, stem: &str| {
            stem.len() > first.text.len()
                && stem.starts_with(&first.text)
                && !continues_number(&first.text, &second.text)
                && stem_word(&[&*first.text, &second.text].concat()) == stem
        };
        // A compound has the sign of its second word.
        let grade_compound = |token: &Token, other: &Token| {
            let signs = token.trailing_sign.chars().next().zip(other.trailing_sign.chars().next());
            if signs.is_some_and(|(sign, other_sign)| sign != other_sign) {
                Grade::Contradicted
            } else {
                Grade::Partial
            }
        };
        let (query_words, title_tokens) = (&self.query.words, self.title_tokens);
        for (query_index, word) in query_words.iter().enumerate() {
            for (title_index, &other) in title_tokens.iter().enumerate() {
                if let Some(next) =
                    title_tokens.get(title_index + 1).filter(|next| is_compound(other, next, &word.stem))
                {
                    let grade = grade_compound(&word.token, next);
                    self.record_match(query_index, title_index, 1.0, grade);
                    self.record_match(query_index, title_index + 1, 1.0, grade);
                    self.query_matches[query_index].is_joined = true;
                }
                if let Some(next) = query_words.get(query_index + 1)
                    && is_compound(&word.token, &next.token, &self.title_stems[title_index])
                {
                    let grade = grade_compound(&next.token, other);
                    self.record_match(query_index, title_index, 1.0, grade);
                    self.record_match(query_index + 1, title_index, 1.0, grade);
                    self.query_matches[query_index].is_joined = true;
                }
            }
        }
    }

    /// Matches consecutive numbers that have the same digits in the same order: "0. 5" and `0.5`, "0, 3" and `0-3`.
    fn match_number_runs(&mut self) {
        let typed_tokens = Vec::from_iter(self.query.words.iter().map(|word| &word.token));
        for (start, run) in list_number_runs(&typed_tokens) {
            for (other_start, other_run) in list_number_runs(self.title_tokens) {
                let end_grade = || grade_signs(run[run.len() - 1], other_run[other_run.len() - 1]);
                if run.len() + other_run.len() == 2
                    || !have_same_digits(run, other_run)
                    || end_grade() == Grade::Contradicted
                    || run[0].leading_sign.zip(other_run[0].leading_sign).is_some_and(|(left, right)| left != right)
                {
                    continue;
                }
                for offset in 0..run.len().max(other_run.len()) {
                    let (index, other_index) = (offset.min(run.len() - 1), offset.min(other_run.len() - 1));
                    self.record_match(start + index, other_start + other_index, PREFIX_QUALITY, Grade::Respelled);
                }
            }
            // A title with only some of the numbers has another number: "5" for "0. 5".
            let word_matches = &mut self.query_matches[start..start + run.len()];
            if word_matches.iter().any(|word_match| word_match.title_quality > 0.0) {
                for word_match in word_matches.iter_mut().filter(|word_match| word_match.title_quality == 0.0) {
                    word_match.is_contradicted = true;
                }
            }
        }
    }

    /// A word can also be, or start, a stop word of the title. "A-" is not the article in "Vitamin D: a guide".
    fn match_stop_words(&mut self, all_title_tokens: &[Token]) {
        for other in all_title_tokens.iter().filter(|token| token.is_stop_word) {
            for (word, word_match) in self.query.words.iter().zip(&mut self.query_matches) {
                if !word.is_acronym || other.text.len() > 1 || other.is_uppercase || other.named_sign.is_some() {
                    let (quality, grade) = compare_tokens(word, other, &other.text);
                    word_match.add_grade(grade.min(Grade::Partial));
                    if word.is_acronym || grade == Grade::Respelled {
                        word_match.title_quality = word_match.title_quality.max(quality);
                    }
                }
            }
        }
    }

    fn match_keywords(&mut self, keywords: &str) {
        for keyword in split_tokens(keywords) {
            let stem = stem_word(&keyword.text);
            for (word, word_match) in self.query.words.iter().zip(&mut self.query_matches) {
                let (quality, grade) = compare_tokens(word, &keyword, &stem);
                if quality > 0.0 && (!keyword.is_stop_word || word.is_acronym || word.token.is_stop_word) {
                    word_match.text_quality = word_match.text_quality.max(quality);
                    word_match.add_grade(if keyword.is_negated && !word.token.is_negated {
                        Grade::Contradicted
                    } else {
                        grade
                    });
                }
            }
        }
    }

    /// Matches the terms that the lists attribute to the record's text or keywords. A list knows no sign, and takes
    /// the decimals of a number for a number.
    fn match_lists(&mut self, candidate: &Candidate) {
        for &(choice, text_strength) in &candidate.text_matches {
            let quality = choice.quality * get_text_quality(text_strength);
            for query_index in choice.word_indexes.clone() {
                let (token, word_match) = (&self.query.words[query_index].token, &mut self.query_matches[query_index]);
                if word_match.is_contradicted || word_match.is_respelled_or_misplaced() {
                    continue;
                }
                word_match.text_quality = word_match.text_quality.max(quality);
                word_match.is_lay_word |= choice.quality == 1.0 && LAY_STRENGTHS.contains(&text_strength);
                word_match.list_grade = word_match.list_grade.max(match choice.word_indexes.len() {
                    _ if choice.quality < 1.0 || token.is_number() || token.get_sign().is_some() => Grade::Approximate,
                    1 if text_strength == KEYWORD_STRENGTH => Grade::Whole,
                    _ => Grade::Partial,
                });
                if text_strength == ABBREVIATION_STRENGTH {
                    word_match.is_abbreviation = choice.quality == 1.0;
                    let expansion = find_expansion(&self.query.words[query_index].stem, self.title_words, 2);
                    for title_index in expansion.into_iter().flatten() {
                        self.record_match(query_index, title_index, choice.quality, Grade::Approximate);
                    }
                }
            }
        }
    }

    fn collect_words(&self, is_member: impl Fn(&QueryWord, &WordMatch) -> bool) -> u16 {
        let word_matches = self.query.words.iter().zip(&self.query_matches);
        word_matches.fold(0, |set, (word, word_match)| set << 1 | u16::from(is_member(word, word_match)))
    }

    fn measure_coverage(&self) -> Coverage {
        let similar_words = self.collect_words(|word, word_match| {
            (word_match.title_quality > 0.0 && !word_match.is_abbreviation)
                || word_match.is_contradicted
                || word.token.is_number()
        });
        let text_words = self.collect_words(|_, word_match| word_match.text_quality > 0.0);
        let whole_words = self.collect_words(|_, word_match| word_match.get_best_grade() == Grade::Whole);
        let literal_words = self.collect_words(|_, word_match| word_match.get_best_grade() > Grade::Approximate);
        Coverage {
            designation_count: 0,
            has_joined_word: self
                .collect_words(|_, word_match| word_match.is_joined || word_match.is_respelled_or_misplaced())
                & !whole_words
                != 0,
            whole_words,
            entry_words: whole_words | self.collect_words(|_, word_match| word_match.grade > Grade::Approximate),
            resembled_words: similar_words & !whole_words,
            literal_words,
            misplaced_words: self.collect_words(|_, word_match| word_match.grade == Grade::Misplaced),
            hyphenated_words: self.collect_words(|_, word_match| word_match.is_hyphenated) & !whole_words,
            adjacent_words: self.collect_words(|_, word_match| word_match.is_adjacent),
            substituted_words: (similar_words | text_words) & !literal_words,
        }
    }

    fn measure_overlap(&self, vocabulary: &Vocabulary) -> Overlap {
        let mut overlap = Overlap::default();
        for (word, word_match) in self.query.words.iter().zip(&self.query_matches) {
            overlap.query_weight += word.weight;
            overlap.matched_query_weight += word.weight * word_match.title_quality.max(word_match.text_quality);
            let text_weight = word.weight * (word_match.text_quality - word_match.title_quality).max(0.0);
            overlap.text_weight += text_weight;
            overlap.lay_weight += if word_match.is_lay_word { text_weight } else { 0.0 };
        }
        for (index, (word, stem)) in self.title_words.iter().zip(&self.title_stems).enumerate() {
            let weight = compute_word_weight(vocabulary.find_statistics(word, stem), vocabulary);
            overlap.title_weight += weight;
            if !self.title_stems[..index].contains(stem) {
                overlap.matched_title_weight += weight * self.title_qualities[index];
            }
        }
        overlap
    }
}

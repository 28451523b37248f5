//! Scoring of the fetched records against the query.

use std::slice::from_ref;

use crate::coverage::Coverage;
use crate::digit_groups::list_grouped_numbers;
use crate::inner_words::{has_inner_word, strip_article};
use crate::list::{ABBREVIATION_STRENGTH, Entry, KEYWORD_STRENGTH};
use crate::matching::{
    Grade, MAX_COMPARED_TOKEN_COUNT, STEM_QUALITY, are_equivalent, changes_meaning, compare_tokens, grade_signs,
};
use crate::number::{continues_number, is_digit, split_quantity};
use crate::query::{ListChoice, MAX_WORD_COUNT, PREFIX_QUALITY, Query, QueryWord, normalize_spelling};
use crate::score::{Overlap, compute_score, compute_word_weight, get_text_quality};
use crate::text::{find_expansion, is_stop_word, stem_word};
use crate::token::{Token, is_same_word, parse_sign_word, select_content_tokens, split_tokens};
use crate::vocabulary::Vocabulary;

/// Added to the score of a title that has the words of the term, and again if it has the same symbols. It
/// exceeds every other score.
pub(crate) const EXACT_TITLE_BONUS: f32 = 4.0;

/// However long, a title with all of several words precedes the titles that match some of them weakly.
const FULL_MATCH_SCORE: f32 = 0.35;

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
    /// The first content word of the title, and the set of the query's words that the title matches.
    pub match_pattern: (String, u16),
    /// Hits so far with the same `match_pattern`.
    pub repeat_count: u8,
    /// The unlisted records that must precede this one.
    pub predecessor_count: usize,
    /// Whether each word of the query starts a word or an inner word of the title, or has its stem or number.
    pub has_all_words_in_title: bool,
    /// Whether the record has each word, number and sign of the query, without a spelling correction.
    pub has_all_words: bool,
    /// Whether the record has a word of the query, and lacks at most its numbers and their units.
    pub has_all_names: bool,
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
    /// See [`Coverage::precedes`].
    pub fn precedes(&self, other: &Self) -> bool {
        self.coverages[other.query_index].precedes(&other.coverages[other.query_index])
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
    /// Whether the title has the number only if a dot and another separator mean the same, or a space is stray.
    is_ambiguous: bool,
}

impl WordMatch {
    fn get_best_grade(&self) -> Grade {
        self.grade.max(self.list_grade)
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
    matcher.match_sign_words();
    matcher.match_stop_words(&all_title_tokens);
    matcher.match_keywords(candidate.entry.keywords);
    candidate.other_keywords.iter().for_each(|keywords| matcher.match_keywords(keywords));
    matcher.match_spaced_numbers();
    matcher.match_grouped_numbers();
    matcher.match_lists(candidate);

    let is_in_title = |word: &QueryWord| {
        let text = strip_article(&word.token.text).unwrap_or(&word.token.text);
        let has_word = |other: &Token| {
            other.text.starts_with(text) || has_inner_word(&other.text, text) || word.token.has_same_number(other)
        };
        matcher.title_stems.contains(&word.stem) || all_title_tokens.iter().any(has_word)
    };
    let has_all_words_in_title = query.words.iter().all(is_in_title);
    let overlap = matcher.measure_overlap(vocabulary);
    let query_share = overlap.matched_query_weight / overlap.query_weight;
    let mut score = compute_score(&overlap, candidate.entry.rank);
    // Stop words and word order decide between otherwise equal titles: "vitamin a", "what causes".
    let is_title_pair = |pair: &&[Token]| all_title_tokens.windows(2).any(|other| are_equivalent(pair, other));
    let typed_pairs = query.all_tokens.windows(2).take(2 * MAX_WORD_COUNT);
    score *= 1.0 + 0.05 * typed_pairs.filter(is_title_pair).count().min(3) as f32;
    // So does a dash that may be a sign: "HIV - partner".
    if query.words.iter().any(|word| title_tokens.iter().any(|other| word.token.has_adjacent_sign_of(other))) {
        score *= 1.01;
    }
    if query.words.len() > 1 && matcher.query_matches.iter().all(|word| word.title_quality >= STEM_QUALITY) {
        score = score.max(FULL_MATCH_SCORE + 0.1 * score);
    }
    let is_exact = are_equivalent(&query.all_tokens, &all_title_tokens);
    let has_same_spelling = is_exact && normalize_spelling(candidate.entry.title) == query.spelling;
    if is_exact {
        score += EXACT_TITLE_BONUS * if has_same_spelling { 2.0 } else { 1.0 };
    }
    let has_later_word =
        |token: &Token| all_title_tokens.iter().any(|other| are_equivalent(from_ref(token), from_ref(other)));
    let has_later_words = || query.later_tokens.iter().all(has_later_word);
    let is_opposite = changes_meaning(&query.all_tokens, &all_title_tokens);
    let has_word = |word_match: &WordMatch| word_match.get_best_grade() > Grade::Ambiguous && !word_match.is_ambiguous;
    let has_all_words = is_exact || (!is_opposite && matcher.query_matches.iter().all(has_word) && has_later_words());
    let mut coverage = matcher.measure_coverage();
    coverage.add_polarity(is_opposite);
    let is_unit = |text: &str| query.words.iter().any(|word| word.token.unit == Some(text));
    let name_words = matcher.collect_words(|word, _| !word.token.is_numeric() && !is_unit(&word.token.text));
    let has_all_names = name_words != 0 && name_words & !coverage.whole_words == 0;
    let matched_words = matcher.collect_words(|_, word_match| word_match.title_quality > 0.0);
    let match_pattern = (matcher.title_stems.into_iter().next().unwrap_or_default(), matched_words);
    let has_stop_word =
        query.find_stop_word().is_some_and(|word| all_title_tokens.iter().any(|token| token.text == word));
    Rating {
        score,
        match_pattern,
        repeat_count: 0,
        predecessor_count: 0,
        has_all_words_in_title,
        has_all_words,
        has_all_names,
        coverages: [coverage, Coverage::default()],
        query_index: 0,
        has_stop_word,
        query_share,
    }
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
                let (quality, grade) =
                    compare_tokens(word, self.title_tokens[title_index], &self.title_stems[title_index]);
                self.record_match(query_index, title_index, quality, grade);
            }
            for title_index in find_expansion(&word.token.text, self.title_words, 0).into_iter().flatten() {
                self.record_match(query_index, title_index, INITIALS_QUALITY, Grade::Approximate);
            }
        }
    }

    /// Matches two adjacent words on either side with one word on the other. Two numbers are one only as groups of thousands.
    fn match_compounds(&mut self) {
        let grade_compound = |first: &Token, second: &Token, stem: &str| {
            let (is_digit_group, first, second) = (second.is_digit_group, &*first.text, &*second.text);
            let is_compound = stem.len() > first.len()
                && stem.starts_with(first)
                && (is_digit_group || !continues_number(first, second))
                && is_same_word(&stem_word(&[first, second].concat()), stem);
            // "5 mg" is "5mg", and "B 12" is "B12".
            is_compound.then(|| {
                if first.ends_with(is_digit) || second.starts_with(is_digit) { Grade::Whole } else { Grade::Partial }
            })
        };
        // A compound has the sign of its number, or else that of its second word.
        let select_signed = |first, second| if Token::is_numeric(first) { first } else { second };
        let (query_words, title_tokens) = (&self.query.words, self.title_tokens);
        for (query_index, word) in query_words.iter().enumerate() {
            for (title_index, &other) in title_tokens.iter().enumerate() {
                if let Some(&next) = title_tokens.get(title_index + 1)
                    && let Some(grade) = grade_compound(other, next, &word.stem)
                {
                    let grade = grade.min(grade_signs(&word.token, select_signed(other, next)));
                    self.record_match(query_index, title_index, 1.0, grade);
                    self.record_match(query_index, title_index + 1, 1.0, grade);
                    self.query_matches[query_index].is_joined = true;
                }
                if let Some(next) = query_words.get(query_index + 1)
                    && let Some(grade) = grade_compound(&word.token, &next.token, &self.title_stems[title_index])
                {
                    let grade = grade.min(grade_signs(select_signed(&word.token, &next.token), other));
                    self.record_match(query_index, title_index, 1.0, grade);
                    self.record_match(query_index + 1, title_index, 1.0, grade);
                    self.query_matches[query_index].is_joined = true;
                }
            }
        }
    }

    /// Matches two numbers on either side with the one that they are without their spaces: "0. 5" and "0.5".
    fn match_spaced_numbers(&mut self) {
        let is_spaced_form = |token: &Token, other: &Token| {
            let quantities = token.spaced_number.as_deref().and_then(split_quantity).zip(split_quantity(&other.text));
            quantities.is_some_and(|((number, _), (other_number, _))| number == other_number)
                && !token.contradicts(other)
        };
        for (query_index, word) in self.query.words.iter().enumerate().filter(|(_, word)| word.token.is_numeric()) {
            for (title_index, other) in self.title_tokens.iter().enumerate() {
                let first_indexes = if is_spaced_form(&word.token, other) {
                    (query_index - 1, title_index)
                } else if is_spaced_form(other, &word.token) {
                    (query_index, title_index - 1)
                } else {
                    continue;
                };
                let has_unit = word.token.unit.zip(other.unit).is_some_and(|(unit, other_unit)| {
                    other.text.ends_with(other_unit)
                        && self.query.words.get(query_index + 1).is_some_and(|next| next.token.text == unit)
                });
                let unit_indexes = (query_index + usize::from(has_unit), title_index);
                for (query_index, title_index) in [first_indexes, (query_index, title_index), unit_indexes] {
                    let word_match = &mut self.query_matches[query_index];
                    word_match.is_ambiguous |= word_match.grade < Grade::Partial;
                    self.record_match(query_index, title_index, PREFIX_QUALITY, Grade::Partial);
                }
            }
            // A title with only one of the parts has another number: "5" for "0. 5".
            if word.token.spaced_number.is_some()
                && let [first, second] = &mut self.query_matches[query_index - 1..=query_index]
            {
                first.is_contradicted |= first.title_quality == 0.0 && second.title_quality > 0.0;
                second.is_contradicted |= second.title_quality == 0.0 && first.title_quality > 0.0;
            }
        }
    }

    /// Matches numbers that have the same digits with other separators, and their units: "2 500IU" and "2,500 IU".
    fn match_grouped_numbers(&mut self) {
        let typed_numbers = list_grouped_numbers(&Vec::from_iter(self.query.words.iter().map(|word| &word.token)));
        let title_numbers = list_grouped_numbers(self.title_tokens);
        for typed in &typed_numbers {
            for other in &title_numbers {
                let Some(grade) = typed.grade_match(other) else { continue };
                let quality = if grade == Grade::Whole { 1.0 } else { PREFIX_QUALITY };
                for query_index in typed.token_indexes.clone() {
                    let word_match = &mut self.query_matches[query_index];
                    if word_match.grade < grade {
                        word_match.is_ambiguous = typed.is_ambiguous_with(other);
                    }
                    for title_index in other.token_indexes.clone() {
                        self.record_match(query_index, title_index, quality, grade);
                    }
                }
                if typed.has_same_unit(other) && typed.has_attached_unit() != other.has_attached_unit() {
                    self.record_match(typed.unit_index, other.unit_index, quality, grade);
                }
            }
            // A title with only some of the groups has another number: "500" for "2 500".
            let word_matches = &mut self.query_matches[typed.token_indexes.clone()];
            if word_matches.iter().any(|word_match| word_match.title_quality > 0.0) {
                for word_match in word_matches.iter_mut().filter(|word_match| word_match.title_quality == 0.0) {
                    word_match.is_contradicted = true;
                }
            }
        }
    }

    /// Matches a word that names a sign with the symbol on the other side: "O negative" and "O-".
    fn match_sign_words(&mut self) {
        for (query_index, word) in self.query.words.iter().enumerate() {
            for (title_index, other) in self.title_tokens.iter().enumerate() {
                let sign = word.token.get_sign();
                if sign.is_none() || sign != other.get_sign() || word.token.text != other.text {
                    continue;
                }
                let names_sign = |token: &Token| parse_sign_word(&token.text) == sign;
                if self.query.words.get(query_index + 1).is_some_and(|next| names_sign(&next.token)) {
                    self.record_match(query_index + 1, title_index, 1.0, Grade::Whole);
                }
                if self.title_tokens.get(title_index + 1).is_some_and(|next| names_sign(next)) {
                    self.record_match(query_index, title_index + 1, 1.0, Grade::Whole);
                }
            }
        }
    }

    /// A word can also be, or start, a stop word of the title. A designation is not the article in "Vitamin D: a guide".
    fn match_stop_words(&mut self, all_title_tokens: &[Token]) {
        for other in all_title_tokens.iter().filter(|token| is_stop_word(&token.text)) {
            for (word, word_match) in self.query.words.iter().zip(&mut self.query_matches) {
                let has_same_sign = word.token.get_sign().is_some() && word.token.get_sign() == other.get_sign();
                if !word.token.is_designation || other.text.len() > 1 || other.capital_count > 0 || has_same_sign {
                    let (quality, grade) = compare_tokens(word, other, &other.text);
                    word_match.grade = word_match.grade.max(grade.min(Grade::Partial));
                    word_match.is_contradicted |= grade == Grade::Contradicted && other.named_sign.is_some();
                    if grade == Grade::Ambiguous {
                        word_match.title_quality = word_match.title_quality.max(quality);
                    }
                }
            }
        }
    }

    fn match_keywords(&mut self, keywords: &str) {
        let tokens = Vec::from_iter(keywords.split_terminator(' ').flat_map(split_tokens));
        for (keyword_index, keyword) in tokens.iter().enumerate() {
            let stem = stem_word(&keyword.text);
            for (index, word) in self.query.words.iter().enumerate() {
                let (quality, grade) = compare_tokens(word, keyword, &stem);
                // The match includes the next word if that names the keyword's sign, or is its unit.
                let is_included = |next: &QueryWord| {
                    parse_sign_word(&next.token.text).is_some_and(|sign| Some(sign) == keyword.get_sign())
                        || Some(&*next.token.text) == keyword.unit
                };
                let has_next = grade == Grade::Whole && self.query.words.get(index + 1).is_some_and(is_included);
                let is_compound = tokens.get(keyword_index + 1).is_some_and(|next| {
                    keyword.is_numeric()
                        && !next.is_numeric()
                        && word.token.text.strip_prefix(&keyword.text) == Some(&next.text)
                });
                let (quality, grade) =
                    if is_compound { (1.0, grade_signs(&word.token, keyword)) } else { (quality, grade) };
                let is_negated = tokens[..keyword_index].last().is_some_and(|previous| previous.text == "non")
                    && self.query.words.iter().all(|word| word.token.text != "non");
                let grade = if is_negated && quality > 0.0 { Grade::Contradicted } else { grade };
                for word_match in &mut self.query_matches[index..=index + usize::from(has_next)] {
                    word_match.text_quality = word_match.text_quality.max(quality);
                    word_match.add_grade(grade);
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
                if word_match.is_contradicted {
                    continue;
                }
                word_match.text_quality = word_match.text_quality.max(quality);
                word_match.list_grade = word_match.list_grade.max(match choice.word_indexes.len() {
                    _ if choice.quality < 1.0 || token.requires_sign() || token.is_numeric() => Grade::Approximate,
                    1 if text_strength == KEYWORD_STRENGTH && token.written_sign.is_none() => Grade::Whole,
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
        let mut title_matches = self.title_tokens.iter().zip(&self.title_qualities);
        let has_other_number =
            title_matches.any(|(token, &quality)| (token.is_numeric() || token.number.is_some()) && quality == 0.0);
        let similar_words = self.collect_words(|word, word_match| {
            (word_match.title_quality > 0.0 && !word_match.is_abbreviation)
                || word_match.is_contradicted
                || (has_other_number && word.token.is_numeric())
        });
        let text_words = self.collect_words(|_, word_match| word_match.text_quality > 0.0);
        let whole_words = self.collect_words(|_, word_match| word_match.get_best_grade() == Grade::Whole);
        let literal_words = self.collect_words(|_, word_match| word_match.get_best_grade() > Grade::Approximate);
        let is_designated = |typed: &&Token| {
            self.title_tokens.iter().any(|token| {
                (token.is_designation && token.text == typed.text && typed.text.len() > 1)
                    || (token.is_signed_quantity && token.is_negative() && typed.has_adjacent_sign_of(token))
            })
        };
        Coverage {
            designation_count: self
                .query
                .all_tokens
                .iter()
                .take(MAX_COMPARED_TOKEN_COUNT)
                .filter(is_designated)
                .take(3)
                .count() as u8,
            has_joined_word: self
                .collect_words(|_, word_match| word_match.is_joined || word_match.grade == Grade::Ambiguous)
                & !whole_words
                != 0,
            whole_words,
            entry_words: whole_words | self.collect_words(|_, word_match| word_match.grade > Grade::Approximate),
            resembled_words: similar_words & !whole_words,
            literal_words,
            substituted_words: (similar_words | text_words) & !literal_words,
        }
    }

    fn measure_overlap(&self, vocabulary: &Vocabulary) -> Overlap {
        let mut overlap = Overlap::default();
        for (word, word_match) in self.query.words.iter().zip(&self.query_matches) {
            overlap.query_weight += word.weight;
            overlap.matched_query_weight += word.weight * word_match.title_quality.max(word_match.text_quality);
            overlap.text_weight += word.weight * (word_match.text_quality - word_match.title_quality).max(0.0);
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

//! The choice and order of the hits among the rated records.

use crate::editor_scopes::EditorScopes;
use crate::filter::KeySelection;
use crate::list::Entry;
use crate::query::take_best;
use crate::ranking::{EXACT_TITLE_BONUS, Rating};
use crate::results::{MAX_HIT_COUNT, SearchHit, SearchResults};

/// A record that lacks a word of the term must reach this share of the best score, and [`MIN_SCORE`] unless it
/// lacks only numbers or its lay phrases match.
const MIN_SCORE_RATIO: f32 = 0.4;
const MIN_SCORE: f32 = 0.08;

/// Results are weak if their first hit matches less than this share of the term.
const MIN_STRONG_SHARE: f32 = 0.5;

/// Each hit multiplies the scores of similar titles by this, so that one subject does not fill the first screen.
const REPEAT_FACTOR: f32 = 0.75;
const MAX_REPEAT_COUNT: u8 = 3;

/// On the first screen, each hit also multiplies the scores of titles with the same words of the term by this.
const SAME_WORDS_FACTOR: f32 = 0.7;
const FIRST_SCREEN_HIT_COUNT: usize = 5;

/// Multiplies the score of a record that the reader does not prefer. No score puts another number or sign first.
const UNPREFERRED_FACTOR: f32 = 0.5;

/// A record is not compared with those of a scope that lacks it, so that no credential can remove it.
fn remove_weak_candidates(ratings: &mut Vec<(Entry, Rating)>, scopes: &EditorScopes) {
    let mut best_scores: Vec<(Vec<usize>, f32)> = Vec::new();
    for (entry, rating) in &*ratings {
        // The remainder is the score without the bonus.
        let (scope_ids, score) = (scopes.find_scope_ids(entry.key), rating.score % EXACT_TITLE_BONUS);
        match best_scores.iter_mut().find(|(other_ids, _)| *other_ids == scope_ids) {
            Some((_, best_score)) => *best_score = best_score.max(score),
            None => best_scores.push((scope_ids, score)),
        }
    }
    let is_strong = |(entry, rating): &(Entry, Rating)| {
        let scope_ids = scopes.find_scope_ids(entry.key);
        let comparable = best_scores.iter().filter(|(other_ids, _)| other_ids.iter().all(|id| scope_ids.contains(id)));
        let score_floor = if rating.has_all_names || rating.has_lay_word { 0.0 } else { MIN_SCORE };
        let min_score = comparable.map(|(_, best_score)| MIN_SCORE_RATIO * best_score).fold(score_floor, f32::max);
        rating.exactness.is_exact || rating.has_all_words || rating.has_all_words_in_title || rating.score >= min_score
    };
    let strong_ratings = Vec::from_iter(ratings.iter().filter(|item| is_strong(item)).map(|(_, rating)| rating));
    // A similar drug or dose is not listed without the typed one.
    let is_kept = |item: &(Entry, Rating)| is_strong(item) || strong_ratings.iter().any(|other| item.1.precedes(other));
    let mut kept_flags = Vec::from_iter(ratings.iter().map(is_kept)).into_iter();
    ratings.retain(|_| kept_flags.next() == Some(true));
}

/// Returns the pieces of `keywords` before the first omitted one, since a later piece could have another meaning without it.
fn format_distinction(keywords: &str) -> String {
    let mut distinction = String::new();
    for piece in keywords.split('\n') {
        if !distinction.is_empty() {
            distinction.push_str(if piece.is_empty() { "…" } else { " " });
        }
        if piece.is_empty() {
            break;
        }
        distinction.push_str(piece);
    }
    distinction
}

/// Orders the candidates after `pins`, which are keys and titles, and drops the weak ones. The result is exhaustive with respect to `ratings`.
pub(crate) fn select_hits(
    mut ratings: Vec<(Entry, Rating)>,
    pins: &[(&str, &str)],
    scopes: &EditorScopes,
    preferred_keys: &KeySelection,
) -> SearchResults {
    remove_weak_candidates(&mut ratings, scopes);
    for (_, rating) in ratings.iter_mut().filter(|(entry, _)| !preferred_keys.contains_key(entry.key)) {
        rating.score -= (1.0 - UNPREFERRED_FACTOR) * (rating.score % EXACT_TITLE_BONUS);
    }
    let mut hits: Vec<SearchHit> = Vec::new();
    for &(key, title) in pins.iter().take(MAX_HIT_COUNT) {
        ratings.retain(|(entry, _)| entry.key != key.as_bytes());
        hits.push(SearchHit { key: key.into(), title: title.to_owned(), distinction: String::new() });
    }
    for index in 0..ratings.len() {
        ratings[index].1.predecessor_count =
            ratings.iter().filter(|(_, other)| other.precedes(&ratings[index].1)).count();
    }
    // A record that has the words only in its text may be on another subject, so only the best one precedes substitutes.
    let mut awaits_complete_hit = ratings.iter().any(|(_, rating)| rating.has_all_words);
    let mut ordered = Vec::new();
    for position in hits.len().. {
        // After the first screens, titles with all the words precede the others.
        let bonus = if position < 3 * FIRST_SCREEN_HIT_COUNT { 0.0 } else { EXACT_TITLE_BONUS };
        let get_score = |(_, rating): &(_, Rating)| {
            let bonus_count = if rating.has_all_words_in_title { 1 + u8::from(rating.has_stop_word) } else { 0 };
            (
                rating.exactness.order,
                rating.predecessor_count == 0 && !(awaits_complete_hit && rating.has_substitute()),
                rating.score + bonus * f32::from(bonus_count),
            )
        };
        let Some((entry, rating)) = take_best(&mut ratings, get_score) else { break };
        awaits_complete_hit &= !rating.has_all_words;
        for (_, other) in ratings.iter_mut().filter(|(_, other)| rating.precedes(other)) {
            other.predecessor_count = if other.follows_all_predecessors() { other.predecessor_count - 1 } else { 0 };
        }
        let is_affected = |other: &Rating| position < MAX_HIT_COUNT && other.score < EXACT_TITLE_BONUS;
        for (_, other) in ratings.iter_mut().filter(|(_, other)| is_affected(other)) {
            if other.match_pattern.1 == rating.match_pattern.1 && position + 1 < FIRST_SCREEN_HIT_COUNT {
                other.score *= SAME_WORDS_FACTOR;
            }
            if other.match_pattern == rating.match_pattern && other.repeat_count < MAX_REPEAT_COUNT {
                other.repeat_count += 1;
                other.score *= REPEAT_FACTOR;
            }
        }
        ordered.push((entry, rating));
    }
    scopes.limit_hit_shares(&mut ordered, |&(entry, _)| entry);
    let (listed, omitted) = ordered.split_at(ordered.len().min(MAX_HIT_COUNT - hits.len()));
    hits.extend(listed.iter().map(|(entry, _)| {
        let has_equal_title = listed.iter().filter(|(other, _)| other.title == entry.title).count() > 1;
        let distinction = if has_equal_title { format_distinction(entry.keywords) } else { String::new() };
        SearchHit { key: entry.key.to_vec(), title: entry.title.to_owned(), distinction }
    }));
    let has_complete_hit = listed.iter().any(|(_, rating)| rating.has_all_words);
    let first_share = listed.first().map(|(_, rating)| rating.query_share);
    let is_approximate = pins.is_empty() && listed.first().is_some_and(|(_, rating)| !rating.exactness.is_exact);
    // Together, the two flags say that the table has no exact match.
    let is_exhaustive = omitted.iter().all(|(_, rating)| !rating.has_all_words_in_title)
        && !(is_approximate && ordered.iter().any(|(_, rating)| rating.exactness.is_exact));
    let is_weak = is_approximate && !has_complete_hit && first_share < Some(MIN_STRONG_SHARE);
    SearchResults { hits, is_exhaustive, is_approximate, is_weak }
}

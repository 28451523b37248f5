//! The scoring formula. The reader ranks with it, and the writer chooses with it which postings a full list keeps.

use crate::list::{KEYWORD_STRENGTH, LAY_STRENGTHS};
use crate::vocabulary::{Vocabulary, WordStatistics};

/// The largest result of [`compute_score`].
#[cfg(not(target_family = "wasm"))]
pub(crate) const MAX_SCORE: f32 = 1.5;

/// Lay phrases describe the whole record, so a match with them counts as this share of its title, whatever its length.
const LAY_TITLE_SHARE: f32 = 0.8;

/// Returns the weight of a word. The constant keeps common words from being ignored.
pub(crate) fn compute_word_weight(statistics: Option<WordStatistics>, vocabulary: &Vocabulary) -> f32 {
    let unknown_rarity = 0.8 * f32::from(vocabulary.parameters.unknown_rarity);
    statistics.map_or(unknown_rarity, |statistics| statistics.rarity.into()) + 2.0
}

/// Sums of word weights that describe how a record matches a query.
#[derive(Default)]
pub(crate) struct Overlap {
    pub query_weight: f32,
    /// The query's words, each multiplied by the quality of its match.
    pub matched_query_weight: f32,
    /// The part of `matched_query_weight` that only the keywords or the text supply.
    pub text_weight: f32,
    /// The part of `text_weight` that lay phrases supply.
    pub lay_weight: f32,
    pub title_weight: f32,
    /// The title's words, each multiplied by the quality of its match.
    pub matched_title_weight: f32,
}

/// Multiplies the share of the query that a record matches by a function of the share of its title that the query
/// matches, so a general guide precedes a specific one until the query names the specifics.
pub(crate) fn compute_score(overlap: &Overlap, rank: i16) -> f32 {
    let query_share = overlap.matched_query_weight / overlap.query_weight;
    let title_share =
        (overlap.matched_title_weight + overlap.text_weight + 0.5) / (overlap.title_weight + overlap.text_weight + 0.5);
    let lay_share = overlap.lay_weight / overlap.matched_query_weight.max(f32::MIN_POSITIVE);
    let title_share = title_share + (LAY_TITLE_SHARE - title_share).max(0.0) * lay_share;
    let rank_factor = 1.0 + 0.5 * f32::from(rank) / (f32::from(rank).abs() + 10.0);
    // The power is 3/4. Square roots give the same bits on every platform.
    query_share * (title_share * title_share.sqrt()).sqrt() * rank_factor
}

/// Returns the quality of a match with a keyword, or a term of the text or of lay phrases.
pub(crate) fn get_text_quality(text_strength: u8) -> f32 {
    if LAY_STRENGTHS.contains(&text_strength) {
        return 1.0 - f32::from(LAY_STRENGTHS.end() - text_strength) / 20.0;
    }
    0.5 + f32::from(text_strength.min(KEYWORD_STRENGTH)) / 20.0
}

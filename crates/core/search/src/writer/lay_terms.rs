//! The words of a record's lay phrases, such as "my heart is racing". They are only in the lists of their stems.

use tpir_table::{LAY_PHRASES_PREFIX, Record};

use super::term_table::{Term, TermTable};
use super::text_terms::is_text_word;
use crate::list::LAY_STRENGTHS;
use crate::text::{is_stop_word, visit_words};

/// Calls `visit` with each occurrence of a content word in the lay phrases of `record`.
pub(super) fn visit_lay_words(record: &Record, mut visit: impl FnMut(&str)) {
    for phrases in record.hints.keywords.iter().filter_map(|keyword| keyword.strip_prefix(LAY_PHRASES_PREFIX)) {
        visit_words(phrases, |word, _| {
            if is_text_word(word) && !is_stop_word(word) {
                visit(word);
            }
        });
    }
}

/// Returns the terms of the lay phrases of `record`, each with a `text_strength` that grows with its occurrences.
pub(super) fn list_lay_terms<'a>(term_table: &'a TermTable, record: &Record) -> Vec<(Term<'a>, u8)> {
    let mut terms: Vec<(Term, u8)> = Vec::new();
    visit_lay_words(record, |word| {
        let term = term_table.find_title_term(word);
        match terms.iter_mut().find(|(other, _)| other.stem == term.stem) {
            Some((_, strength)) => *strength = (*strength + 1).min(*LAY_STRENGTHS.end()),
            None => terms.push((term, *LAY_STRENGTHS.start())),
        }
    });
    terms
}

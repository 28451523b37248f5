//! Detects rows that two stray quotes have joined into one valid row.

use anyhow::{Result, ensure};

use super::cell_parser::{Cell, QUOTING_HINT};
use super::header::Header;

/// Words of more text before a line's first delimiter are prose, unless the row's own first cell is as long.
const MAX_LIKELY_CELL_BYTES: usize = 80;
/// The same for a line that is the only evidence of a merge.
const MAX_LIKELY_WORD_COUNT: usize = 4;

/// Fails if all lines of a multi-line `row`, which has `cells`, look like rows, if most are rows and no prose, or if one is
/// and all have the header's width.
pub(super) fn reject_merged_rows(row: &str, cells: &[Cell], header: &Header, key_index: usize) -> Result<()> {
    // Stray quotes do not enclose every cell.
    if header.dialect.is_quoting_stated || !row.contains('"') || cells.iter().all(Cell::is_quoted) {
        return Ok(());
    }
    let (delimiter, field_count) = (char::from(header.dialect.delimiter), header.names.len());
    let mut lines = row.split(['\r', '\n']).filter(|line| !line.trim().is_empty());
    let first_cells = Vec::from_iter(lines.next().unwrap_or_default().split(delimiter));
    let lines = Vec::from_iter(lines);
    if lines.is_empty() || first_cells.len() < field_count {
        return Ok(());
    }
    // In prose, a space follows a comma or a semicolon.
    let is_padded = header.dialect.has_padding || header.has_leading_space || !",;".contains(delimiter);
    let max_cell_bytes = MAX_LIKELY_CELL_BYTES.max(if cells[0].is_quoted() { 0 } else { 2 * first_cells[0].len() });
    let is_row = |line: &str| {
        let is_boundary = |&offset: &usize| is_padded || !line[offset + 1..].starts_with(' ');
        let offsets = Vec::from_iter(line.match_indices(delimiter).map(|(offset, _)| offset).filter(is_boundary));
        let first_cell = &line[..offsets.first().copied().unwrap_or(0)];
        let is_likely_cell = first_cell.len() <= max_cell_bytes || (first_cell.is_ascii() && !first_cell.contains(' '));
        let line_cells = Vec::from_iter(line.split(delimiter));
        (is_likely_cell && offsets.len() + 1 >= field_count)
            || (line_cells.len() >= field_count && is_similar_identifier(line_cells[key_index], first_cells[key_index]))
    };
    // Prose has "1,000", and "first, then".
    let may_be_prose = |line: &str| {
        line.split_once(delimiter).is_none_or(|(left, right)| {
            right.starts_with([' ', '"'])
                || right.is_empty()
                || left.split(' ').count() > MAX_LIKELY_WORD_COUNT
                || (left.ends_with(char::is_numeric) && right.starts_with(char::is_numeric))
        })
    };
    let has_header_width = |line: &str| line.split(delimiter).count() == header.cell_count;
    let evident_count =
        lines.iter().filter(|line| is_row(line) && has_header_width(line) && !may_be_prose(line)).count();
    let is_merged = lines.iter().all(|line| is_row(line))
        || 2 * evident_count > lines.len()
        || (evident_count > 0 && lines.iter().all(|line| has_header_width(line)));
    ensure!(!is_merged, "quotes enclose lines that could be separate rows; {QUOTING_HINT}");
    Ok(())
}

/// Maps every digit to `0`, every capital letter to `A`, and every other letter to `a`.
pub(super) fn classify_character(character: char) -> char {
    match character {
        _ if character.is_numeric() => '0',
        _ if character.is_uppercase() => 'A',
        _ if character.is_alphabetic() => 'a',
        _ => character,
    }
}

/// Returns whether both have one form that is no mere word, as `guide-7` and `page-12` do.
fn is_similar_identifier(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|text| {
        let mut classes = Vec::from_iter(text.trim().trim_matches('"').chars().map(classify_character));
        classes.dedup();
        classes
    });
    left == right && !left.contains(&' ') && left.iter().any(|class| !class.is_alphabetic())
}

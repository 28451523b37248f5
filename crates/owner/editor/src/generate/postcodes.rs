//! Reads the centres of the postcodes, and finds the postcode of a clinic among them.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use fancy_regex::Regex;
use unicode_normalization::UnicodeNormalization;

use super::clinics::{ClinicArgs, Position, parse_position};
use super::source_file::{PostcodeSyntaxArgs, scan_rows};
use crate::TableFileArgs;

const ZIP_CODE_DIGITS: usize = 5;
const ZIP_PLUS_FOUR_DIGITS: usize = 9;

/// The keys of the result are normalized.
pub(super) fn read_postcodes(arguments: &ClinicArgs, warnings: &mut Vec<String>) -> Result<BTreeMap<String, Position>> {
    let [key_field, latitude_field, longitude_field] =
        [0, 1, 2].map(|index| arguments.postcodes_fields.get(index).cloned());
    let file_arguments = TableFileArgs { key_field, no_title: true, ..arguments.postcode_syntax.to_file_arguments() };
    let (mut postcodes, mut unlocated_count) = (BTreeMap::new(), 0);
    // A spreadsheet keeps the zeros of a postcode such as `060-0001`.
    let mut has_only_numbers = true;
    scan_rows(&arguments.postcodes, file_arguments, warnings, |postcode, _, row| {
        let Some(position) =
            parse_position(row.find_text(&latitude_field, &[])?, row.find_text(&longitude_field, &[])?)?
        else {
            unlocated_count += 1;
            return Ok(());
        };
        has_only_numbers &= is_numeric(postcode.trim());
        let postcode = normalize_postcode(postcode.trim(), arguments.postcode_digits)?;
        ensure!(!postcode.is_empty(), "the postcode has no letter or digit");
        ensure!(postcodes.insert(postcode, position).is_none(), "another postcode has the same letters and digits");
        Ok(())
    })
    .map_err(|error| PostcodeSyntaxArgs::rename_options(error, ["--key-field", "--postcodes-fields"]))
    .context("cannot use --postcodes, whose fields --postcodes-fields names")?;
    if arguments.postcode_digits.is_none() {
        check_numeric_lengths(postcodes.keys())?;
        // The lowest postcode has a leading zero if any has.
        if let Some(lowest) = postcodes.keys().next().filter(|_| has_only_numbers) {
            ensure!(
                lowest.starts_with('0') || lowest.len() >= ZIP_CODE_DIGITS,
                "--postcodes has only short numbers such as {lowest:?}, whose leading zeros a spreadsheet may have \
                 removed; pass --postcode-digits with the length that readers type, such as {} or {ZIP_CODE_DIGITS}",
                lowest.len()
            );
        }
    }
    add_zip_codes(&mut postcodes);
    if unlocated_count > 0 {
        warnings.push(format!("{unlocated_count} postcodes have no coordinates, and get no record"));
    }
    Ok(postcodes)
}

/// The page looks up a ZIP+4 code by its first five digits. If the file lacks those, their centre is the mean of their codes.
fn add_zip_codes(postcodes: &mut BTreeMap<String, Position>) {
    let mut centres_by_zip_code = BTreeMap::<String, Vec<Position>>::new();
    for (code, &centre) in postcodes.iter().filter(|(code, _)| code.len() == ZIP_PLUS_FOUR_DIGITS && is_numeric(code)) {
        centres_by_zip_code.entry(code[..ZIP_CODE_DIGITS].into()).or_default().push(centre);
    }
    for (zip_code, centres) in centres_by_zip_code {
        let compute_mean = |get: fn(&Position) -> f64| centres.iter().map(get).sum::<f64>() / centres.len() as f64;
        let (latitude, longitude) = (compute_mean(|centre| centre.latitude), compute_mean(|centre| centre.longitude));
        postcodes.entry(zip_code).or_insert(Position { latitude, longitude });
    }
}

/// Returns the entry of `postcodes` for a clinic's `text`, or else for the `digit_count` digits before its hyphen.
pub(super) fn find_postcode<'a>(
    postcodes: &'a BTreeMap<String, Position>,
    text: &str,
    digit_count: Option<u8>,
) -> Result<Option<(&'a String, &'a Position)>> {
    Ok(postcodes.get_key_value(&normalize_postcode(text, digit_count)?).or_else(|| {
        let (postcode, _) = text.split_once('-')?;
        postcodes.get_key_value(postcode).filter(|_| digit_count.map(usize::from) == Some(postcode.len()))
    }))
}

/// web/page/nearby-keys.ts applies the same rule to what a reader types, but adds no zeros.
fn normalize_postcode(text: &str, digit_count: Option<u8>) -> Result<String> {
    let text = &String::from_iter(text.nfkc().map(convert_to_ascii_digit));
    // Without its point, `1001.0` would be the postcode 10010 instead of 01001.
    ensure!(!text.strip_suffix(".0").is_some_and(is_numeric), "postcode {text:?} is a decimal number; save it as text");
    Ok(match digit_count {
        Some(digit_count) if is_numeric(text) => format!("{text:0>width$}", width = usize::from(digit_count)),
        _ => String::from_iter(text.chars().filter(|character| character.is_alphanumeric())).to_uppercase(),
    })
}

/// Returns `character` unless it is a decimal digit of another script. Unicode encodes each script's digits in a row, from 0 to 9.
fn convert_to_ascii_digit(character: char) -> char {
    static DIGIT_PATTERN: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\p{Nd}").expect("the pattern is valid"));
    let is_digit = |other: &char| !other.is_ascii() && DIGIT_PATTERN.is_match(&other.to_string()).unwrap_or(false);
    match ('\0'..=character).rev().take_while(is_digit).count() {
        0 => character,
        digit_count => char::from(b'0' + ((digit_count - 1) % 10) as u8),
    }
}

fn check_numeric_lengths<'a>(postcodes: impl Iterator<Item = &'a String>) -> Result<()> {
    let examples = BTreeMap::from_iter(postcodes.filter(|text| is_numeric(text)).map(|text| (text.len(), text)));
    if let (Some((_, shortest)), Some((digit_count, longest))) = (examples.first_key_value(), examples.last_key_value())
        && shortest != longest
    {
        bail!(
            "--postcodes has numbers of several lengths, such as {shortest:?} and {longest:?}; pass --postcode-digits \
             {digit_count} if a spreadsheet removed their leading zeros, or else --postcode-digits 1"
        );
    }
    Ok(())
}

fn is_numeric(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

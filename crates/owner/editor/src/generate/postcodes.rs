//! Reads the centres of the postcodes, and finds the postcode of a clinic among them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use unicode_normalization::UnicodeNormalization;

use super::clinics::{ClinicArgs, Position, parse_position};
use super::source_file::{PostcodeSyntaxArgs, scan_rows};
use crate::TableFileArgs;

/// The keys of the result are normalized.
pub(super) fn read_postcodes(arguments: &ClinicArgs, warnings: &mut Vec<String>) -> Result<BTreeMap<String, Position>> {
    let [key_field, latitude_field, longitude_field] =
        [0, 1, 2].map(|index| arguments.postcodes_fields.get(index).cloned());
    let file_arguments = TableFileArgs { key_field, no_title: true, ..arguments.postcode_syntax.to_file_arguments() };
    let (mut postcodes, mut unlocated_count) = (BTreeMap::new(), 0);
    scan_rows(&arguments.postcodes, file_arguments, warnings, |postcode, _, row| {
        let Some(position) =
            parse_position(row.find_text(&latitude_field, &[])?, row.find_text(&longitude_field, &[])?)?
        else {
            unlocated_count += 1;
            return Ok(());
        };
        let postcode = normalize_postcode(postcode.trim(), arguments.postcode_digits)?;
        ensure!(!postcode.is_empty(), "the postcode has no letter or digit");
        ensure!(postcodes.insert(postcode, position).is_none(), "another postcode has the same letters and digits");
        Ok(())
    })
    .map_err(|error| PostcodeSyntaxArgs::rename_options(error, ["--key-field", "--postcodes-fields"]))
    .context("cannot use --postcodes, whose fields --postcodes-fields names")?;
    if arguments.postcode_digits.is_none() {
        check_numeric_lengths(postcodes.keys())?;
    }
    if unlocated_count > 0 {
        warnings.push(format!("{unlocated_count} postcodes have no coordinates, and get no record"));
    }
    Ok(postcodes)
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
    // Without its point, `1001.0` would be the postcode 10010 instead of 01001.
    ensure!(!text.strip_suffix(".0").is_some_and(is_numeric), "postcode {text:?} is a decimal number; save it as text");
    Ok(match digit_count {
        Some(digit_count) if is_numeric(text) => format!("{text:0>width$}", width = usize::from(digit_count)),
        _ => String::from_iter(text.nfkc().filter(|character| character.is_alphanumeric())).to_uppercase(),
    })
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

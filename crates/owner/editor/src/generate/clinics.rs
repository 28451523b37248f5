//! Reads the clinics and the postcodes from which the records of nearby clinics are generated.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use encoding_rs::Encoding;
use serde_json::{Map, Value};
use tpir_table::{MAX_VALUE_BYTES, Record};
use unicode_normalization::UnicodeNormalization;

use crate::table_file::{find_field_index, parse_encoding};
use crate::{TableFile, TableFileArgs};

const MAX_LISTED_KEY_COUNT: usize = 10;

/// Field names match as those of `tpir import` do.
#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct ClinicArgs {
    /// The CSV, TSV or JSON Lines file of the clinics. Import it too, so that their links lead to records.
    #[arg(value_name = "CLINICS")]
    pub clinics: PathBuf,
    /// The file with the centre of each postcode.
    #[arg(long, value_name = "FILE")]
    pub postcodes: PathBuf,
    /// Fields of --postcodes that hold the postcode, its latitude and its longitude
    #[arg(long, value_name = "NAME", num_args = 3, default_values = ["postcode", "latitude", "longitude"])]
    pub postcodes_fields: Vec<String>,
    /// Field that holds a clinic's key [default: as for `tpir import`]
    #[arg(long, value_name = "NAME")]
    pub key_field: Option<String>,
    /// The --key-prefix with which the clinics were imported
    #[arg(long, value_name = "TEXT")]
    pub key_prefix: Option<String>,
    /// Field that holds a clinic's name [default: the title of `tpir import`]
    #[arg(long, value_name = "NAME")]
    pub name_field: Option<String>,
    /// Field that holds a clinic's town [default: town, city or city/town]
    #[arg(long, value_name = "NAME")]
    pub town_field: Option<String>,
    /// Field that holds a clinic's phone number [default: phone, telephone, phone number or telephone number]
    #[arg(long, value_name = "NAME")]
    pub phone_field: Option<String>,
    /// Field that holds a clinic's latitude in degrees [default: latitude or lat]
    #[arg(long, value_name = "NAME")]
    pub latitude_field: Option<String>,
    /// Field that holds a clinic's longitude in degrees [default: longitude, lon or lng]
    #[arg(long, value_name = "NAME")]
    pub longitude_field: Option<String>,
    /// Field that holds the postcode whose centre stands in for a clinic's missing coordinates
    #[arg(long, value_name = "NAME")]
    pub postcode_field: Option<String>,
    /// Leave out the clinics that have no position, instead of refusing the file
    #[arg(long)]
    pub skip_unlocated: bool,
    /// Text encoding of both files, such as windows-1252 or utf-16 [default: utf-8]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    pub encoding: Option<&'static Encoding>,
}

/// In degrees.
#[derive(Clone, Copy, Debug)]
pub(super) struct Position {
    pub latitude: f64,
    pub longitude: f64,
}

pub(super) struct Clinic {
    pub key: String,
    pub name: String,
    pub town: Option<String>,
    pub phone: Option<String>,
    pub position: Position,
    /// Whether `position` is the centre of the clinic's postcode.
    pub is_approximate: bool,
}

pub struct ClinicTable {
    pub(super) clinics: Vec<Clinic>,
    /// The keys are normalized.
    pub(super) postcodes: BTreeMap<String, Position>,
    pub warnings: Vec<String>,
}

struct Row(Map<String, Value>);

impl ClinicTable {
    pub fn read_files(arguments: &ClinicArgs) -> Result<Self> {
        let (mut warnings, mut clinics, mut unlocated_keys) = (Vec::new(), Vec::new(), Vec::new());
        let postcodes = read_postcodes(arguments, &mut warnings)?;
        let file_arguments = TableFileArgs {
            key_field: arguments.key_field.clone(),
            key_prefix: arguments.key_prefix.clone(),
            title_fields: Vec::from_iter(arguments.name_field.clone()),
            encoding: arguments.encoding,
            ..TableFileArgs::default()
        };
        scan_rows(&arguments.clinics, file_arguments, &mut warnings, |key, name, row| {
            let latitude = row.find_text(&arguments.latitude_field, &["latitude", "lat"])?;
            let longitude = row.find_text(&arguments.longitude_field, &["longitude", "lon", "lng"])?;
            let postcode = row.find_text(&arguments.postcode_field, &[])?;
            let centre = postcode.and_then(|postcode| postcodes.get(&normalize_postcode(&postcode)).copied());
            let own_position = parse_position(latitude, longitude)?;
            let Some(position) = own_position.or(centre) else {
                unlocated_keys.push(key.to_owned());
                return Ok(());
            };
            let phone_names = ["phone", "telephone", "phone number", "telephone number"];
            clinics.push(Clinic {
                key: key.into(),
                name: name.filter(|name| !name.trim().is_empty()).context("the name is missing; pass --name-field")?,
                town: row.find_text(&arguments.town_field, &["town", "city", "city/town"])?,
                phone: row.find_text(&arguments.phone_field, &phone_names)?,
                position,
                is_approximate: own_position.is_none(),
            });
            Ok(())
        })?;
        ensure!(
            !clinics.is_empty(),
            "no clinic of {} has a position; pass --latitude-field and --longitude-field, or --postcode-field",
            arguments.clinics.display()
        );
        if !unlocated_keys.is_empty() {
            let (count, examples) = (unlocated_keys.len(), unlocated_keys.chunks(MAX_LISTED_KEY_COUNT).next());
            let message = format!(
                "{count} clinics, such as {:?}, have neither coordinates nor a --postcode-field that is in --postcodes",
                examples.unwrap_or_default()
            );
            ensure!(arguments.skip_unlocated, "{message}; --skip-unlocated leaves them out of every list");
            warnings.push(message);
        }
        Ok(Self { clinics, postcodes, warnings })
    }
}

impl Row {
    /// Returns the text of the field `name`, or without one of the first of `default_names` that the row has.
    fn find_text(&self, name: &Option<String>, default_names: &[&str]) -> Result<Option<String>> {
        let names = name.as_deref().map_or_else(|| default_names.to_vec(), |name| vec![name]);
        for name in names {
            let Some(index) = find_field_index(self.0.keys().map(String::as_str), name)? else { continue };
            return Ok(match self.0.values().nth(index) {
                Some(Value::String(text)) => Some(text.trim().to_owned()).filter(|text| !text.is_empty()),
                Some(Value::Number(number)) => Some(number.to_string()),
                Some(Value::Null) | None => None,
                Some(value) => bail!("field {name:?} is {value}, expected text or a number"),
            });
        }
        name.as_ref().map_or(Ok(None), |name| bail!("the row has no field {name:?}"))
    }
}

/// web/page/nearby-keys.ts applies the same rule to what a reader types.
fn normalize_postcode(postcode: &str) -> String {
    String::from_iter(postcode.nfkc().filter(|character| character.is_alphanumeric())).to_uppercase()
}

fn read_postcodes(arguments: &ClinicArgs, warnings: &mut Vec<String>) -> Result<BTreeMap<String, Position>> {
    let [key_field, latitude_field, longitude_field] =
        [0, 1, 2].map(|index| arguments.postcodes_fields.get(index).cloned());
    let file_arguments =
        TableFileArgs { key_field, no_title: true, encoding: arguments.encoding, ..Default::default() };
    let (mut postcodes, mut unlocated_count) = (BTreeMap::new(), 0);
    scan_rows(&arguments.postcodes, file_arguments, warnings, |postcode, _, row| {
        let Some(position) =
            parse_position(row.find_text(&latitude_field, &[])?, row.find_text(&longitude_field, &[])?)?
        else {
            unlocated_count += 1;
            return Ok(());
        };
        let postcode = normalize_postcode(postcode);
        ensure!(!postcode.is_empty(), "the postcode has no letter or digit");
        ensure!(postcodes.insert(postcode, position).is_none(), "another postcode has the same letters and digits");
        Ok(())
    })
    .context("cannot use --postcodes, whose fields --postcodes-fields names")?;
    if unlocated_count > 0 {
        warnings.push(format!("{unlocated_count} postcodes have no coordinates, and get no record"));
    }
    let numeric_postcodes = || postcodes.keys().filter(|postcode| postcode.bytes().all(|byte| byte.is_ascii_digit()));
    let max_length = numeric_postcodes().map(String::len).max().unwrap_or_default();
    let short_postcodes = Vec::from_iter(numeric_postcodes().filter(|postcode| postcode.len() < max_length));
    if let Some(example) = short_postcodes.first() {
        warnings.push(format!(
            "{} numeric postcodes, such as {example:?}, have fewer than {max_length} digits. If a spreadsheet has \
             removed their leading zeros, readers will not find them; save the column as text",
            short_postcodes.len()
        ));
    }
    Ok(postcodes)
}

/// Passes the key, the title and the fields of each row to `visit`. Returns the first error.
fn scan_rows(
    path: &Path,
    arguments: TableFileArgs,
    warnings: &mut Vec<String>,
    mut visit: impl FnMut(&str, Option<String>, Row) -> Result<()>,
) -> Result<()> {
    let file = TableFile::open(path, &TableFileArgs { whole_row: true, no_keywords: true, ..arguments })?;
    let mut visit_record = |Record { key, title, value, .. }| {
        let key = String::from_utf8_lossy(&key);
        visit(&key, title, Row(serde_json::from_slice(&value)?)).with_context(|| format!("{}: {key:?}", path.display()))
    };
    let mut result = Ok(());
    let summary = file.scan(MAX_VALUE_BYTES, |_, record| {
        if result.is_ok() {
            result = visit_record(record);
        }
    })?;
    warnings.extend(summary.warnings);
    result
}

/// Data sets write 0, 0 for an unknown position, and that point is in the ocean.
fn parse_position(latitude: Option<String>, longitude: Option<String>) -> Result<Option<Position>> {
    if latitude.is_none() && longitude.is_none() {
        return Ok(None);
    }
    let parse_degrees = |name: &str, text: Option<String>, limit: f64| {
        let text = text.unwrap_or_default();
        let degrees = text.parse::<f64>().ok().filter(|degrees| degrees.abs() <= limit);
        degrees.with_context(|| {
            format!("the {name} is {text:?}, expected degrees from -{limit} to {limit}, such as 31.22")
        })
    };
    let (latitude, longitude) =
        (parse_degrees("latitude", latitude, 90.0)?, parse_degrees("longitude", longitude, 180.0)?);
    Ok((latitude != 0.0 || longitude != 0.0).then_some(Position { latitude, longitude }))
}

//! Reads the clinics from which the records of nearby clinics are generated.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};

use super::axis_order::check_axis_order;
use super::phone_format::PhoneFormat;
use super::postcodes::{find_postcode, read_postcodes};
use super::source_file::{ClinicSyntaxArgs, PostcodeSyntaxArgs, scan_rows};
use crate::TableFileArgs;

pub(super) const MAX_EXAMPLE_COUNT: usize = 10;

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
    /// Length of a numeric postcode. In both files, a shorter one gets leading zeros
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..=32))]
    pub postcode_digits: Option<u8>,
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
    /// Link the phone numbers of this format, in which # is any digit, such as '(###) ###-####'; repeatable
    #[arg(long = "phone-format", value_name = "FORMAT", value_parser = PhoneFormat::parse)]
    pub phone_formats: Vec<PhoneFormat>,
    /// Field that holds a clinic's latitude in degrees [default: latitude or lat]
    #[arg(long, value_name = "NAME")]
    pub latitude_field: Option<String>,
    /// Field that holds a clinic's longitude in degrees [default: longitude, lon, long or lng]
    #[arg(long, value_name = "NAME")]
    pub longitude_field: Option<String>,
    /// Field that holds the postcode whose centre stands in for a clinic's missing coordinates
    #[arg(long, value_name = "NAME")]
    pub postcode_field: Option<String>,
    /// Leave out the clinics that have no position, instead of refusing the file
    #[arg(long)]
    pub skip_unlocated: bool,
    #[command(flatten)]
    pub clinic_syntax: ClinicSyntaxArgs,
    #[command(flatten)]
    pub postcode_syntax: PostcodeSyntaxArgs,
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
    pub phone_url: Option<String>,
    pub position: Position,
    /// The postcode whose centre is `position`, if the clinic has no coordinates.
    pub substitute_postcode: Option<String>,
}

pub struct ClinicTable {
    pub(super) clinics: Vec<Clinic>,
    /// The keys are normalized.
    pub(super) postcodes: BTreeMap<String, Position>,
    pub warnings: Vec<String>,
}

impl ClinicTable {
    pub fn read_files(arguments: &ClinicArgs) -> Result<Self> {
        let (mut warnings, mut clinics, mut unlocated_keys) = (Vec::new(), Vec::new(), Vec::new());
        let postcodes = read_postcodes(arguments, &mut warnings)?;
        let file_arguments = TableFileArgs {
            key_field: arguments.key_field.clone(),
            key_prefix: arguments.key_prefix.clone(),
            title_fields: Vec::from_iter(arguments.name_field.clone()),
            ..arguments.clinic_syntax.to_file_arguments()
        };
        scan_rows(&arguments.clinics, file_arguments, &mut warnings, |key, name, row| {
            let latitude = row.find_text(&arguments.latitude_field, &["latitude", "lat"])?;
            let longitude = row.find_text(&arguments.longitude_field, &["longitude", "lon", "long", "lng"])?;
            let postcode = row.find_text(&arguments.postcode_field, &[])?;
            let hint = match (&latitude, &longitude) {
                (None, Some(_)) => "; if its field has another name, pass --latitude-field",
                (Some(_), None) => "; if its field has another name, pass --longitude-field",
                _ => "",
            };
            let position = parse_position(latitude, longitude).map_err(|error| anyhow!("{error}{hint}"))?;
            let location = match (position, postcode) {
                (None, Some(text)) => find_postcode(&postcodes, &text, arguments.postcode_digits)?
                    .map(|(postcode, &centre)| (centre, Some(postcode.clone()))),
                (position, _) => position.map(|position| (position, None)),
            };
            let Some((position, substitute_postcode)) = location else {
                unlocated_keys.push(key.to_owned());
                return Ok(());
            };
            let phone_names = ["phone", "telephone", "phone number", "telephone number"];
            let phone = row.find_text(&arguments.phone_field, &phone_names)?;
            clinics.push(Clinic {
                key: key.into(),
                name: name.filter(|name| !name.trim().is_empty()).context("the name is missing; pass --name-field")?,
                town: row.find_text(&arguments.town_field, &["town", "city", "city/town"])?,
                phone_url: arguments.phone_formats.iter().find_map(|format| format.create_url(phone.as_ref()?)),
                phone,
                position,
                substitute_postcode,
            });
            Ok(())
        })
        .map_err(|error| ClinicSyntaxArgs::rename_options(error, ["--title-field", "--name-field"]))?;
        ensure!(
            !clinics.is_empty(),
            "no clinic of {} has a position; pass --latitude-field and --longitude-field, or --postcode-field",
            arguments.clinics.display()
        );
        if !unlocated_keys.is_empty() {
            let (count, examples) = (unlocated_keys.len(), unlocated_keys.chunks(MAX_EXAMPLE_COUNT).next());
            let message = format!(
                "{count} clinics, such as {:?}, have neither coordinates nor a --postcode-field that is in --postcodes",
                examples.unwrap_or_default()
            );
            ensure!(arguments.skip_unlocated, "{message}; --skip-unlocated leaves them out of every list");
            warnings.push(message);
        }
        warnings.extend(check_axis_order(&clinics, postcodes.values().copied())?);
        let unlinked_clinics = clinics.iter().filter(|clinic| clinic.phone_url.is_none());
        let unlinked_phones = Vec::from_iter(unlinked_clinics.filter_map(|clinic| clinic.phone.as_ref()));
        if let Some(examples) = unlinked_phones.chunks(MAX_EXAMPLE_COUNT).next() {
            warnings.push(format!(
                "{} phone numbers, such as {examples:?}, are not links; --phone-format declares the format of one whole \
                 number, such as '(###) ###-####'",
                unlinked_phones.len()
            ));
        }
        Ok(Self { clinics, postcodes, warnings })
    }
}

/// Data sets write 0, 0 for an unknown position, and that point is in the ocean.
pub(super) fn parse_position(latitude: Option<String>, longitude: Option<String>) -> Result<Option<Position>> {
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

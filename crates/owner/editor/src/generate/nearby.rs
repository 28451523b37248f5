//! The records that list the clinics nearest to each postcode and to each map cell.

use std::collections::BTreeSet;

use rstar::RTree;
use rstar::primitives::GeomWithData;
use tpir_protocol::edit::UserRecord;

use super::clinics::{Clinic, ClinicTable, Position};
use super::{create_markdown_record, format_key_link};
use crate::links::escape_markdown;

const LISTED_CLINIC_COUNT: usize = 10;
/// web/page/nearby-keys.ts has the same grid. No point of a cell is over 4 km from its centre.
const CELLS_PER_DEGREE: i32 = 20;
const EARTH_RADIUS_KM: f64 = 6371.0088;
const KM_PER_MILE: f64 = 1.609344;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum DistanceUnit {
    Km,
    Mi,
}

#[derive(Clone, Copy, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct NearbyOptions {
    /// The unit of the listed distances.
    #[arg(long, default_value = "km")]
    pub unit: DistanceUnit,
    /// A map cell gets a record if it is within this distance of a cell with a postcode or a clinic.
    #[arg(long, value_name = "KM", default_value_t = 10, value_parser = clap::value_parser!(u8).range(..=100))]
    pub cell_radius_km: u8,
}

/// The latitude and the longitude of a cell's south-west corner, in cells.
type Cell = (i32, i32);
/// The order of straight distances between points on a sphere is that of the distances along its surface.
type UnitVector = [f64; 3];

/// Returns the records of the postcodes and then those of the cells. Their keys start with `prefix`.
pub fn generate_nearby_records<'a>(
    table: &'a ClinicTable,
    prefix: &'a str,
    options: NearbyOptions,
) -> impl Iterator<Item = UserRecord> + 'a {
    let points = table.clinics.iter().map(|clinic| GeomWithData::new(to_unit_vector(clinic.position), clinic));
    let tree = RTree::bulk_load(points.collect());
    let postcodes =
        table.postcodes.iter().map(move |(postcode, &centre)| (format!("{prefix}postcode/{postcode}"), centre));
    let cells = list_cells(table, options.cell_radius_km.into()).into_iter();
    let cells = cells.map(move |cell| (format!("{prefix}cell/{},{}", cell.0, cell.1), get_centre(cell)));
    postcodes.chain(cells).map(move |(key, centre)| {
        let clinics = find_nearest_clinics(&tree, centre).into_iter().enumerate();
        let items =
            clinics.map(|(index, (distance_km, clinic))| format_item(index + 1, clinic, distance_km, options.unit));
        create_markdown_record(key, items.collect())
    })
}

/// Equally distant clinics are in the order of their keys, so that the order of the file changes no record.
fn find_nearest_clinics<'a>(
    tree: &RTree<GeomWithData<UnitVector, &'a Clinic>>,
    centre: Position,
) -> Vec<(f64, &'a Clinic)> {
    let mut clinics: Vec<(f64, &Clinic)> = Vec::new();
    for (point, squared_chord) in tree.nearest_neighbor_iter_with_distance_2(to_unit_vector(centre)) {
        let distance_km = convert_chord_to_km(squared_chord);
        if clinics.get(LISTED_CLINIC_COUNT - 1).is_some_and(|&(last_distance_km, _)| distance_km > last_distance_km) {
            break;
        }
        clinics.push((distance_km, point.data));
    }
    clinics.sort_by(|left, right| left.0.total_cmp(&right.0).then_with(|| left.1.key.cmp(&right.1.key)));
    clinics.truncate(LISTED_CLINIC_COUNT);
    clinics
}

fn list_cells(table: &ClinicTable, radius_km: f64) -> BTreeSet<Cell> {
    let positions = table.postcodes.values().copied().chain(table.clinics.iter().map(|clinic| clinic.position));
    let mut cells = BTreeSet::new();
    for origin in BTreeSet::from_iter(positions.map(find_cell)) {
        let origin_vector = to_unit_vector(get_centre(origin));
        let is_near = |&cell: &Cell| {
            let vector = to_unit_vector(get_centre(cell));
            convert_chord_to_km((0..3).map(|axis| (vector[axis] - origin_vector[axis]).powi(2)).sum()) <= radius_km
        };
        let row_count = ((radius_km / EARTH_RADIUS_KM).to_degrees() * f64::from(CELLS_PER_DEGREE)) as i32;
        for row in
            (origin.0 - row_count).max(-90 * CELLS_PER_DEGREE)..=(origin.0 + row_count).min(90 * CELLS_PER_DEGREE - 1)
        {
            for sign in [-1, 1] {
                let row_cells = (0..=180 * CELLS_PER_DEGREE).map(|offset| (row, wrap_column(origin.1 + sign * offset)));
                cells.extend(row_cells.take_while(is_near));
            }
        }
    }
    cells
}

fn find_cell(position: Position) -> Cell {
    let count_cells = |degrees: f64| (degrees * f64::from(CELLS_PER_DEGREE)).floor() as i32;
    (count_cells(position.latitude), wrap_column(count_cells(position.longitude)))
}

fn wrap_column(column: i32) -> i32 {
    (column + 180 * CELLS_PER_DEGREE).rem_euclid(360 * CELLS_PER_DEGREE) - 180 * CELLS_PER_DEGREE
}

fn get_centre((row, column): Cell) -> Position {
    let [latitude, longitude] = [row, column].map(|index| (f64::from(index) + 0.5) / f64::from(CELLS_PER_DEGREE));
    Position { latitude, longitude }
}

pub(super) fn to_unit_vector(position: Position) -> UnitVector {
    let (latitude, longitude) = (position.latitude.to_radians(), position.longitude.to_radians());
    [latitude.cos() * longitude.cos(), latitude.cos() * longitude.sin(), latitude.sin()]
}

pub(super) fn convert_chord_to_km(squared_chord: f64) -> f64 {
    2.0 * EARTH_RADIUS_KM * (squared_chord.sqrt() / 2.0).min(1.0).asin()
}

/// The item has no words of its own, so that readers of every language can use the record.
fn format_item(number: usize, clinic: &Clinic, distance_km: f64, unit: DistanceUnit) -> String {
    let (distance, symbol) = match unit {
        DistanceUnit::Km => (distance_km, "km"),
        DistanceUnit::Mi => (distance_km / KM_PER_MILE, "mi"),
    };
    let distance = match clinic.substitute_postcode {
        None => Some(format!("{distance:.1} {symbol}")),
        // The clinic can be anywhere in its postcode, so a distance of zero would be false.
        Some(_) => (distance >= 1.0).then(|| format!("≈ {distance:.0} {symbol}")),
    };
    let details = [distance, clinic.town.as_deref().map(escape_markdown), clinic.substitute_postcode.clone()];
    let details = Vec::from_iter(details.into_iter().flatten()).join(" · ");
    let phone = match (&clinic.phone, &clinic.phone_url) {
        (Some(phone), Some(url)) => format!("<br>[{phone}]({url})"),
        (Some(phone), None) => format!("<br>{}", escape_markdown(phone)),
        (None, _) => String::new(),
    };
    format!("{number}. {}<br>{details}{phone}\n", format_key_link(&clinic.name, &clinic.key))
}

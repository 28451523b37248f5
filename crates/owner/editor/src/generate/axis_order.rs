//! Detects latitudes and longitudes that are swapped in one of the two files of `tpir generate nearby`.

use anyhow::{Result, ensure};
use rstar::RTree;

use super::clinics::{Clinic, MAX_EXAMPLE_COUNT, Position};
use super::nearby::{convert_chord_to_km, to_unit_vector};

/// A clinic favours one order of its coordinates if only that puts it within this distance of a postcode's centre.
const MAX_POSTCODE_DISTANCE_KM: f64 = 50.0;

/// Fails if more clinics favour the swapped order than the stated one. Returns a warning if any does.
pub(super) fn check_axis_order(clinics: &[Clinic], centres: impl Iterator<Item = Position>) -> Result<Option<String>> {
    let tree = RTree::bulk_load(centres.map(to_unit_vector).collect());
    let is_near_postcode = |position: Position| {
        let nearest = tree.nearest_neighbor_iter_with_distance_2(to_unit_vector(position)).next();
        nearest.is_some_and(|(_, squared_chord)| convert_chord_to_km(squared_chord) <= MAX_POSTCODE_DISTANCE_KM)
    };
    let (mut swapped_keys, mut ordered_count) = (Vec::new(), 0);
    for clinic in clinics.iter().filter(|clinic| clinic.substitute_postcode.is_none()) {
        let swapped = Position { latitude: clinic.position.longitude, longitude: clinic.position.latitude };
        match (is_near_postcode(clinic.position), swapped.latitude.abs() <= 90.0 && is_near_postcode(swapped)) {
            (false, true) => swapped_keys.push(&clinic.key),
            (true, false) => ordered_count += 1,
            _ => {}
        }
    }
    let Some(examples) = swapped_keys.chunks(MAX_EXAMPLE_COUNT).next() else { return Ok(None) };
    let message = format!(
        "{} clinics, such as {examples:?}, are within {MAX_POSTCODE_DISTANCE_KM} km of a postcode only if latitude and \
         longitude are swapped",
        swapped_keys.len()
    );
    ensure!(
        swapped_keys.len() <= ordered_count,
        "{message}; correct the file that is wrong, or pass --latitude-field and --longitude-field, or --postcodes-fields"
    );
    Ok(Some(message))
}

//! Conversions between the values of Rust and JavaScript.

use std::time::Duration;

use serde::Serialize;
use tpir_client::FetchedRow;
use wasm_bindgen::prelude::*;

#[wasm_bindgen(typescript_custom_section)]
const REFUSAL_TYPE: &str =
    "export interface Refusal { code: string; message: string; retryAfterMs: number | undefined }";

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Refusal {
    code: &'static str,
    message: String,
    retry_after_ms: Option<f64>,
}

impl From<tpir_client::Refusal> for Refusal {
    fn from(refusal: tpir_client::Refusal) -> Self {
        let retry_after_ms = refusal.retry_after.map(convert_to_milliseconds);
        Self { code: refusal.reason.get_code(), message: refusal.to_string(), retry_after_ms }
    }
}

pub(crate) fn convert_to_js(value: &impl Serialize) -> Result<JsValue, JsValue> {
    let serializer = serde_wasm_bindgen::Serializer::new().serialize_large_number_types_as_bigints(true);
    Ok(value.serialize(&serializer)?)
}

/// Saturates at 584 years. The standard library's exact conversion would add to the size of the module.
pub(crate) fn convert_to_duration(milliseconds: f64) -> Duration {
    Duration::from_nanos((milliseconds * 1e6).round() as u64)
}

pub(crate) fn parse_milliseconds(milliseconds: f64) -> Result<Duration, JsError> {
    let is_valid = (0.0..f64::INFINITY).contains(&milliseconds);
    is_valid
        .then(|| convert_to_duration(milliseconds))
        .ok_or_else(|| JsError::new("a time must be finite and not negative"))
}

pub(crate) fn convert_to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

pub(crate) fn parse_row(row: &[u8]) -> Result<FetchedRow, JsError> {
    FetchedRow::from_bytes(row).ok_or_else(|| JsError::new("row is not the result of a lookup"))
}

//! JavaScript bindings of the lookup and search state machines. Their drivers are in `web/src/workers`.
//!
//! The network worker uses [`session`], [`planner`] and [`exchange`]. The decoder worker has another instance of the module, for the work in
//! [`record`] and [`search`], whose duration depends on the key or term.
//!
//! Times are milliseconds on one monotonic clock, and versions are `bigint`.

mod exchange;
mod planner;
mod preparation;
mod record;
mod search;
mod session;

use std::time::Duration;

use serde::Serialize;
use wasm_bindgen::prelude::*;

#[wasm_bindgen(typescript_custom_section)]
const REFUSAL_TYPE: &str =
    "export interface Refusal { code: string; message: string; retryAfterMs: number | undefined }";

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Refusal {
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

/// Returns the refusal for work that has missed its deadline.
#[wasm_bindgen(js_name = getDecodingTimeoutRefusal, unchecked_return_type = "Refusal")]
pub fn get_decoding_timeout_refusal() -> Result<JsValue, JsValue> {
    convert_to_js(&Refusal::from(tpir_client::Refusal::new(tpir_client::RefusalReason::DecodingTimedOut, 0)))
}

fn convert_to_js(value: &impl Serialize) -> Result<JsValue, JsValue> {
    let serializer = serde_wasm_bindgen::Serializer::new().serialize_large_number_types_as_bigints(true);
    Ok(value.serialize(&serializer)?)
}

fn parse_milliseconds(milliseconds: f64) -> Result<Duration, JsError> {
    Ok(Duration::try_from_secs_f64(milliseconds / 1000.0)?)
}

fn convert_to_milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

/// The module keeps no generator between lookups: each seed comes from `crypto.getRandomValues`.
fn generate_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect_throw("crypto.getRandomValues failed");
    seed
}

//! JavaScript bindings of the lookup and search state machines. Their drivers are in `web/src/workers`.
//!
//! The network worker uses [`lookup`]. The decoder worker has another instance of the module, for the work in
//! [`record`] and [`search`], whose duration depends on the key or term.
//!
//! Times are milliseconds on one monotonic clock, and versions are `bigint`.

mod lookup;
mod record;
mod request;
mod search;

use std::time::Duration;

use serde::Serialize;
use wasm_bindgen::prelude::*;

fn convert_to_js(value: &impl Serialize) -> Result<JsValue, JsValue> {
    let serializer = serde_wasm_bindgen::Serializer::new().serialize_large_number_types_as_bigints(true);
    Ok(value.serialize(&serializer)?)
}

fn parse_milliseconds(milliseconds: f64) -> Result<Duration, JsError> {
    Ok(Duration::try_from_secs_f64(milliseconds / 1000.0)?)
}

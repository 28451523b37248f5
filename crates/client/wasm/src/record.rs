//! Finds the requested record in a row that the network worker fetched and verified.

use std::hint::black_box;

use serde::Serialize;
use serde_bytes::Bytes;
use tpir_client::{LanguageTag, ValueFormat};
use wasm_bindgen::prelude::*;

use crate::conversion::{Refusal, convert_to_js, parse_row};

const REFERENCE_BLOCK_COUNT: usize = 256;

#[wasm_bindgen(typescript_custom_section)]
const DECODED_RECORD_TYPE: &str = r#"
export type DecodedRecord =
  | {
      status: "found";
      version: bigint;
      title: string | undefined;
      value: Uint8Array<ArrayBuffer>;
      format?: "text" | "markdown" | "html" | "json";
      language?: string;
    }
  | { status: "not_found"; version: bigint }
  | { status: "refused"; refusal: Refusal };
"#;

#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
enum DecodedRecord<'a> {
    Found {
        version: u64,
        title: Option<&'a str>,
        value: &'a Bytes,
        #[serde(skip_serializing_if = "Option::is_none")]
        format: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        language: Option<&'a str>,
    },
    NotFound {
        version: u64,
    },
    Refused {
        refusal: Refusal,
    },
}

/// Unpacks the dictionary of `row`, and makes the host compile [`decode_record`]. Nothing here depends on the key.
#[wasm_bindgen(js_name = prepareDecoder)]
pub fn prepare_decoder(row: &[u8]) -> Result<(), JsValue> {
    decode_record(&parse_row(row)?.into_sample().to_bytes()).map(drop)
}

#[wasm_bindgen(js_name = decodeRecord, unchecked_return_type = "DecodedRecord")]
pub fn decode_record(row: &[u8]) -> Result<JsValue, JsValue> {
    match parse_row(row)?.find_record() {
        Ok(outcome) => {
            let version = outcome.version();
            convert_to_js(&outcome.record().map_or(DecodedRecord::NotFound { version }, |record| {
                DecodedRecord::Found {
                    version,
                    title: record.title.as_deref(),
                    value: Bytes::new(&record.value),
                    format: record.declaration.format.map(ValueFormat::as_str),
                    language: record.declaration.language.as_ref().map(LanguageTag::as_str),
                }
            }))
        }
        Err(refusal) => convert_to_js(&DecodedRecord::Refused { refusal: refusal.into() }),
    }
}

/// Returns the refusal for work that has missed its deadline.
#[wasm_bindgen(js_name = getDecodingTimeoutRefusal, unchecked_return_type = "Refusal")]
pub fn get_decoding_timeout_refusal() -> Result<JsValue, JsValue> {
    convert_to_js(&Refusal::from(tpir_client::Refusal::new(tpir_client::RefusalReason::DecodingTimedOut, 0)))
}

/// Does the same work in every call, so that its duration shows the speed of the device.
#[wasm_bindgen(js_name = runReferenceWorkload)]
pub fn run_reference_workload() {
    let block = [0; 1024];
    (0..REFERENCE_BLOCK_COUNT).for_each(|_| _ = black_box(blake3::hash(black_box(&block))));
}

//! Bindings of [`tpir_search::Search`].

use std::time::Duration;

use serde::Serialize;
use serde_bytes::ByteBuf;
use tpir_search::{SearchStep, measure_round_delay};
use wasm_bindgen::prelude::*;

use crate::convert_to_js;

#[derive(Serialize)]
struct SearchHit {
    key: String,
    title: String,
}

/// Declared in `web/src/types.ts`.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct SearchResults {
    hits: Vec<SearchHit>,
    is_exhaustive: bool,
    is_approximate: bool,
}

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn get_time_ms() -> f64;
}

const ENDED_MESSAGE: &str = "the search has ended";

#[wasm_bindgen]
pub struct Search(Option<tpir_search::Search>);

#[wasm_bindgen]
impl Search {
    #[wasm_bindgen(constructor)]
    pub fn new(term: &str) -> Self {
        Self(Some(tpir_search::Search::new(term)))
    }

    #[wasm_bindgen(js_name = measureRoundDelayMs)]
    pub fn measure_round_delay_ms() -> u32 {
        measure_round_delay(|| Duration::from_secs_f64(get_time_ms() / 1000.0)).as_millis() as u32
    }

    #[wasm_bindgen(js_name = listKeys, unchecked_return_type = "Uint8Array[]")]
    pub fn list_keys(&self) -> Result<JsValue, JsValue> {
        let keys = self.0.as_ref().ok_or_else(|| JsError::new(ENDED_MESSAGE))?.list_keys();
        convert_to_js(&keys.into_iter().map(ByteBuf::from).collect::<Vec<_>>())
    }

    /// Returns the results after the last round, and `undefined` before it.
    pub fn advance(
        &mut self,
        #[wasm_bindgen(unchecked_param_type = "(Uint8Array | undefined)[]")] values: JsValue,
    ) -> Result<JsValue, JsValue> {
        let values: Vec<Option<ByteBuf>> = serde_wasm_bindgen::from_value(values)?;
        let values: Vec<_> = values.into_iter().map(|value| value.map(ByteBuf::into_vec)).collect();
        let search = self.0.take().ok_or_else(|| JsError::new(ENDED_MESSAGE))?;
        match search.advance(&values).map_err(JsError::from)? {
            SearchStep::Continue(search) => {
                self.0 = Some(search);
                Ok(JsValue::UNDEFINED)
            }
            SearchStep::Done(tpir_search::SearchResults { hits, is_exhaustive, is_approximate }) => {
                let hits = hits
                    .into_iter()
                    .map(|hit| SearchHit { key: String::from_utf8_lossy(&hit.key).into(), title: hit.title });
                convert_to_js(&SearchResults { hits: hits.collect(), is_exhaustive, is_approximate })
            }
        }
    }
}

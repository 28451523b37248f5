//! Bindings of [`TitleSearch`].

use std::time::Duration;

use serde::Serialize;
use serde_bytes::{ByteBuf, Bytes};
use tpir_client::SearchError;
use tpir_client::sans_io::TitleSearch;
use tpir_search::measure_round_delay;
use wasm_bindgen::prelude::*;

use crate::convert_to_js;
use crate::record::parse_row;

#[wasm_bindgen(typescript_custom_section)]
const SEARCH_STEP_TYPE: &str = r#"
export type SearchStep =
  | { kind: "continue"; keys: Uint8Array[] }
  | { kind: "done"; results: { hits: { key: string; title: string }[]; isExhaustive: boolean; isApproximate: boolean } }
  | { kind: "refused"; code: string; message: string };
"#;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "camelCase")]
enum SearchStep<'a> {
    Continue { keys: Vec<&'a Bytes> },
    Done { results: SearchResults },
    Refused { code: &'a str, message: String },
}

#[derive(Serialize)]
struct SearchHit {
    key: String,
    title: String,
}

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

#[wasm_bindgen]
pub struct Search(Option<TitleSearch>);

#[wasm_bindgen]
impl Search {
    #[wasm_bindgen(constructor)]
    pub fn new(term: &str) -> Self {
        Self(Some(TitleSearch::new(term)))
    }

    #[wasm_bindgen(js_name = measureRoundDelayMs)]
    pub fn measure_round_delay_ms() -> u32 {
        measure_round_delay(|| Duration::from_secs_f64(get_time_ms() / 1000.0)).as_millis() as u32
    }

    /// Returns the keys of the first round, which are the same for every term.
    #[wasm_bindgen(js_name = listFirstKeys, unchecked_return_type = "Uint8Array[]")]
    pub fn list_first_keys() -> Result<JsValue, JsValue> {
        convert_to_js(&list_keys(&TitleSearch::new("")))
    }

    /// Consumes the fetched row of each key of the round, in order.
    #[wasm_bindgen(unchecked_return_type = "SearchStep")]
    pub fn advance(
        &mut self,
        #[wasm_bindgen(unchecked_param_type = "Uint8Array[]")] rows: JsValue,
    ) -> Result<JsValue, JsValue> {
        let rows: Vec<ByteBuf> = serde_wasm_bindgen::from_value(rows)?;
        let rows = rows.iter().map(|row| parse_row(row)).collect::<Result<Vec<_>, _>>()?;
        let search = self.0.take().ok_or_else(|| JsError::new("the search has ended"))?;
        if !search.is_last_round(&rows) {
            return convert_to_js(&SearchStep::Continue { keys: list_keys(self.0.insert(search.advance(rows))) });
        }
        match search.finish(rows) {
            Ok(tpir_search::SearchResults { hits, is_exhaustive, is_approximate }) => {
                let hits = hits
                    .into_iter()
                    .map(|hit| SearchHit { key: String::from_utf8_lossy(&hit.key).into(), title: hit.title });
                let results = SearchResults { hits: hits.collect(), is_exhaustive, is_approximate };
                convert_to_js(&SearchStep::Done { results })
            }
            Err(SearchError::Refused(refusal)) => {
                convert_to_js(&SearchStep::Refused { code: refusal.reason.get_code(), message: refusal.to_string() })
            }
            Err(error) => Err(JsError::from(error).into()),
        }
    }
}

fn list_keys(search: &TitleSearch) -> Vec<&Bytes> {
    search.keys().iter().map(|key| Bytes::new(key)).collect()
}

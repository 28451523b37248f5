//! Bindings of [`TitleSearch`].

use std::time::Duration;

use serde::Serialize;
use serde_bytes::ByteBuf;
use tpir_client::SearchError;
use tpir_client::sans_io::{FIRST_SEARCH_KEYS, TitleSearch};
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
    Continue { keys: Vec<ByteBuf> },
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
pub struct Search {
    term: String,
    /// `None` before the first round has ended.
    search: Option<TitleSearch>,
}

#[wasm_bindgen]
impl Search {
    #[wasm_bindgen(constructor)]
    pub fn new(term: &str) -> Self {
        Self { term: term.into(), search: None }
    }

    #[wasm_bindgen(js_name = measureRoundDelayMs)]
    pub fn measure_round_delay_ms() -> u32 {
        measure_round_delay(|| Duration::from_secs_f64(get_time_ms() / 1000.0)).as_millis() as u32
    }

    /// Returns the keys of the first round, which are the same for every term.
    #[wasm_bindgen(js_name = listFirstKeys, unchecked_return_type = "Uint8Array[]")]
    pub fn list_first_keys() -> Result<JsValue, JsValue> {
        convert_to_js(&Vec::from_iter(FIRST_SEARCH_KEYS.map(ByteBuf::from)))
    }

    /// Consumes the fetched row of each key of the round, in order.
    #[wasm_bindgen(unchecked_return_type = "SearchStep")]
    pub fn advance(
        &mut self,
        #[wasm_bindgen(unchecked_param_type = "Uint8Array[]")] rows: JsValue,
    ) -> Result<JsValue, JsValue> {
        let rows: Vec<ByteBuf> = serde_wasm_bindgen::from_value(rows)?;
        let rows = rows.iter().map(|row| parse_row(row)).collect::<Result<Vec<_>, _>>()?;
        let step = match self.search.take() {
            None => TitleSearch::new(&self.term, rows).map(|search| SearchStep::Continue {
                keys: self.search.insert(search).list_keys().into_iter().map(ByteBuf::from).collect(),
            }),
            Some(search) => search.rank_titles(rows).map(|results| SearchStep::Done { results: results.into() }),
        };
        match step {
            Ok(step) => convert_to_js(&step),
            Err(SearchError::Refused(refusal)) => {
                convert_to_js(&SearchStep::Refused { code: refusal.reason.get_code(), message: refusal.to_string() })
            }
            Err(error) => Err(JsError::from(error).into()),
        }
    }
}

impl From<tpir_search::SearchResults> for SearchResults {
    fn from(tpir_search::SearchResults { hits, is_exhaustive, is_approximate }: tpir_search::SearchResults) -> Self {
        let hits =
            hits.into_iter().map(|hit| SearchHit { key: String::from_utf8_lossy(&hit.key).into(), title: hit.title });
        Self { hits: hits.collect(), is_exhaustive, is_approximate }
    }
}

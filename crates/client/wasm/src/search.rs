//! Bindings of [`sans_io::TitleSearch`].

use serde::Serialize;
use serde_bytes::ByteBuf;
use tpir_client::SearchError;
use tpir_client::sans_io;
use tpir_search::measure_round_delay;
use wasm_bindgen::prelude::*;

use crate::conversion::{Refusal, convert_to_duration, convert_to_js, parse_row};

#[wasm_bindgen(typescript_custom_section)]
const RANKING_TYPE: &str = r#"
type SearchFlag = "isExhaustive" | "isApproximate" | "isWeak";
export type Ranking =
  | { kind: "done"; results: { hits: { key: string; title: string; distinction?: string }[] } & Record<SearchFlag, boolean> }
  | { kind: "refused"; refusal: Refusal };
"#;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "camelCase")]
enum Ranking {
    Done { results: SearchResults },
    Refused { refusal: Refusal },
}

#[derive(Serialize)]
struct SearchHit {
    key: String,
    title: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    distinction: String,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct SearchResults {
    hits: Vec<SearchHit>,
    is_exhaustive: bool,
    is_approximate: bool,
    is_weak: bool,
}

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn get_time_ms() -> f64;
}

#[wasm_bindgen(js_name = measureRoundDelayMs)]
pub fn measure_round_delay_ms() -> u32 {
    measure_round_delay(|| convert_to_duration(get_time_ms())).as_millis() as u32
}

#[wasm_bindgen]
pub struct TitleSearch(sans_io::TitleSearch);

#[wasm_bindgen]
impl TitleSearch {
    #[wasm_bindgen(constructor)]
    pub fn new(public_page: &[u8]) -> Result<TitleSearch, JsError> {
        Ok(Self(sans_io::TitleSearch::new(parse_row(public_page)?)?))
    }

    /// Consumes the search.
    #[wasm_bindgen(js_name = chooseKeys)]
    pub fn choose_keys(self, term: &str) -> Vec<u8> {
        self.0.choose_keys(term).to_bytes()
    }

    /// Adds `prefix` to the filter of the ranking. Deserializing a whole filter would enlarge the module.
    #[wasm_bindgen(js_name = addFilterPrefix)]
    pub fn add_filter_prefix(&mut self, prefix: String, is_preference: bool, is_excluded: bool) {
        let selection = if is_preference { &mut self.0.filter.prefer } else { &mut self.0.filter.only };
        if is_excluded { &mut selection.excluded_prefixes } else { &mut selection.prefixes }.push(prefix);
    }

    /// Consumes the search.
    #[wasm_bindgen(js_name = rankTitles, unchecked_return_type = "Ranking")]
    pub fn rank_titles(
        self,
        term: &str,
        #[wasm_bindgen(unchecked_param_type = "Uint8Array[]")] rows: JsValue,
    ) -> Result<JsValue, JsValue> {
        let rows: Vec<ByteBuf> = serde_wasm_bindgen::from_value(rows)?;
        let rows = rows.iter().map(|row| parse_row(row)).collect::<Result<Vec<_>, _>>()?;
        convert_to_js(&match self.0.rank_titles(term, rows) {
            Ok(results) => Ranking::Done { results: results.into() },
            Err(SearchError::Refused(refusal)) => Ranking::Refused { refusal: refusal.into() },
            Err(error) => return Err(JsError::from(error).into()),
        })
    }
}

impl From<tpir_search::SearchResults> for SearchResults {
    fn from(results: tpir_search::SearchResults) -> Self {
        let tpir_search::SearchResults { hits, is_exhaustive, is_approximate, is_weak } = results;
        let hits = hits.into_iter().map(|hit| SearchHit {
            key: String::from_utf8_lossy(&hit.key).into(),
            title: hit.title,
            distinction: hit.distinction,
        });
        Self { hits: hits.collect(), is_exhaustive, is_approximate, is_weak }
    }
}

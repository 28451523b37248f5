//! Bindings of [`sans_io::Planner`].

use serde::Serialize;
use serde_bytes::ByteBuf;
use tpir_client::FetchedRow;
use tpir_client::sans_io::{self, SearchKeys, run_deferred_code};
use wasm_bindgen::prelude::*;

use crate::conversion::{Refusal, convert_to_js, convert_to_milliseconds, parse_milliseconds};
use crate::exchange::{Exchange, ExchangeEvent, OutgoingRequest};

#[wasm_bindgen(typescript_custom_section)]
const PLANNER_STEP_TYPE: &str = r#"
export type PlannerStep =
  | { kind: "send" }
  | { kind: "wait"; untilMs: number }
  | { kind: "persistFloor"; version: bigint }
  | { kind: "refuse"; refusal: Refusal }
  | { kind: "return" }
  | { kind: "findRecord"; row: Uint8Array; decodingDelayMs: number }
  | { kind: "chooseKeys"; publicPage: Uint8Array }
  | { kind: "rankTitles"; publicPage: Uint8Array; rows: Uint8Array[] };
"#;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum PlannerStep {
    Send,
    Wait { until_ms: f64 },
    PersistFloor { version: u64 },
    Refuse { refusal: Refusal },
    Return,
    FindRecord { row: ByteBuf, decoding_delay_ms: f64 },
    ChooseKeys { public_page: ByteBuf },
    RankTitles { public_page: ByteBuf, rows: Vec<ByteBuf> },
}

#[wasm_bindgen]
pub struct Planner {
    inner: sans_io::Planner,
    unsent_exchange: Option<Exchange>,
}

impl From<sans_io::Planner> for Planner {
    fn from(inner: sans_io::Planner) -> Self {
        Self { inner, unsent_exchange: None }
    }
}

impl Planner {
    fn offer_exchange(&mut self, exchange: Exchange) -> PlannerStep {
        self.unsent_exchange = Some(exchange);
        PlannerStep::Send
    }
}

#[wasm_bindgen]
impl Planner {
    #[wasm_bindgen(unchecked_return_type = "PlannerStep")]
    pub fn poll(&mut self, now_ms: f64) -> Result<JsValue, JsValue> {
        use sans_io::PlannerStep as Step;
        let encode_row = |row: &FetchedRow| ByteBuf::from(row.to_bytes());
        convert_to_js(&match self.inner.poll(parse_milliseconds(now_ms)?) {
            Step::Send(exchange) => self.offer_exchange(exchange.into()),
            Step::SendToRelay(exchange) => self.offer_exchange(exchange.into()),
            Step::WaitUntil(time) => PlannerStep::Wait { until_ms: convert_to_milliseconds(time) },
            Step::PersistFloor(version) => PlannerStep::PersistFloor { version },
            Step::Refuse(refusal) => PlannerStep::Refuse { refusal: refusal.into() },
            Step::Return => PlannerStep::Return,
            Step::FindRecord(row) => PlannerStep::FindRecord {
                row: encode_row(&row),
                decoding_delay_ms: convert_to_milliseconds(row.compute_decoding_delay()),
            },
            Step::ChooseKeys { public_page } => PlannerStep::ChooseKeys { public_page: encode_row(&public_page) },
            Step::RankTitles { public_page, rows } => PlannerStep::RankTitles {
                public_page: encode_row(&public_page),
                rows: rows.iter().map(encode_row).collect(),
            },
        })
    }

    /// Returns the exchange of the `send` step that `poll` has just returned.
    #[wasm_bindgen(js_name = takeExchange)]
    pub fn take_exchange(&mut self) -> Result<Exchange, JsError> {
        self.unsent_exchange.take().ok_or_else(|| JsError::new("the latest step is not `send`"))
    }

    /// See [`sans_io::Planner::take_query_prefix`].
    #[wasm_bindgen(
        js_name = takeQueryPrefix,
        unchecked_return_type = "Extract<OutgoingRequest, { relayUrl: string }> | undefined"
    )]
    pub fn take_query_prefix(&mut self) -> Result<JsValue, JsValue> {
        let request = self.inner.take_query_prefix();
        request.map_or(Ok(JsValue::UNDEFINED), |request| convert_to_js(&OutgoingRequest::from(&request)))
    }

    #[wasm_bindgen(js_name = getDeadlineMs)]
    pub fn get_deadline_ms(&self) -> f64 {
        convert_to_milliseconds(self.inner.get_deadline())
    }

    /// See [`sans_io::Planner::get_verified_version`].
    #[wasm_bindgen(js_name = getVerifiedVersion)]
    pub fn get_verified_version(&self) -> Option<u64> {
        self.inner.get_verified_version()
    }

    /// Consumes `event`.
    #[wasm_bindgen(js_name = handleEvent)]
    pub fn handle_event(&mut self, event: ExchangeEvent) {
        self.inner.handle_event(event.0);
    }

    /// `keys` is absent if the decoder was late.
    #[wasm_bindgen(js_name = handleKeys)]
    pub fn handle_keys(&mut self, keys: Option<Vec<u8>>, now_ms: f64) -> Result<(), JsError> {
        let now = parse_milliseconds(now_ms)?;
        run_deferred_code(|| self.inner.handle_keys(keys.as_deref().and_then(SearchKeys::from_bytes), now));
        Ok(())
    }
}

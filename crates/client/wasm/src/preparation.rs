//! The rounds of downloads that precede a first lookup or search.

use std::time::Duration;

use tpir_client::{MatrixId, sans_io};
use wasm_bindgen::prelude::*;

use crate::conversion::parse_milliseconds;
use crate::exchange::Exchange;
use crate::seed::generate_seed;

#[wasm_bindgen]
pub struct Preparation {
    session: sans_io::Session,
    matrices: &'static [MatrixId],
    remaining_round_count: u32,
}

impl Preparation {
    pub(crate) fn new(session: sans_io::Session, matrices: &'static [MatrixId]) -> Self {
        Self { session, matrices, remaining_round_count: sans_io::Session::MAX_RELAYED_PREPARATION_ROUND_COUNT }
    }
}

#[wasm_bindgen]
impl Preparation {
    /// Call it again once the returned exchanges have finished, until it returns none.
    #[wasm_bindgen(js_name = startRound)]
    pub fn start_round(&mut self, now_ms: f64) -> Result<Vec<Exchange>, JsError> {
        let now = parse_milliseconds(now_ms)?;
        Ok(sans_io::run_deferred_code(|| self.create_exchanges(now)))
    }
}

impl Preparation {
    fn create_exchanges(&mut self, now: Duration) -> Vec<Exchange> {
        let session = &self.session;
        let Some(remaining_round_count) = self.remaining_round_count.checked_sub(1) else { return Vec::new() };
        if let Some(exchanges) = session.prepare_relayed(self.matrices, generate_seed(), now) {
            self.remaining_round_count = remaining_round_count;
            return exchanges.into_iter().map(Exchange::from).collect();
        }
        self.remaining_round_count = 0;
        let requests = session.prepare(self.matrices, generate_seed(), now).into_iter();
        requests.map(|request| sans_io::Exchange::new(session.clone(), request, now).into()).collect()
    }
}

//! Bindings of [`Reader`] and its [`sans_io::Session`].

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tpir_client::sans_io::{self, Floor, LookupOptions, PreparedQuery, Reader, run_deferred_code};
use tpir_client::{ClientConfig, EndpointPolicy, MatrixId, OUTDATED_CONFIG_MESSAGE};
use wasm_bindgen::prelude::*;

use crate::clock::Clock;
use crate::conversion::{convert_to_js, convert_to_milliseconds, parse_milliseconds};
use crate::exchange::Exchange;
use crate::planner::Planner;
use crate::preparation::Preparation;
use crate::seed::generate_seed;

/// A [`sans_io::RootRecord`].
#[derive(Serialize, Deserialize)]
struct RootRecord {
    name: String,
    bytes: ByteBuf,
}

/// The state that one client's lookups share.
#[wasm_bindgen]
pub struct Session {
    reader: Reader,
    clock: Clock,
    /// JavaScript never has a handle of these. The next operation of the kind takes its own.
    prepared_lookup: Option<PreparedQuery>,
    prepared_search: Option<PreparedQuery>,
}

#[wasm_bindgen]
impl Session {
    /// `clock_offset_ms` is added to the device's wall clock.
    #[wasm_bindgen(constructor)]
    pub fn new(
        config: JsValue,
        uses_browser_urls: bool,
        timeout_ms: Option<f64>,
        clock_offset_ms: Option<f64>,
    ) -> Result<Session, JsValue> {
        let config: ClientConfig = serde_wasm_bindgen::from_value(config)?;
        let policy = if uses_browser_urls { EndpointPolicy::Browser } else { EndpointPolicy::Sticky };
        let clock = Clock::default();
        clock.set_offset(clock_offset_ms.unwrap_or(0.0))?;
        let session = sans_io::Session::with_relays(&config, policy, clock.create_reader()).map_err(JsError::from)?;
        let timeout = timeout_ms.map_or(Ok(LookupOptions::default().timeout), parse_milliseconds)?;
        let reader = Reader { session, floor: Floor::default(), timeout, generate_seed };
        Ok(Self { reader, clock, prepared_lookup: None, prepared_search: None })
    }

    #[wasm_bindgen(js_name = setClockOffsetMs)]
    pub fn set_clock_offset_ms(&self, offset_ms: f64) -> Result<(), JsError> {
        self.clock.set_offset(offset_ms)
    }

    #[wasm_bindgen(js_name = getFloor)]
    pub fn get_floor(&self) -> u64 {
        self.reader.floor.get()
    }

    #[wasm_bindgen(js_name = raiseFloor)]
    pub fn raise_floor(&self, version: u64) {
        self.reader.floor.raise(version);
    }

    #[wasm_bindgen(js_name = exportReservations)]
    pub fn export_reservations(&self, now_ms: f64) -> Result<Option<Vec<u8>>, JsError> {
        Ok(self.reader.floor.export_reservations(parse_milliseconds(now_ms)?))
    }

    #[wasm_bindgen(js_name = importReservations)]
    pub fn import_reservations(
        &self,
        #[wasm_bindgen(unchecked_param_type = "Uint8Array[]")] exports: JsValue,
        now_ms: f64,
    ) -> Result<(), JsValue> {
        let exports: Vec<ByteBuf> = serde_wasm_bindgen::from_value(exports)?;
        self.reader.floor.import_reservations(&exports, parse_milliseconds(now_ms)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = isFloorContended)]
    pub fn is_floor_contended(&self, now_ms: f64) -> Result<bool, JsError> {
        Ok(self.reader.floor.is_contended(parse_milliseconds(now_ms)?))
    }

    #[wasm_bindgen(js_name = getTimeoutMs)]
    pub fn get_timeout_ms(&self) -> f64 {
        convert_to_milliseconds(self.reader.timeout)
    }

    #[wasm_bindgen(js_name = getTrustRevision)]
    pub fn get_trust_revision(&self) -> u32 {
        self.reader.session.get_trust_revision()
    }

    #[wasm_bindgen(js_name = exportRootRecord, unchecked_return_type = "{ name: string; bytes: Uint8Array }")]
    pub fn export_root_record(&self) -> Result<JsValue, JsValue> {
        run_deferred_code(|| {
            let sans_io::RootRecord { name, bytes } = self.reader.session.export_root_record();
            convert_to_js(&RootRecord { name, bytes: bytes.into() })
        })
    }

    #[wasm_bindgen(js_name = importRootRecords)]
    pub fn import_root_records(
        &self,
        #[wasm_bindgen(unchecked_param_type = "{ name: string; bytes: Uint8Array }[]")] records: JsValue,
    ) -> Result<(), JsValue> {
        run_deferred_code(|| {
            let records: Vec<RootRecord> = serde_wasm_bindgen::from_value(records)?;
            let convert_record = |RootRecord { name, bytes }| sans_io::RootRecord { name, bytes: bytes.into_vec() };
            let records = Vec::from_iter(records.into_iter().map(convert_record));
            Ok(self.reader.session.import_root_records(&records).map_err(JsError::from)?)
        })
    }

    /// Returns the CA that now authenticates the operator with id `operator`.
    #[wasm_bindgen(js_name = getCaCertificatePem)]
    pub fn get_ca_certificate_pem(&self, operator: u8) -> Option<String> {
        let trust = run_deferred_code(|| self.reader.session.get_trust());
        Some(trust.operators.iter().find(|descriptor| descriptor.id.get() == operator)?.ca_certificate_pem.clone())
    }

    #[wasm_bindgen(js_name = isKeyRevoked)]
    pub fn is_key_revoked(&self, public_key: &[u8]) -> bool {
        run_deferred_code(|| self.reader.session.get_trust().is_key_revoked(public_key))
    }

    /// Returns what to tell the user if the operators have changed in a way that this session does not follow.
    #[wasm_bindgen(js_name = getOutdatedConfigMessage)]
    pub fn get_outdated_config_message(&self) -> Option<String> {
        self.reader.session.is_config_outdated().then(|| OUTDATED_CONFIG_MESSAGE.into())
    }

    /// `operation` is `"search"`, `"get"`, or absent for both.
    #[wasm_bindgen(js_name = startPreparation)]
    pub fn start_preparation(&self, operation: Option<String>) -> Result<Preparation, JsError> {
        let matrices: &'static [MatrixId] = match operation.as_deref() {
            None => &[MatrixId::Index, MatrixId::Records],
            Some("search") => &[MatrixId::Index],
            Some("get") => &[MatrixId::Records],
            Some(_) => return Err(JsError::new(r#"operation must be "search", "get" or absent"#)),
        };
        Ok(Preparation::new(self.reader.session.clone(), matrices))
    }

    /// See [`sans_io::Session::prepare_query`]. It discards an earlier query of the same kind.
    #[wasm_bindgen(js_name = prepareQuery)]
    pub fn prepare_query(&mut self, is_search: bool, now_ms: f64) -> Result<Option<Exchange>, JsError> {
        let matrix = if is_search { MatrixId::Index } else { MatrixId::Records };
        let now = parse_milliseconds(now_ms)?;
        let (query, exchange) =
            run_deferred_code(|| self.reader.session.prepare_query(matrix, generate_seed(), now)).unzip();
        *if is_search { &mut self.prepared_search } else { &mut self.prepared_lookup } = query;
        Ok(exchange.flatten().map(Exchange::from))
    }

    #[wasm_bindgen(js_name = importView)]
    pub fn import_view(&self, relay_url: &str, body: &[u8], latency_ms: f64, now_ms: f64) -> Result<(), JsError> {
        self.reader.session.import_view(relay_url, body, parse_milliseconds(latency_ms)?, parse_milliseconds(now_ms)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = importRateLimit)]
    pub fn import_rate_limit(&self, relay_url: &str, retry_after: Option<String>, now_ms: f64) -> Result<(), JsError> {
        self.reader.session.import_rate_limit(relay_url, retry_after.as_deref(), parse_milliseconds(now_ms)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = startLookup)]
    pub fn start_lookup(&mut self, key: &[u8], min_version: u64, now_ms: f64) -> Result<Planner, JsError> {
        let planner = self.reader.start_lookup(key, min_version, None, parse_milliseconds(now_ms)?).with_query_prefix();
        Ok(self.prepared_lookup.take().into_iter().fold(planner, sans_io::Planner::with_prepared_query).into())
    }

    #[wasm_bindgen(js_name = startSearch)]
    pub fn start_search(&mut self, now_ms: f64) -> Result<Planner, JsError> {
        let now = parse_milliseconds(now_ms)?;
        let planner = run_deferred_code(|| self.reader.start_search(now));
        Ok(self.prepared_search.take().into_iter().fold(planner, sans_io::Planner::with_prepared_query).into())
    }
}

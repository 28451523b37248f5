//! Bindings of [`tpir_client::sans_io`].

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};
use tpir_client::sans_io::{self, Floor, LookupOptions, Step};
use tpir_client::{ClientConfig, EndpointPolicy, MatrixId};
use wasm_bindgen::prelude::*;

use crate::request::{OutgoingRequest, RequestTable};
use crate::{convert_to_js, parse_milliseconds};

#[wasm_bindgen(typescript_custom_section)]
const LOOKUP_STEP_TYPE: &str = r#"
export type LookupStep =
  | { kind: "send"; request: OutgoingRequest }
  | { kind: "wait"; untilMs: number }
  | { kind: "persistFloor"; version: bigint }
  | { kind: "fetched"; row: Uint8Array; decodingDelayMs: number }
  | { kind: "refused"; code: string; message: string };
"#;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum LookupStep<'a> {
    Send { request: OutgoingRequest },
    Wait { until_ms: f64 },
    PersistFloor { version: u64 },
    Fetched { row: &'a Bytes, decoding_delay_ms: u32 },
    Refused { code: &'a str, message: String },
}

/// A [`sans_io::RootRecord`].
#[derive(Serialize, Deserialize)]
struct RootRecord {
    name: String,
    bytes: ByteBuf,
}

/// The state that one client's lookups share.
#[wasm_bindgen]
pub struct Session {
    inner: sans_io::Session,
    floor: Floor,
}

#[wasm_bindgen]
impl Session {
    #[wasm_bindgen(constructor)]
    pub fn new(config: JsValue, uses_browser_urls: bool) -> Result<Session, JsValue> {
        let config: ClientConfig = serde_wasm_bindgen::from_value(config)?;
        let policy = if uses_browser_urls { EndpointPolicy::Browser } else { EndpointPolicy::Sticky };
        Ok(Self { inner: sans_io::Session::new(&config, policy).map_err(JsError::from)?, floor: Floor::default() })
    }

    #[wasm_bindgen(js_name = raiseFloor)]
    pub fn raise_floor(&self, version: u64) {
        self.floor.raise(version);
    }

    #[wasm_bindgen(js_name = getTrustRevision)]
    pub fn get_trust_revision(&self) -> u32 {
        self.inner.get_trust_revision()
    }

    #[wasm_bindgen(js_name = exportRootRecord, unchecked_return_type = "{ name: string; bytes: Uint8Array }")]
    pub fn export_root_record(&self) -> Result<JsValue, JsValue> {
        let sans_io::RootRecord { name, bytes } = self.inner.export_root_record();
        convert_to_js(&RootRecord { name, bytes: bytes.into() })
    }

    #[wasm_bindgen(js_name = importRootRecords)]
    pub fn import_root_records(
        &self,
        #[wasm_bindgen(unchecked_param_type = "{ name: string; bytes: Uint8Array }[]")] records: JsValue,
    ) -> Result<(), JsValue> {
        let records: Vec<RootRecord> = serde_wasm_bindgen::from_value(records)?;
        let convert_record = |RootRecord { name, bytes }| sans_io::RootRecord { name, bytes: bytes.into_vec() };
        let records = Vec::from_iter(records.into_iter().map(convert_record));
        Ok(self.inner.import_root_records(&records).map_err(JsError::from)?)
    }

    /// Returns the CA that now authenticates the operator with id `operator`.
    #[wasm_bindgen(js_name = getCaCertificatePem)]
    pub fn get_ca_certificate_pem(&self, operator: u8) -> Option<String> {
        let trust = self.inner.get_trust();
        Some(trust.operators.iter().find(|descriptor| descriptor.id.get() == operator)?.ca_certificate_pem.clone())
    }

    #[wasm_bindgen(js_name = isKeyRevoked)]
    pub fn is_key_revoked(&self, public_key: &[u8]) -> bool {
        self.inner.get_trust().is_key_revoked(public_key)
    }

    /// `operation` is `"search"`, `"get"`, or absent for both.
    #[wasm_bindgen(js_name = startPreparation)]
    pub fn start_preparation(&self, operation: Option<String>, now_ms: f64) -> Result<Preparation, JsError> {
        let matrices: &[MatrixId] = match operation.as_deref() {
            None => &[MatrixId::Index, MatrixId::Records],
            Some("search") => &[MatrixId::Index],
            Some("get") => &[MatrixId::Records],
            Some(_) => return Err(JsError::new(r#"operation must be "search", "get" or absent"#)),
        };
        let unsent_requests = self.inner.prepare(matrices, generate_seed()?, parse_milliseconds(now_ms)?);
        Ok(Preparation { unsent_requests, requests: RequestTable::new(self.inner.clone()) })
    }

    #[wasm_bindgen(js_name = startLookup)]
    pub fn start_lookup(
        &self,
        key: &[u8],
        min_version: u64,
        timeout_ms: Option<f64>,
        now_ms: f64,
    ) -> Result<Lookup, JsError> {
        Ok(self.wrap_lookup(self.create_lookup(key, min_version, timeout_ms, now_ms)?))
    }

    #[wasm_bindgen(js_name = startPinnedLookup)]
    pub fn start_pinned_lookup(
        &self,
        key: &[u8],
        pin: &VersionPin,
        timeout_ms: Option<f64>,
        now_ms: f64,
    ) -> Result<Lookup, JsError> {
        Ok(self.wrap_lookup(self.create_lookup(key, 0, timeout_ms, now_ms)?.with_pin(pin.0.clone())))
    }
}

impl Session {
    fn create_lookup(
        &self,
        key: &[u8],
        min_version: u64,
        timeout_ms: Option<f64>,
        now_ms: f64,
    ) -> Result<sans_io::Lookup, JsError> {
        let timeout = timeout_ms.map_or(Ok(LookupOptions::default().timeout), parse_milliseconds)?;
        let (options, now) = (LookupOptions { min_version, timeout }, parse_milliseconds(now_ms)?);
        Ok(sans_io::Lookup::new(self.inner.clone(), self.floor.clone(), key, options, generate_seed()?, now))
    }

    fn wrap_lookup(&self, inner: sans_io::Lookup) -> Lookup {
        Lookup { inner, requests: RequestTable::new(self.inner.clone()) }
    }
}

/// Keeps the lookups of one search at one version.
#[wasm_bindgen]
#[derive(Default)]
pub struct VersionPin(sans_io::VersionPin);

#[wasm_bindgen]
impl VersionPin {
    #[wasm_bindgen(constructor)]
    pub fn new() -> Self {
        Self::default()
    }

    /// Lets a restarted search choose another version.
    pub fn renew(&mut self) {
        self.0 = self.0.renew();
    }
}

/// One lookup. It must outlive its requests, whose replies update the session even after the result.
#[wasm_bindgen]
pub struct Lookup {
    inner: sans_io::Lookup,
    requests: RequestTable,
}

#[wasm_bindgen]
impl Lookup {
    #[wasm_bindgen(unchecked_return_type = "LookupStep")]
    pub fn poll(&mut self, now_ms: f64) -> Result<JsValue, JsValue> {
        match self.inner.poll(parse_milliseconds(now_ms)?) {
            Step::Send(request) => convert_to_js(&LookupStep::Send { request: self.requests.add_request(request) }),
            Step::WaitUntil(time) => convert_to_js(&LookupStep::Wait { until_ms: time.as_secs_f64() * 1000.0 }),
            Step::PersistFloor(version) => convert_to_js(&LookupStep::PersistFloor { version }),
            Step::Done(Ok(row)) => convert_to_js(&LookupStep::Fetched {
                row: Bytes::new(&row.to_bytes()),
                decoding_delay_ms: row.compute_decoding_delay().as_millis() as u32,
            }),
            Step::Done(Err(refusal)) => {
                convert_to_js(&LookupStep::Refused { code: refusal.reason.get_code(), message: refusal.to_string() })
            }
        }
    }

    /// Records that bytes of a reply arrived.
    #[wasm_bindgen(js_name = handleProgress)]
    pub fn handle_progress(&self, request_index: usize, now_ms: f64) -> Result<(), JsError> {
        self.requests.handle_progress(request_index, now_ms)
    }

    /// `body` is absent if the request failed.
    #[wasm_bindgen(js_name = handleReply)]
    pub fn handle_reply(&mut self, request_index: usize, body: Option<Vec<u8>>, now_ms: f64) -> Result<(), JsError> {
        self.inner.handle_event(self.requests.handle_reply(request_index, body, now_ms)?);
        Ok(())
    }
}

/// The requests of [`sans_io::Session::prepare`]. It must outlive them.
#[wasm_bindgen]
pub struct Preparation {
    unsent_requests: Vec<sans_io::Request>,
    requests: RequestTable,
}

#[wasm_bindgen]
impl Preparation {
    #[wasm_bindgen(js_name = takeRequests, unchecked_return_type = "OutgoingRequest[]")]
    pub fn take_requests(&mut self) -> Result<JsValue, JsValue> {
        convert_to_js(&Vec::from_iter(self.unsent_requests.drain(..).map(|request| self.requests.add_request(request))))
    }

    #[wasm_bindgen(js_name = handleProgress)]
    pub fn handle_progress(&self, request_index: usize, now_ms: f64) -> Result<(), JsError> {
        self.requests.handle_progress(request_index, now_ms)
    }

    #[wasm_bindgen(js_name = handleReply)]
    pub fn handle_reply(&mut self, request_index: usize, body: Option<Vec<u8>>, now_ms: f64) -> Result<(), JsError> {
        self.requests.handle_reply(request_index, body, now_ms).map(drop)
    }
}

/// The module keeps no generator between lookups: each seed comes from `crypto.getRandomValues`.
fn generate_seed() -> Result<[u8; 32], JsError> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    Ok(seed)
}

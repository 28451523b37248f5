//! Bindings of [`tpir_client::sans_io`].

use std::time::Duration;

use serde::Serialize;
use serde_bytes::Bytes;
use tpir_client::sans_io::{self, Floor, LookupOptions, RequestContext, Step};
use tpir_client::{ClientConfig, EndpointPolicy};
use wasm_bindgen::prelude::*;

use crate::convert_to_js;

const UNKNOWN_REQUEST_MESSAGE: &str = "request_index does not name an outstanding request";

#[wasm_bindgen(typescript_custom_section)]
const LOOKUP_STEP_TYPE: &str = r#"
export type LookupStep =
  | { kind: "send"; requestIndex: number; operator: number; endpoint: string; path: string;
      body: Uint8Array<ArrayBuffer>; maxReplyBytes: number; idleTimeoutMs: number; timeoutMs: number }
  | { kind: "wait"; untilMs: number }
  | { kind: "persistFloor"; version: bigint }
  | { kind: "fetched"; row: Uint8Array }
  | { kind: "refused"; code: string; message: string };
"#;

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum LookupStep<'a> {
    Send {
        request_index: u32,
        operator: u8,
        endpoint: &'a str,
        path: &'a str,
        body: &'a Bytes,
        max_reply_bytes: u32,
        idle_timeout_ms: f64,
        timeout_ms: f64,
    },
    Wait {
        until_ms: f64,
    },
    PersistFloor {
        version: u64,
    },
    Fetched {
        row: &'a Bytes,
    },
    Refused {
        code: &'a str,
        message: String,
    },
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
        // The module keeps no generator between lookups: each seed comes from `crypto.getRandomValues`.
        let mut seed = [0; 32];
        getrandom::fill(&mut seed)?;
        let timeout = timeout_ms.map_or(Ok(LookupOptions::default().timeout), parse_milliseconds)?;
        let (options, now) = (LookupOptions { min_version, timeout }, parse_milliseconds(now_ms)?);
        Ok(sans_io::Lookup::new(self.inner.clone(), self.floor.clone(), key, options, seed, now))
    }

    fn wrap_lookup(&self, inner: sans_io::Lookup) -> Lookup {
        Lookup { inner, session: self.inner.clone(), request_contexts: Vec::new() }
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
    session: sans_io::Session,
    /// By request index; `None` once the request has ended.
    request_contexts: Vec<Option<RequestContext>>,
}

#[wasm_bindgen]
impl Lookup {
    #[wasm_bindgen(unchecked_return_type = "LookupStep")]
    pub fn poll(&mut self, now_ms: f64) -> Result<JsValue, JsValue> {
        match self.inner.poll(parse_milliseconds(now_ms)?) {
            Step::Send(request) => {
                let request_index = self.request_contexts.len() as u32;
                self.request_contexts.push(Some(request.context));
                convert_to_js(&LookupStep::Send {
                    request_index,
                    operator: request.operator.get(),
                    endpoint: &request.endpoint,
                    path: request.path,
                    body: Bytes::new(&request.body),
                    max_reply_bytes: request.max_reply_bytes as u32,
                    idle_timeout_ms: request.idle_timeout.as_secs_f64() * 1000.0,
                    timeout_ms: request.timeout.as_secs_f64() * 1000.0,
                })
            }
            Step::WaitUntil(time) => convert_to_js(&LookupStep::Wait { until_ms: time.as_secs_f64() * 1000.0 }),
            Step::PersistFloor(version) => convert_to_js(&LookupStep::PersistFloor { version }),
            Step::Done(Ok(row)) => convert_to_js(&LookupStep::Fetched { row: Bytes::new(&row.to_bytes()) }),
            Step::Done(Err(refusal)) => {
                convert_to_js(&LookupStep::Refused { code: refusal.reason.get_code(), message: refusal.to_string() })
            }
        }
    }

    /// Records that bytes of a reply arrived.
    #[wasm_bindgen(js_name = handleProgress)]
    pub fn handle_progress(&self, request_index: usize, now_ms: f64) -> Result<(), JsError> {
        let context = self.request_contexts.get(request_index).and_then(Option::as_ref);
        let context = context.ok_or_else(|| JsError::new(UNKNOWN_REQUEST_MESSAGE))?;
        self.session.handle_progress(context, parse_milliseconds(now_ms)?);
        Ok(())
    }

    /// `body` is absent if the request failed.
    #[wasm_bindgen(js_name = handleReply)]
    pub fn handle_reply(&mut self, request_index: usize, body: Option<Vec<u8>>, now_ms: f64) -> Result<(), JsError> {
        let context = self.request_contexts.get_mut(request_index).and_then(Option::take);
        let context = context.ok_or_else(|| JsError::new(UNKNOWN_REQUEST_MESSAGE))?;
        self.inner.handle_event(self.session.handle_reply(context, body.map(Into::into), parse_milliseconds(now_ms)?));
        Ok(())
    }
}

fn parse_milliseconds(milliseconds: f64) -> Result<Duration, JsError> {
    Ok(Duration::try_from_secs_f64(milliseconds / 1000.0)?)
}

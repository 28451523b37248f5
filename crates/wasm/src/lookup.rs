//! Bindings of [`tpir_client::sans_io`].

use std::time::Duration;

use serde::Serialize;
use serde_bytes::Bytes;
use tpir_client::sans_io::{self, Floor, LookupOptions, RequestContext, Step};
use tpir_client::{ClientConfig, EndpointPolicy};
use wasm_bindgen::prelude::*;

use crate::convert_to_js;

#[wasm_bindgen(typescript_custom_section)]
const LOOKUP_STEP_TYPE: &str = r#"
export type LookupStep =
  | { kind: "send"; requestIndex: number; operator: number; endpoint: string; path: string;
      body: Uint8Array<ArrayBuffer>; maxReplyBytes: number; timeoutMs: number }
  | { kind: "wait"; untilMs: number }
  | { kind: "persistFloor"; version: bigint }
  | { kind: "found"; version: bigint; title: string | undefined; value: Uint8Array<ArrayBuffer> }
  | { kind: "notFound"; version: bigint }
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
        timeout_ms: f64,
    },
    Wait {
        until_ms: f64,
    },
    PersistFloor {
        version: u64,
    },
    Found {
        version: u64,
        title: Option<&'a str>,
        value: &'a Bytes,
    },
    NotFound {
        version: u64,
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
        let mut seed = [0; 32];
        getrandom::fill(&mut seed)?;
        let timeout = timeout_ms.map_or(Ok(LookupOptions::default().timeout), parse_milliseconds)?;
        let (options, now) = (LookupOptions { min_version, timeout }, parse_milliseconds(now_ms)?);
        let inner = sans_io::Lookup::new(self.inner.clone(), self.floor.clone(), key, options, seed, now);
        Ok(Lookup { inner, session: self.inner.clone(), tickets: Vec::new() })
    }
}

/// One lookup. It must outlive its requests, whose replies update the session even after the result.
#[wasm_bindgen]
pub struct Lookup {
    inner: sans_io::Lookup,
    session: sans_io::Session,
    /// By request index; `None` once the request has ended.
    tickets: Vec<Option<RequestContext>>,
}

#[wasm_bindgen]
impl Lookup {
    #[wasm_bindgen(unchecked_return_type = "LookupStep")]
    pub fn poll(&mut self, now_ms: f64) -> Result<JsValue, JsValue> {
        match self.inner.poll(parse_milliseconds(now_ms)?) {
            Step::Send(request) => {
                let request_index = self.tickets.len() as u32;
                self.tickets.push(Some(request.context));
                convert_to_js(&LookupStep::Send {
                    request_index,
                    operator: request.operator.get(),
                    endpoint: &request.endpoint,
                    path: request.path,
                    body: Bytes::new(&request.body),
                    max_reply_bytes: request.max_reply_bytes as u32,
                    timeout_ms: request.idle_timeout.as_secs_f64() * 1000.0,
                })
            }
            Step::WaitUntil(time) => convert_to_js(&LookupStep::Wait { until_ms: time.as_secs_f64() * 1000.0 }),
            Step::PersistFloor(version) => convert_to_js(&LookupStep::PersistFloor { version }),
            Step::Done(row) => match row.and_then(sans_io::FetchedRow::find_record) {
                Ok(outcome) => {
                    let version = outcome.version();
                    convert_to_js(&outcome.record().map_or(LookupStep::NotFound { version }, |record| {
                        LookupStep::Found { version, title: record.title.as_deref(), value: Bytes::new(&record.value) }
                    }))
                }
                Err(refusal) => convert_to_js(&LookupStep::Refused {
                    code: refusal.reason.get_code(),
                    message: refusal.to_string(),
                }),
            },
        }
    }

    /// `body` is absent if the request failed.
    #[wasm_bindgen(js_name = handleReply)]
    pub fn handle_reply(&mut self, request_index: usize, body: Option<Vec<u8>>, now_ms: f64) -> Result<(), JsError> {
        let ticket = self.tickets.get_mut(request_index).and_then(Option::take);
        let ticket = ticket.ok_or_else(|| JsError::new("request_index does not name an outstanding request"))?;
        self.inner.handle_event(self.session.handle_reply(ticket, body.map(Into::into), parse_milliseconds(now_ms)?));
        Ok(())
    }
}

fn parse_milliseconds(milliseconds: f64) -> Result<Duration, JsError> {
    Ok(Duration::try_from_secs_f64(milliseconds / 1000.0)?)
}

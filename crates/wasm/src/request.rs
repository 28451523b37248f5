//! The outstanding requests of a lookup or a preparation, which JavaScript names by index.

use serde::Serialize;
use serde_bytes::ByteBuf;
use tpir_client::sans_io::{Event, Request, RequestContext, Session};
use wasm_bindgen::prelude::*;

use crate::parse_milliseconds;

const UNKNOWN_REQUEST_MESSAGE: &str = "request_index does not name an outstanding request";

#[wasm_bindgen(typescript_custom_section)]
const OUTGOING_REQUEST_TYPE: &str = r#"
export interface OutgoingRequest {
  requestIndex: number; operator: number; endpoint: string; path: string; body: Uint8Array<ArrayBuffer>;
  maxReplyBytes: number; idleTimeoutMs: number; timeoutMs: number;
}
"#;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct OutgoingRequest {
    request_index: u32,
    operator: u8,
    endpoint: String,
    path: &'static str,
    body: ByteBuf,
    max_reply_bytes: u32,
    idle_timeout_ms: f64,
    timeout_ms: f64,
}

pub(crate) struct RequestTable {
    session: Session,
    /// By request index; `None` once the request has ended.
    contexts: Vec<Option<RequestContext>>,
}

impl RequestTable {
    pub(crate) fn new(session: Session) -> Self {
        Self { session, contexts: Vec::new() }
    }

    pub(crate) fn add_request(&mut self, request: Request) -> OutgoingRequest {
        let request_index = self.contexts.len() as u32;
        self.contexts.push(Some(request.context));
        OutgoingRequest {
            request_index,
            operator: request.operator.get(),
            endpoint: request.endpoint.as_ref().into(),
            path: request.path,
            body: ByteBuf::from(request.body),
            max_reply_bytes: request.max_reply_bytes as u32,
            idle_timeout_ms: request.idle_timeout.as_secs_f64() * 1000.0,
            timeout_ms: request.timeout.as_secs_f64() * 1000.0,
        }
    }

    /// Records that bytes of a reply arrived.
    pub(crate) fn handle_progress(&self, request_index: usize, now_ms: f64) -> Result<(), JsError> {
        let context = self.contexts.get(request_index).and_then(Option::as_ref);
        let context = context.ok_or_else(|| JsError::new(UNKNOWN_REQUEST_MESSAGE))?;
        self.session.handle_progress(context, parse_milliseconds(now_ms)?);
        Ok(())
    }

    /// `body` is `None` if the request failed.
    pub(crate) fn handle_reply(
        &mut self,
        request_index: usize,
        body: Option<Vec<u8>>,
        now_ms: f64,
    ) -> Result<Event, JsError> {
        let context = self.contexts.get_mut(request_index).and_then(Option::take);
        let context = context.ok_or_else(|| JsError::new(UNKNOWN_REQUEST_MESSAGE))?;
        Ok(self.session.handle_reply(context, body.map(Into::into), parse_milliseconds(now_ms)?))
    }
}

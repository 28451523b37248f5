//! Bindings of [`sans_io::Exchange`].

use serde::Serialize;
use serde_bytes::Bytes;
use tpir_client::sans_io;
use wasm_bindgen::prelude::*;

use crate::{convert_to_js, convert_to_milliseconds, parse_milliseconds};

#[wasm_bindgen(typescript_custom_section)]
const OUTGOING_REQUEST_TYPE: &str = r#"
export interface OutgoingRequest {
  operator: number; endpoint: string; path: string; body: Uint8Array<ArrayBuffer>; maxReplyBytes: number;
}
"#;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct OutgoingRequest<'a> {
    operator: u8,
    endpoint: &'a str,
    path: &'a str,
    body: &'a Bytes,
    max_reply_bytes: u32,
}

#[wasm_bindgen]
pub struct Exchange(pub(crate) sans_io::Exchange);

#[wasm_bindgen]
pub struct ExchangeEvent(pub(crate) sans_io::ExchangeEvent);

#[wasm_bindgen]
impl Exchange {
    #[wasm_bindgen(js_name = getRequest, unchecked_return_type = "OutgoingRequest")]
    pub fn get_request(&self) -> Result<JsValue, JsValue> {
        let request = self.0.get_request();
        convert_to_js(&OutgoingRequest {
            operator: request.operator.get(),
            endpoint: &request.endpoint,
            path: request.path,
            body: Bytes::new(&request.body),
            max_reply_bytes: request.max_reply_bytes as u32,
        })
    }

    #[wasm_bindgen(js_name = recordBytes)]
    pub fn record_bytes(&mut self, byte_count: u32, now_ms: f64) -> Result<(), JsError> {
        self.0.record_bytes(byte_count.into(), parse_milliseconds(now_ms)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = recordAdvice)]
    pub fn record_advice(&self, header: &str, now_ms: f64) -> Result<(), JsError> {
        self.0.record_advice(header, parse_milliseconds(now_ms)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = recordRejection)]
    pub fn record_rejection(&self, now_ms: f64) -> Result<(), JsError> {
        self.0.record_rejection(parse_milliseconds(now_ms)?);
        Ok(())
    }

    /// Records a reply with status 429 and its `Retry-After` header. Call it before `finish`.
    #[wasm_bindgen(js_name = recordRateLimit)]
    pub fn record_rate_limit(&self, retry_after: Option<String>, now_ms: f64) -> Result<(), JsError> {
        self.0.record_rate_limit(retry_after.as_deref(), parse_milliseconds(now_ms)?);
        Ok(())
    }

    #[wasm_bindgen(js_name = getDeadlineMs)]
    pub fn get_deadline_ms(&self) -> f64 {
        convert_to_milliseconds(self.0.get_deadline())
    }

    #[wasm_bindgen(js_name = isPermitted)]
    pub fn is_permitted(&self) -> bool {
        self.0.is_permitted()
    }

    /// Consumes the exchange. `body` is absent if the request failed.
    pub fn finish(self, body: Option<Vec<u8>>, now_ms: f64) -> Result<ExchangeEvent, JsError> {
        Ok(ExchangeEvent(self.0.finish(body.map(Into::into), parse_milliseconds(now_ms)?)))
    }
}

//! Bindings of [`sans_io::Exchange`] and [`sans_io::RelayExchange`], which a driver runs alike.

use serde::Serialize;
use serde_bytes::Bytes;
use tpir_client::sans_io::{self, run_deferred_code};
use wasm_bindgen::prelude::*;

use crate::conversion::{convert_to_js, convert_to_milliseconds, parse_milliseconds};

#[wasm_bindgen(typescript_custom_section)]
const OUTGOING_REQUEST_TYPE: &str = r#"
export type OutgoingRequest = { path: string; maxReplyBytes: number } & (
  | { operator: number; endpoint: string; body: Uint8Array<ArrayBuffer> }
  | { relayUrl: string; body: Uint8Array<ArrayBuffer> | undefined }
);
"#;

#[derive(Serialize)]
#[serde(untagged, rename_all_fields = "camelCase")]
pub(crate) enum OutgoingRequest<'a> {
    Operator { operator: u8, endpoint: &'a str, path: &'a str, body: &'a Bytes, max_reply_bytes: u32 },
    Relay { relay_url: &'a str, path: &'a str, body: Option<&'a Bytes>, max_reply_bytes: u32 },
}

#[wasm_bindgen]
pub struct Exchange(Destination);

enum Destination {
    Operator(sans_io::Exchange),
    Relay(sans_io::RelayExchange),
}

#[wasm_bindgen]
pub struct ExchangeEvent(pub(crate) sans_io::ExchangeEvent);

/// Evaluates `$body` for either kind of exchange.
macro_rules! match_exchange {
    ($destination:expr, |$exchange:pat_param| $body:expr) => {
        match $destination {
            Destination::Operator($exchange) => run_deferred_code(|| $body),
            Destination::Relay($exchange) => $body,
        }
    };
}

impl<'a> From<&'a sans_io::RelayRequest> for OutgoingRequest<'a> {
    fn from(request: &'a sans_io::RelayRequest) -> Self {
        Self::Relay {
            relay_url: &request.base_url,
            path: &request.path,
            body: request.body.as_deref().map(Bytes::new),
            max_reply_bytes: request.max_reply_bytes as u32,
        }
    }
}

impl From<sans_io::Exchange> for Exchange {
    fn from(exchange: sans_io::Exchange) -> Self {
        Self(Destination::Operator(exchange))
    }
}

impl From<sans_io::RelayExchange> for Exchange {
    fn from(exchange: sans_io::RelayExchange) -> Self {
        Self(Destination::Relay(exchange))
    }
}

#[wasm_bindgen]
impl Exchange {
    #[wasm_bindgen(js_name = getRequest, unchecked_return_type = "OutgoingRequest")]
    pub fn get_request(&self) -> Result<JsValue, JsValue> {
        convert_to_js(&match &self.0 {
            Destination::Operator(exchange) => {
                let request = exchange.get_request();
                OutgoingRequest::Operator {
                    operator: request.operator.get(),
                    endpoint: &request.endpoint,
                    path: request.path,
                    body: Bytes::new(&request.body),
                    max_reply_bytes: request.max_reply_bytes as u32,
                }
            }
            Destination::Relay(exchange) => exchange.get_request().into(),
        })
    }

    #[wasm_bindgen(js_name = recordBytes)]
    pub fn record_bytes(&mut self, byte_count: u32, now_ms: f64) -> Result<(), JsError> {
        let now = parse_milliseconds(now_ms)?;
        match_exchange!(&mut self.0, |exchange| exchange.record_bytes(byte_count.into(), now));
        Ok(())
    }

    /// Records the duration of the TCP handshake of a request to a relay.
    #[wasm_bindgen(js_name = recordHandshake)]
    pub fn record_handshake(&self, duration_ms: f64) -> Result<(), JsError> {
        if let Destination::Relay(exchange) = &self.0 {
            exchange.record_handshake(parse_milliseconds(duration_ms)?);
        }
        Ok(())
    }

    /// A relay's advice is in its view, so its header is ignored.
    #[wasm_bindgen(js_name = recordAdvice)]
    pub fn record_advice(&self, header: &str, now_ms: f64) -> Result<(), JsError> {
        if let Destination::Operator(exchange) = &self.0 {
            let now = parse_milliseconds(now_ms)?;
            run_deferred_code(|| exchange.record_advice(header, now));
        }
        Ok(())
    }

    /// A relay that rejects a connection counts as unreachable.
    #[wasm_bindgen(js_name = recordRejection)]
    pub fn record_rejection(&self, now_ms: f64) -> Result<(), JsError> {
        if let Destination::Operator(exchange) = &self.0 {
            let now = parse_milliseconds(now_ms)?;
            run_deferred_code(|| exchange.record_rejection(now));
        }
        Ok(())
    }

    /// Records a reply with status 429 and its `Retry-After` header. Call it before `finish`.
    #[wasm_bindgen(js_name = recordRateLimit)]
    pub fn record_rate_limit(&mut self, retry_after: Option<String>, now_ms: f64) -> Result<(), JsError> {
        let now = parse_milliseconds(now_ms)?;
        match_exchange!(&mut self.0, |exchange| exchange.record_rate_limit(retry_after.as_deref(), now));
        Ok(())
    }

    /// Returns whether this is a request to a relay. The driver must then cancel it, which is no failure of that relay.
    #[wasm_bindgen(js_name = cancelIfRelayed)]
    pub fn cancel_if_relayed(&mut self) -> bool {
        let Destination::Relay(exchange) = &mut self.0 else { return false };
        exchange.record_cancellation();
        true
    }

    #[wasm_bindgen(js_name = getDeadlineMs)]
    pub fn get_deadline_ms(&self) -> f64 {
        convert_to_milliseconds(match_exchange!(&self.0, |exchange| exchange.get_deadline()))
    }

    #[wasm_bindgen(js_name = isPermitted)]
    pub fn is_permitted(&self) -> bool {
        match_exchange!(&self.0, |exchange| exchange.is_permitted())
    }

    /// Consumes the exchange. `body` is absent if the request failed.
    pub fn finish(self, body: Option<Vec<u8>>, now_ms: f64) -> Result<ExchangeEvent, JsError> {
        let (body, now) = (body.map(Into::into), parse_milliseconds(now_ms)?);
        Ok(ExchangeEvent(match_exchange!(self.0, |exchange| exchange.finish(body, now))))
    }
}

//! A transport that makes a browser's requests, and rejects the replies that a browser would hide from a page.

use std::collections::HashMap;

use bytes::Bytes;
use futures::future::BoxFuture;
use http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, ORIGIN};
use http::{HeaderValue, Request};
use parking_lot::Mutex;
use tpir_client::{NetError, Transport, TransportReply, Trust};
use tpir_pir::OperatorId;
use tpir_transport::HttpClient;

/// The probe does not know the page's origin. Nodes allow every origin.
const PAGE_ORIGIN: HeaderValue = HeaderValue::from_static("https://probe.tpir.invalid");

#[derive(Default)]
pub(crate) struct BrowserTransport {
    pub clients_by_url: HashMap<String, HttpClient>,
    /// It says more than the refusal that it leads to.
    pub latest_error: Mutex<Option<String>>,
}

impl BrowserTransport {
    async fn send_request(
        &self,
        base_url: &str,
        mut request: Request<Bytes>,
        max_reply_bytes: usize,
    ) -> Result<TransportReply, NetError> {
        let url = request.uri().to_string();
        request.headers_mut().insert(ORIGIN, PAGE_ORIGIN);
        let reply = async {
            let client = self.clients_by_url.get(base_url);
            let client = client.ok_or_else(|| NetError::InvalidRequest("the URL is not configured".into()))?;
            let response = client.send(request).await?;
            if response.status().is_success() && !response.headers().contains_key(ACCESS_CONTROL_ALLOW_ORIGIN) {
                return Err(NetError::Transport(format!("the reply has no {ACCESS_CONTROL_ALLOW_ORIGIN} header")));
            }
            TransportReply::read_response(response, max_reply_bytes).await
        };
        reply.await.inspect_err(|error| *self.latest_error.lock() = Some(format!("{url}: {error}")))
    }
}

impl Transport for BrowserTransport {
    fn post<'a>(
        &'a self,
        _operator: OperatorId,
        endpoint: &'a str,
        path: &'a str,
        body: Bytes,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        Box::pin(async move {
            self.send_request(endpoint, Request::post([endpoint, path].concat()).body(body)?, max_reply_bytes).await
        })
    }

    fn fetch_from_relay<'a>(
        &'a self,
        base_url: &'a str,
        request: Request<Bytes>,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        Box::pin(self.send_request(base_url, request, max_reply_bytes))
    }

    /// A browser authenticates servers by their URLs alone.
    fn update_trust(&self, _trust: &Trust) {}
}

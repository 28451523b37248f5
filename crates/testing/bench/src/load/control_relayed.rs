//! The control of a relayed lookup: the reader's exchanges with one relay's host. No operator takes part.

use bytes::Bytes;
use http::Request;
use rand::seq::IndexedRandom;
use tpir_client::Transport;

use crate::control_server::PADDING_PATH;

pub(super) struct RelayedControl {
    /// The control servers on the relays' hosts.
    pub urls: Vec<String>,
    /// One padding request for each round trip of a real lookup.
    pub requests: Vec<Bytes>,
}

impl RelayedControl {
    pub async fn exchange_messages(&self, transport: &dyn Transport) -> Option<()> {
        let url = self.urls.choose(&mut rand::rng())?;
        for body in &self.requests {
            let request = Request::post(format!("{url}{PADDING_PATH}")).body(body.clone()).ok()?;
            transport.fetch_from_relay(url, request, usize::MAX).await.ok()?;
        }
        Some(())
    }
}

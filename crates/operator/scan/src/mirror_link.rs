//! The connection to the operator's mirror, which follows the mirror's address in the newest root document.

use std::time::Duration;

use parking_lot::Mutex;
use tpir_pir::OperatorId;
use tpir_server_runtime::Node;
use tpir_transport::HttpClient;

/// A request fails after this long without progress. A version of any size can therefore cross a slow link.
const STALL_TIMEOUT: Duration = Duration::from_secs(25);

pub(crate) struct MirrorLink {
    node: Node,
    operator: OperatorId,
    /// The `mirror_address` setting, which no root document changes.
    configured_address: Option<String>,
    /// With the serial of the root document at which its address was selected.
    client: Mutex<Option<(u64, HttpClient)>>,
}

impl MirrorLink {
    pub fn new(node: Node, operator: OperatorId, configured_address: Option<String>) -> Self {
        Self { node, operator, configured_address, client: Mutex::default() }
    }

    pub fn get_client(&self) -> HttpClient {
        let (serial, mut current) = (self.node.verifier().get_root().serial, self.client.lock());
        let client = match current.take() {
            Some((selected_serial, client)) if selected_serial == serial => client,
            previous => {
                let descriptor = self.node.get_own_descriptor(self.operator);
                let address = self.configured_address.as_ref().unwrap_or(&descriptor.mirror_address);
                let previous = previous.map(|(_, client)| client).filter(|client| client.address() == address);
                previous.unwrap_or_else(|| {
                    self.node.create_operator_client(self.operator, address).with_stall_timeout(STALL_TIMEOUT)
                })
            }
        };
        current.insert((serial, client)).1.clone()
    }
}

//! Tells a relay of each change to this server's status, announcement and root document.

use std::time::Instant;

use tpir_protocol::feed::Shard;
use tpir_protocol::relay_link::{LinkReply, ReplicaStatus};
use tpir_protocol::sealing::AnnouncedKey;

use super::RelayService;
use crate::routes::get_status;

/// What one link has been sent.
#[derive(Default)]
pub(super) struct StatusSender {
    root_serial: Option<u64>,
    announced_key: Option<AnnouncedKey>,
    status: Option<ReplicaStatus>,
}

impl StatusSender {
    pub(super) fn send_changes(
        &mut self,
        RelayService { dispatcher, keys, .. }: &RelayService,
        send: impl Fn(&LinkReply),
    ) {
        // The root document is read last and sent first, so that it is new enough for the key and the manifest.
        let (status, announced_key) = (get_status(dispatcher, None, None), keys.get_announced_key());
        let node = &dispatcher.membership.node;
        let root_serial = node.verifier().get_root().serial;
        if self.root_serial.replace(root_serial) != Some(root_serial) {
            send(&LinkReply::Root(node.get_root_state().get_update()));
        }
        if self.announced_key != announced_key {
            announced_key.iter().for_each(|key| send(&LinkReply::Key(key.clone())));
            self.announced_key = announced_key;
        }
        let mut addresses =
            Vec::from_iter(dispatcher.membership.list_endpoints().into_iter().map(|entry| entry.address));
        addresses.sort_unstable();
        let status = ReplicaStatus {
            range: status.range,
            is_draining: status.is_draining,
            is_sharded: dispatcher.shard != Shard::WHOLE,
            suspects: dispatcher.fallback_monitor.lock().list_suspects(Instant::now()),
            key_ids: keys.list_key_ids(),
            addresses,
        };
        if self.status.as_ref() != Some(&status) {
            send(&LinkReply::Status(status.clone()));
            self.status = Some(status);
        }
    }
}

//! When an operation seals a [`QueryPrefix`], and whether its first attempt may complete that.

use std::mem;

use bytes::Bytes;
use tpir_protocol::relay::View;
use tpir_table::MatrixId;

use super::RelayedFetch;
use crate::sans_io::relayed::exchange::RelayRequest;
use crate::sans_io::relayed::offer::Offer;
use crate::sans_io::relayed::query_prefix::QueryPrefix;
use crate::sans_io::relayed::retries::Retries;
use crate::sans_io::session::SessionState;

/// An operation has at most one prefix, before its first attempt.
#[derive(Default)]
pub(super) enum PrefixState {
    #[default]
    Disabled,
    AwaitingKeys,
    Sealed {
        prefix: Box<QueryPrefix>,
        /// `None` once the driver has taken it.
        request: Option<RelayRequest>,
    },
}

impl RelayedFetch {
    pub fn enable_query_prefix(&mut self) {
        self.prefix = PrefixState::AwaitingKeys;
    }

    pub fn take_query_prefix(&mut self) -> Option<RelayRequest> {
        if let PrefixState::Sealed { request, .. } = &mut self.prefix { request.take() } else { None }
    }

    /// Call it while the metadata of `offer` is incomplete.
    pub(super) fn seal_query_prefix(&mut self, state: &mut SessionState, relay_index: usize, offer: &Offer) {
        let PrefixState::AwaitingKeys = self.prefix else { return };
        let Some(keys_part) = state.get_relays().find_part(&offer.view.keys_part) else { return };
        let keys = Retries::default().choose_members(state, (&offer.view, &keys_part), offer, &mut self.rng);
        let base_url = state.get_relays().relays[relay_index].url.clone();
        self.prefix =
            match keys.and_then(|keys| QueryPrefix::seal_prefix(&offer.manifest, keys, base_url, &mut self.rng)) {
                Some((prefix, request)) => PrefixState::Sealed { prefix: prefix.into(), request: Some(request) },
                None => PrefixState::Disabled,
            };
    }

    /// Returns the prefix only if it is for `matrix` of `offer`, and a new attempt could seal to each of its keys now.
    pub(super) fn consume_query_prefix(
        &mut self,
        state: &mut SessionState,
        (view, keys_part): (&View, &Bytes),
        offer: &Offer,
        matrix: MatrixId,
    ) -> Option<QueryPrefix> {
        let PrefixState::Sealed { prefix, .. } = mem::take(&mut self.prefix) else { return None };
        let is_usable = (prefix.context.manifest_hash, prefix.context.matrix) == (offer.manifest.hash(), matrix)
            && prefix.keys.iter().all(|(operator, key)| {
                state
                    .find_sealing_key(view, keys_part, *operator)
                    .is_some_and(|current| current.get_id() == key.get_id())
            });
        is_usable.then_some(*prefix)
    }
}

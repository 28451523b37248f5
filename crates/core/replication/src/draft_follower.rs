//! Keeping a store's draft as the publisher leader orders.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::sleep;
use tpir_protocol::replication::DraftOrder;
use tpir_store::Store;
use tpir_table::Hash;

use crate::{HeadReply, PullError, SourceClient, Tolerance, run_blocking};

/// The interval between downloads that fail, and between checks that a snapshot has not removed the draft.
const RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct DraftFollower {
    store: Store,
    order: watch::Sender<Option<ReceivedOrder>>,
}

#[derive(Clone)]
struct ReceivedOrder {
    order: DraftOrder,
    source: SourceClient,
    /// The leader's head. A version up to this one may switch to the draft that the store holds now.
    min_version: u64,
}

impl DraftFollower {
    pub fn new(store: Store) -> Self {
        Self { store, order: watch::Sender::default() }
    }

    /// `source` must be a publisher.
    pub fn record_reply(&self, source: &SourceClient, reply: &HeadReply) {
        let Some((order, position)) = reply.draft_order.zip(reply.position) else { return };
        self.order.send_if_modified(|current| {
            let is_new = current
                .as_ref()
                .is_none_or(|current| current.order != order || current.source.address() != source.address());
            if is_new {
                *current = Some(ReceivedOrder { order, source: source.clone(), min_version: position.version });
            }
            is_new
        });
    }

    /// Leaves the store's draft as it is until the next order.
    pub fn clear_order(&self) {
        self.order.send_replace(None);
    }

    pub async fn run(&self) -> Infallible {
        let mut orders = self.order.subscribe();
        loop {
            let order = orders.borrow_and_update().clone();
            let follow_order = async {
                if let Some(order) = order {
                    self.follow_order(order).await;
                }
                std::future::pending::<()>().await
            };
            tokio::select! {
                _ = orders.changed() => {}
                () = follow_order => {}
            }
        }
    }

    async fn follow_order(&self, ReceivedOrder { order, source, min_version }: ReceivedOrder) {
        // A store without a table gets a snapshot, which may need the draft's disk space.
        drop(self.store.subscribe().wait_for(|head| head.is_none_or(|head| head.version >= min_version)).await);
        let store = self.store.clone();
        // A failed write reaches the node through `Store::wait_for_failure`.
        if self.get_draft_hash().is_some_and(|hash| order != DraftOrder::Load(hash)) {
            let _ = run_blocking(move || store.discard_draft()).await;
        }
        let DraftOrder::Load(hash) = order else { return };
        drop(self.store.subscribe().wait_for(|head| head.is_some_and(|head| head.version >= min_version)).await);
        let (mut tolerance, mut logged_error) = (Tolerance::TRUSTED, String::new());
        let get_layout_id = || self.store.get_view().ok().map(|view| view.get_manifest().layout_id);
        let old_layout_id = get_layout_id();
        // The switch consumes the draft shortly before the order changes.
        while get_layout_id().is_none_or(|layout_id| old_layout_id.is_none_or(|old_id| old_id == layout_id)) {
            if self.get_draft_hash() != Some(hash)
                && let Err(error) = self.download_draft(&source.with_tolerance(tolerance), hash).await
            {
                tolerance.adapt_to_error(&error);
                if std::mem::replace(&mut logged_error, error.to_string()) != logged_error {
                    tracing::warn!(source = source.address(), %error, "cannot download the draft of a new layout");
                }
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn download_draft(&self, source: &SourceClient, hash: Hash) -> Result<(), PullError> {
        let (store, started_at) = (self.store.clone(), Instant::now());
        let table = source.download_draft(&store, hash).await?;
        run_blocking(move || store.set_draft(table)).await?;
        tracing::info!(seconds = started_at.elapsed().as_secs_f32(), "downloaded the draft of a new layout");
        Ok(())
    }

    fn get_draft_hash(&self) -> Option<Hash> {
        self.store.get_draft().map(|draft| draft.get_hash())
    }
}

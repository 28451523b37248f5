//! The next layout, which loads beside the served one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};
use tokio_util::task::AbortOnDropHandle;
use tpir_table::{Hash, LayoutId};

use crate::layout::{LayoutLoader, LayoutWriter, OversizedVersion};

/// A mirror stops announcing its draft when it switches to it, and its scan servers may be some versions behind.
const DRAFT_RETENTION: Duration = Duration::from_secs(10);
/// Between two attempts to load a draft that does not fit in memory.
const OVERSIZED_RETRY_DELAY: Duration = Duration::from_secs(2);

struct Draft {
    hash: Hash,
    announced_at: Instant,
    load: MaybeDone<AbortOnDropHandle<Result<LayoutWriter>>>,
}

#[derive(Default)]
pub(crate) struct DraftSlot(Option<Draft>);

impl DraftSlot {
    /// Starts to load the draft that the mirror has announced, or frees one that it has abandoned.
    pub fn follow_announcement(&mut self, loader: &Arc<LayoutLoader>, draft_hash: Option<Hash>) {
        match (&mut self.0, draft_hash) {
            (Some(draft), Some(hash)) if draft.hash == hash => draft.announced_at = Instant::now(),
            (_, Some(hash)) => {
                let loader = loader.clone();
                let task = tokio::spawn(async move {
                    let result = loader.load_layout(Some(hash), false).await;
                    if result.as_ref().is_err_and(anyhow::Error::is::<OversizedVersion>) {
                        tokio::time::sleep(OVERSIZED_RETRY_DELAY).await;
                    }
                    result
                });
                let load = maybe_done(AbortOnDropHandle::new(task));
                self.0 = Some(Draft { hash, announced_at: Instant::now(), load });
            }
            (_, None) => drop(self.0.take_if(|draft| draft.announced_at.elapsed() > DRAFT_RETENTION)),
        }
    }

    /// Returns the hash of the draft if its load is complete. A failed load starts again at the next announcement.
    pub fn get_loaded_hash(&mut self) -> Option<Hash> {
        let draft = self.0.as_mut()?;
        (&mut draft.load).now_or_never()?;
        match &draft.load {
            MaybeDone::Done(Ok(Ok(_))) => return Some(draft.hash),
            MaybeDone::Done(Ok(Err(error))) => tracing::warn!(error = format!("{error:#}"), "cannot load the draft"),
            _ => {}
        }
        self.0 = None;
        None
    }

    /// Returns the draft of `layout_id`, after waiting for the rest of its load.
    pub async fn take_layout(&mut self, layout_id: LayoutId) -> Result<LayoutWriter> {
        let mut draft = self.0.take().context("the table has a new layout, whose draft is not loaded")?;
        (&mut draft.load).await;
        let MaybeDone::Done(result) = draft.load else { unreachable!("the load was awaited") };
        let writer = result??;
        ensure!(writer.newest.manifest.layout_id == layout_id, "the table has a new layout that is not the draft's");
        Ok(writer)
    }
}

//! The session's one relayout job. Handlers submit and read it, and [`crate::relayout`] runs it.

use tokio::sync::watch;
use tpir_protocol::relayout::{LayoutFigures, RelayoutJob, RelayoutPhase, RelayoutRequest};
use tpir_table::{LayoutId, Manifest};

#[derive(Default)]
pub struct RelayoutSlot(watch::Sender<Option<RelayoutJob>>);

impl RelayoutSlot {
    /// Returns the job that fulfils `request` for the table whose newest version is `manifest`.
    pub fn submit_request(&self, request: RelayoutRequest, is_automatic: bool, manifest: &Manifest) -> RelayoutJob {
        let geometries = manifest.matrices.each_ref().map(|matrix| matrix.geometry);
        let mut job = RelayoutJob {
            layout_id: LayoutId(rand::random()),
            request,
            is_automatic,
            old_layout: LayoutFigures::new(manifest.matrices.records.record_bytes, geometries),
            new_layout: None,
            phase: RelayoutPhase::Building { percent: 0 },
        };
        self.0.send_modify(|current| match current.as_mut().filter(|current| current.phase.is_running()) {
            Some(current) if is_automatic => job = current.clone(),
            Some(current)
                if (current.request.dry_run, current.request.row_bytes) == (request.dry_run, request.row_bytes) =>
            {
                (current.request, current.is_automatic) = (request, false);
                job = current.clone();
            }
            _ => *current = Some(job.clone()),
        });
        job
    }

    pub fn get_job(&self) -> Option<RelayoutJob> {
        self.0.borrow().clone()
    }

    /// Does nothing if another job has replaced the one that builds `layout_id`.
    pub fn update_job(&self, layout_id: LayoutId, update: impl FnOnce(&mut RelayoutJob)) {
        self.0.send_if_modified(|job| job.as_mut().filter(|job| job.layout_id == layout_id).map(update).is_some());
    }

    /// Returns the running job, once there is one and it does not build `ignored_id`.
    pub async fn wait_for_job(&self, ignored_id: Option<LayoutId>) -> RelayoutJob {
        let is_awaited = |job: &RelayoutJob| job.phase.is_running() && Some(job.layout_id) != ignored_id;
        let mut jobs = self.0.subscribe();
        let job = jobs.wait_for(|job| job.as_ref().is_some_and(is_awaited)).await.expect("`self` holds the sender");
        job.clone().expect("the job was just checked")
    }
}

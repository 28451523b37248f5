//! The matrices of one layout, and their load from the mirror.

use std::fmt;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use tpir_pir::OperatorId;
use tpir_protocol::feed::{LOAD_PATH, LoadHeader, LoadRequest, MatrixDelta, Shard};
use tpir_protocol::{decode, encode};
use tpir_scan_engine::{Engine, MatrixVersion, MatrixWriter};
use tpir_table::{Hash, ManifestVerifier, MatrixId, PerMatrix, VerifiedManifest};

use crate::local::{Layout, LocalShard};
use crate::mirror_link::MirrorLink;
use crate::version::Version;

pub(crate) const MAX_MESSAGE_BYTES: usize = 1 << 30;

/// A layout's matrices at their newest version, or at its draft.
pub(crate) struct LayoutWriter {
    pub newest: Arc<Version>,
    matrices: PerMatrix<MatrixWriter>,
}

impl LayoutWriter {
    pub fn get_layout(&self) -> Layout {
        let matrices = self.matrices.each_ref().map(|writer| writer.matrix().clone());
        Layout { id: self.newest.manifest.layout_id, matrices }
    }

    /// After an error, the layout must be loaded again.
    pub async fn apply_version(&mut self, manifest: VerifiedManifest, deltas: PerMatrix<MatrixDelta>) -> Result<()> {
        let version = self.newest.create_successor(manifest, deltas.each_ref().map(|delta| &delta.metadata_diff))?;
        for (matrix, delta) in MatrixId::ALL.into_iter().zip([deltas.records, deltas.index]) {
            self.matrices[matrix].apply_version(MatrixVersion::new(&version.manifest, matrix), delta).await?;
        }
        self.newest = Arc::new(version);
        Ok(())
    }
}

/// The context of a load's error if the version or draft does not fit in memory.
#[derive(Debug)]
pub(crate) struct OversizedVersion(pub VerifiedManifest);

impl fmt::Display for OversizedVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the layout does not fit")
    }
}

pub(crate) struct LayoutLoader {
    pub mirror: Arc<MirrorLink>,
    pub local: Arc<LocalShard>,
    pub operator: OperatorId,
    pub shard: Shard,
    pub verifier: ManifestVerifier,
    pub engine: Engine,
}

impl LayoutLoader {
    /// Loads the draft with `draft_hash`, or else the mirror's newest version. A layout that does not fit on the
    /// engine's device is an error if `requires_device` is set.
    pub async fn load_layout(&self, draft_hash: Option<Hash>, requires_device: bool) -> Result<LayoutWriter> {
        let started_at = Instant::now();
        let request = encode(&LoadRequest { shard: self.shard, draft_hash }).into();
        let mirror = self.mirror.get_client();
        let mut frames = mirror.post_streaming(LOAD_PATH, request, MAX_MESSAGE_BYTES).await?;
        let header = frames.try_next().await?.context("the load stream is empty")?;
        let LoadHeader { manifest, metadata } = decode(&header)?;
        let manifest = match draft_hash {
            Some(_) => self.verifier.verify_draft(&manifest)?,
            None => self.verifier.verify(&manifest)?,
        };
        ensure!(draft_hash.is_none_or(|hash| hash == manifest.hash()), "the mirror sent another draft");
        let newest = Arc::new(Version::new(manifest, metadata)?);
        if requires_device {
            self.engine.check_device_capacity(&MatrixId::ALL.map(|id| MatrixVersion::new(&newest.manifest, id)))?;
        }
        let mut writers = Vec::new();
        for matrix in MatrixId::ALL {
            let target = MatrixVersion::new(&newest.manifest, matrix);
            let mut loader = self.engine.create_matrix(self.operator, target);
            loader.check_memory().with_context(|| OversizedVersion(newest.manifest.clone()))?;
            while !loader.is_complete() {
                let frame = frames.try_next().await?.context("the load stream ended early")?;
                let pause = self.local.get_bulk_share().compute_draft_pause(frame.len());
                loader.load_chunk(frame).await?;
                if draft_hash.is_some() && !pause.is_zero() {
                    tokio::time::sleep(pause).await;
                }
            }
            writers.push(loader.finish().await?);
        }
        let elapsed_ms = started_at.elapsed().as_millis() as u64;
        let (version, device) = (newest.manifest.version, writers[0].matrix().get_device_name().unwrap_or("cpu"));
        tracing::info!(version, is_draft = draft_hash.is_some(), device, elapsed_ms, "matrix loaded");
        Ok(LayoutWriter { newest, matrices: PerMatrix::from_fn(|_| writers.remove(0)) })
    }
}

//! Chooses the candidate versions, and downloads and verifies their metadata.
//!
//! The candidates are the operators' newest versions that five of them claim to serve. The newest version of the slowest
//! honest operator is one of them, and every honest operator serves it.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tpir_pir::{OperatorId, QUORUM_SIZE};
use tpir_protocol::lookup::MetadataRequest;
use tpir_protocol::relay::MAX_CANDIDATE_COUNT;
use tpir_table::{
    ManifestVerifier, MatrixId, MatrixMetadata, PerMatrix, RootDocument, SignedManifest, VerifiedManifest,
};

use super::claims::Claims;
use crate::link::Link;

const CACHE_CAPACITY: usize = 16;
/// Another source is asked whenever this long has passed without a reply.
const NEXT_SOURCE_DELAY: Duration = Duration::from_millis(200);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_DOWNLOAD_COUNT: usize = 16;

/// A version whose manifest and metadata have verified.
pub(super) struct KnownVersion {
    pub manifest: VerifiedManifest,
    pub metadata: PerMatrix<Arc<MatrixMetadata>>,
}

pub(super) struct CandidateVerifier<'a> {
    pub newest: &'a ManifestVerifier,
    /// The view's document, which may lack the newest signing key.
    pub offered_root: &'a RootDocument,
}

#[derive(Default)]
pub(super) struct VersionCache {
    /// The most recently downloaded or offered comes last.
    versions: VecDeque<Arc<KnownVersion>>,
    downloading: Vec<SignedManifest>,
    downloads: JoinSet<(SignedManifest, Option<KnownVersion>)>,
}

impl VersionCache {
    /// Returns the candidates, best first, and starts to download the metadata that is missing. Until that has arrived,
    /// the newest earlier version that five operators serve stands in for a candidate.
    pub fn select_candidates(&mut self, claims: &Claims, verifier: &CandidateVerifier) -> Vec<Arc<KnownVersion>> {
        let is_supported = |version| claims.list_supporters(version).len() >= QUORUM_SIZE;
        let mut candidates = Vec::<Arc<KnownVersion>>::new();
        let mut manifests = Vec::from_iter(OperatorId::all().filter_map(|id| Some(&claims.get_claim(id)?.newest)));
        manifests.retain(|signed| is_supported(signed.get_claimed_version()));
        manifests.sort_by_key(|signed| signed.get_claimed_version());
        // Each version number gives one candidate, so that a forged manifest cannot displace that of another number.
        for manifests in manifests.chunk_by(|left, right| left.get_claimed_version() == right.get_claimed_version()) {
            let version = manifests[0].get_claimed_version();
            let is_earlier =
                |known: &&Arc<KnownVersion>| known.manifest.version < version && is_supported(known.manifest.version);
            let known = self.versions.iter().find(|known| manifests.contains(&known.manifest.signed())).cloned();
            let candidate = known.or_else(|| {
                manifests.iter().for_each(|signed| self.start_download(signed, claims, verifier));
                self.versions.iter().filter(is_earlier).max_by_key(|known| known.manifest.version).cloned()
            });
            candidates.extend(
                candidate.filter(|new| !candidates.iter().any(|other| other.manifest.hash() == new.manifest.hash())),
            );
        }
        candidates.sort_by_key(|known| Reverse(claims.rank_version(known.manifest.version)));
        candidates.truncate(MAX_CANDIDATE_COUNT);
        self.versions.retain(|known| !candidates.iter().any(|candidate| Arc::ptr_eq(candidate, known)));
        self.versions.extend(candidates.iter().cloned());
        candidates
    }

    /// Returns when a download has ended, and never if none is running.
    pub async fn wait_for_download(&mut self) {
        let Some(result) = self.downloads.join_next().await else { return std::future::pending().await };
        let (signed, version) = result.expect("a download neither panics nor is aborted");
        self.downloading.retain(|other| *other != signed);
        self.versions.extend(version.map(Arc::new));
        self.versions.drain(..self.versions.len().saturating_sub(CACHE_CAPACITY));
    }

    /// Forgets the versions, downloaded or not, that a new root document may reject.
    pub fn discard_untrusted(&mut self, verifier: &CandidateVerifier) {
        self.versions.retain(|known| verifier.verify_manifest(known.manifest.signed()).is_some());
        (self.downloading, self.downloads) = Default::default();
    }

    fn start_download(&mut self, signed: &SignedManifest, claims: &Claims, verifier: &CandidateVerifier) {
        if self.downloading.contains(signed) || self.downloading.len() >= MAX_DOWNLOAD_COUNT {
            return;
        }
        let Some(manifest) = verifier.verify_manifest(signed) else { return };
        let mut sources = Vec::from_iter(claims.list_supporters(manifest.version).iter());
        sources.shuffle(&mut rand::rng());
        sources.sort_by_key(|&id| !claims.list_preferred().contains(id));
        let sources = Vec::from_iter(sources.into_iter().filter_map(|id| Some(claims.get_claim(id)?.link.clone())));
        let base = self.versions.iter().max_by_key(|known| known.manifest.version).cloned();
        self.downloading.push(signed.clone());
        self.downloads.spawn(async move {
            let metadata = timeout(DOWNLOAD_TIMEOUT, download_from_any(&sources, &manifest, base.as_deref())).await;
            (manifest.signed().clone(), metadata.ok().flatten().map(|metadata| KnownVersion { manifest, metadata }))
        });
    }
}

impl CandidateVerifier<'_> {
    /// Accepts what a reader accepts under both documents. A node's verifier also accepts the last manifest of a retired key.
    fn verify_manifest(&self, signed: &SignedManifest) -> Option<VerifiedManifest> {
        let mut offered_keys = self.offered_root.delegations.iter().map(|delegation| delegation.key.to_bytes());
        let is_key_offered = offered_keys.any(|key| signed.get_claimed_key() == Some(&key));
        self.newest.verify(signed).ok().filter(|_| is_key_offered && !self.newest.has_retired_key(signed))
    }
}

/// Returns the first metadata that verifies. It fails no sooner than every source has had its turn.
async fn download_from_any(
    sources: &[Arc<Link>],
    manifest: &VerifiedManifest,
    base: Option<&KnownVersion>,
) -> Option<PerMatrix<Arc<MatrixMetadata>>> {
    let mut downloads = FuturesUnordered::from_iter((0..).zip(sources).map(|(index, source)| async move {
        if index > 0 {
            sleep(NEXT_SOURCE_DELAY * index).await;
        }
        let [records, index] =
            MatrixId::ALL.map(|matrix| async move { download_matrix(source, manifest, matrix, base).await.ok_or(()) });
        try_join(records, index).await
    }));
    loop {
        if let Ok((records, index)) = downloads.next().await? {
            return Some(PerMatrix { records, index });
        }
    }
}

async fn download_matrix(
    source: &Link,
    manifest: &VerifiedManifest,
    matrix: MatrixId,
    base: Option<&KnownVersion>,
) -> Option<Arc<MatrixMetadata>> {
    let (base_manifest, base_metadata) =
        base.map(|base| (&base.manifest.matrices[matrix], &base.metadata[matrix])).unzip();
    if base_manifest.is_some_and(|base| base.has_same_metadata(&manifest.matrices[matrix])) {
        return base_metadata.cloned();
    }
    let request = MetadataRequest::new(matrix, Some(manifest.hash()), base_manifest);
    let update = source.fetch_metadata(request).await?.ok()?;
    update.verify_metadata(&manifest.matrices[matrix], base_metadata.map(|base| &**base)).map(Arc::new)
}

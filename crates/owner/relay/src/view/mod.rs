//! Builds the view that readers download, whenever a link reports a change.

mod claims;
mod keys;
mod load_advice;
mod parts;
mod references;
mod roots;
mod versions;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use axum::http::HeaderValue;
use bytes::Bytes;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};
use tpir_credit::OperatorHealth;
use tpir_pir::{OPERATOR_COUNT, OperatorSet, QUORUM_SIZE};
use tpir_protocol::encode;
use tpir_protocol::relay::{Candidate, KeyList, View, ViewReply, format_parts_header};
use tpir_sealing::VerifiedKey;
use tpir_server_runtime::Node;
use tpir_table::{Hash, PerMatrix, VerifiedManifest};

use self::claims::Replicas;
use self::keys::KeySelector;
use self::load_advice::LoadAdvice;
use self::parts::PartStore;
use self::references::Checkpoints;
use self::roots::RootSelector;
use self::versions::{CandidateVerifier, VersionCache};
use crate::admission::Admission;
use crate::metrics::Metrics;
use crate::operators::Operators;

/// Bounds the CPU time that an operator can consume with a stream of changes.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(5);
/// Announcements and avoidances also end without a message.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// At the default five versions a second, this covers the 30 s for which operators serve one.
const RECENT_MANIFEST_CAPACITY: usize = 160;

/// What the handlers serve.
#[derive(Default)]
pub(crate) struct Views {
    current: ArcSwap<PublishedView>,
    parts: RwLock<PartStore>,
}

#[derive(Default)]
pub(crate) struct PublishedView {
    /// The operators that serve the recommended version, have a valid announcement and are not silent.
    pub usable_operators: OperatorSet,
    /// The operators that serve any version, have a valid announcement and are not silent.
    pub responsive_operators: OperatorSet,
    /// See [`View::preferred_operators`].
    preferred_operators: OperatorSet,
    /// The encoded [`ViewReply`] without parts.
    pub reply: Bytes,
    /// The same with the parts of each matrix.
    pub complete_replies: PerMatrix<Bytes>,
    /// The value of [`tpir_protocol::relay::PARTS_HEADER`].
    pub parts_header: Option<HeaderValue>,
    /// The offered keys, in order of operator id.
    pub keys: [Option<Arc<VerifiedKey>>; OPERATOR_COUNT],
    /// The candidates of this view and of earlier ones, the latest first.
    pub recent_manifests: VecDeque<VerifiedManifest>,
}

pub(crate) struct ViewPublisher {
    node: Node,
    operators: Arc<Operators>,
    admission: Arc<Admission>,
    load_advice: LoadAdvice,
    metrics: Metrics,
    views: Arc<Views>,
    keys: KeySelector,
    versions: VersionCache,
    checkpoints: Checkpoints,
    roots: RootSelector,
    offered_root_hash: Option<Hash>,
}

impl Views {
    pub fn get_current(&self) -> Guard<Arc<PublishedView>> {
        self.current.load()
    }

    pub fn find_part(&self, hash: &Hash) -> Option<Bytes> {
        self.parts.read().find_part(hash)
    }
}

impl PublishedView {
    pub fn describe_health(&self) -> OperatorHealth {
        OperatorHealth { responsive: self.responsive_operators, preferred: self.preferred_operators }
    }

    pub fn is_usable(&self) -> bool {
        self.usable_operators.len() >= QUORUM_SIZE
    }
}

impl ViewPublisher {
    /// Publishes a first view, which has no candidates.
    pub fn new(node: Node, operators: Arc<Operators>, admission: Arc<Admission>, metrics: Metrics) -> Self {
        let (load_advice, views, keys, versions, checkpoints, offered_root_hash) = Default::default();
        let roots = RootSelector::new(&node.get_root_state(), node.verifier());
        let mut publisher = Self {
            node,
            operators,
            admission,
            load_advice,
            metrics,
            views,
            keys,
            versions,
            checkpoints,
            roots,
            offered_root_hash,
        };
        publisher.update_view();
        publisher
    }

    pub fn get_views(&self) -> Arc<Views> {
        self.views.clone()
    }

    /// Never returns.
    pub async fn publish_views(mut self) {
        loop {
            tokio::select! {
                () = self.operators.changes.notified() => {}
                () = self.versions.wait_for_download() => {}
                () = sleep(MAX_UPDATE_INTERVAL) => {}
            }
            self.update_view();
            sleep(MIN_UPDATE_INTERVAL).await;
        }
    }

    fn update_view(&mut self) {
        let (now, verifier) = (Instant::now(), self.node.verifier());
        let has_new_root = self.roots.update_newest(&self.node.get_root_state(), verifier);
        self.keys.update_keys(&self.operators, &self.roots.newest.document, &self.roots.descriptors);
        let replicas = Replicas::collect(&self.operators, now);
        let (root, selected_keys, claims) = self.roots.select_root(&self.operators, &self.keys, &replicas);
        let verifier = CandidateVerifier { newest: verifier, offered_root: &root.document };
        if self.offered_root_hash.replace(root.hash) != Some(root.hash) || has_new_root {
            let (serial, newest_serial) = (root.document.serial, self.roots.newest.document.serial);
            tracing::info!(serial, newest_serial, "offering a root document");
            self.versions.discard_untrusted(&verifier);
        }
        let keys = selected_keys.each_ref().map(|selected| Some(selected.as_ref()?.1.clone()));
        let announced_keys = selected_keys.map(|selected| Some(selected?.0));
        let versions = self.versions.select_candidates(&claims, &verifier);

        let mut parts = self.views.parts.write();
        let key_list: KeyList = announced_keys.each_ref().map(|announced| Some(announced.as_ref()?.key.clone()));
        let candidates = versions.iter().enumerate().map(|(index, version)| Candidate {
            manifest: version.manifest.signed().clone(),
            operators: claims.list_supporters(version.manifest.version),
            metadata: self.checkpoints.create_references(version, (index > 0).then(|| &*versions[0]), &mut parts, now),
        });
        let (backlog_percent, is_shedding) = self.admission.describe_load(now.into_std());
        let quorum_delay = self.admission.measure_quorum_delay(now);
        let view = View {
            candidates: candidates.collect(),
            root_serial: root.document.serial,
            root_part: parts.insert_part(root.part.clone(), now),
            keys_part: parts.insert_part(encode(&key_list).into(), now),
            announcements: announced_keys.map(|announced| Some(announced?.announcement)),
            preferred_operators: claims.recommend_operators(),
            operator_penalties: self.admission.balance.lock().compute_penalties(),
            operator_load: self.load_advice.update_advice(backlog_percent, quorum_delay, is_shedding, now),
        };
        parts.evict_unused_parts(now);

        let usable_operators = view.candidates.first().map(|first| first.operators & claims.list_responsive());
        let (usable_operators, current) = (usable_operators.unwrap_or_default(), self.views.get_current());
        self.metrics.usable_operators.set(claims.list_responsive().len() as i64);
        self.metrics.record_suspects(self.operators.list_suspects(now));
        self.metrics.version.set(versions.first().map_or(0, |version| version.manifest.version as i64));
        let reply = Bytes::from(encode(&ViewReply { view: view.clone(), parts: Vec::new() }));
        let responsive_operators = claims.list_responsive();
        if reply != current.reply || responsive_operators != current.responsive_operators {
            let complete_replies = PerMatrix::from_fn(|matrix| {
                let references = view.candidates.iter().filter_map(|candidate| candidate.metadata[matrix].base);
                let mut hashes = Vec::from_iter(
                    references.flat_map(|base| base.iterate_hashes()).chain([view.keys_part, view.root_part]),
                );
                hashes.sort_unstable();
                hashes.dedup();
                let parts = hashes.iter().filter_map(|hash| parts.find_part(hash)).collect();
                encode(&ViewReply { view: view.clone(), parts }).into()
            });
            let mut recent_manifests = current.recent_manifests.clone();
            for version in &versions {
                recent_manifests.retain(|manifest| manifest.hash() != version.manifest.hash());
                recent_manifests.push_front(version.manifest.clone());
            }
            recent_manifests.truncate(RECENT_MANIFEST_CAPACITY);
            let published = PublishedView {
                usable_operators,
                responsive_operators,
                preferred_operators: view.preferred_operators,
                reply,
                parts_header: format_parts_header(&view).try_into().ok(),
                complete_replies,
                keys,
                recent_manifests,
            };
            self.views.current.store(Arc::new(published));
        }
    }
}

//! An honest relay together with the operators behind it.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use tpir_client::ClientConfig;
use tpir_fixtures::sealing::TestAnnouncer;
use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet, xor_bytes};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::lookup::{QueryKind, QueryRequest};
use tpir_protocol::relay::{OperatorLoad, *};
use tpir_protocol::root::RootUpdate;
use tpir_protocol::sealing::AnnouncedKey;
use tpir_protocol::{decode, encode};
use tpir_table::{MatrixId, PerMatrix, RootDocument, SigningKey};

use crate::driver::Response;
use crate::operator::{QUERY_LATENCY, ROUND_TRIP, Server};
use crate::table::{Table, create_config, get_version_at};

pub const RELAY_URLS: [&str; 2] = ["https://relay-a.invalid", "https://relay-b.invalid"];
/// The wall clock at the simulation's time zero. The certificates are valid from a week before it.
pub static UNIX_ORIGIN: LazyLock<Duration> = LazyLock::new(|| UNIX_EPOCH.elapsed().unwrap());

/// Everything that a relay learns from one request.
#[derive(Clone)]
pub struct RelayedRequest {
    pub time: Duration,
    pub url: String,
    pub path: String,
    pub body: Option<Bytes>,
}

impl RelayedRequest {
    pub fn decode_query(&self) -> Option<RelayedQuery<'_>> {
        self.body.as_ref().map(|body| decode(body).unwrap())
    }
}

#[derive(Clone)]
pub struct Model {
    pub table: Table,
    pub root: RootDocument,
    pub update: RootUpdate,
    pub announcers: [Arc<TestAnnouncer>; OPERATOR_COUNT],
    /// How far each operator's newest version is behind.
    pub lags: [Duration; OPERATOR_COUNT],
    /// These operators corrupt every answer.
    pub liars: OperatorSet,
    /// The ages of the versions that the view offers, in its order.
    pub candidate_ages: Vec<Duration>,
    /// Applied to each operator's announcement before the relay shows it.
    pub modify_key: Rc<dyn Fn(OperatorId, AnnouncedKey) -> Option<AnnouncedKey>>,
    pub operator_load: OperatorLoad,
    pub operator_penalties: [u8; OPERATOR_COUNT],
    pub parts: HashMap<String, Bytes>,
}

pub fn create_reply(delay: Duration, body: impl Into<Vec<u8>>) -> Response {
    Response { delay, body: Some(body.into()), ..Response::CONNECTION_REFUSED }
}

/// Returns the index in [`Model::create_config_with_relays`] of the relay that gets `request`.
pub fn get_relay_index(request: &RelayedRequest) -> usize {
    request.url.trim_matches(|character: char| !character.is_ascii_digit()).parse().unwrap()
}

pub fn create_set(ids: &[u8]) -> OperatorSet {
    ids.iter().map(|&id| OperatorId::new(id).unwrap()).collect()
}

impl Model {
    pub fn new() -> Self {
        let ClientConfig { table_id, publisher_key, root_chain: chain, mut operators, .. } = create_config();
        let announcers = std::array::from_fn(|_| Arc::new(TestAnnouncer::generate()));
        for (descriptor, announcer) in operators.iter_mut().zip(&announcers) {
            descriptor.ca_certificate_pem = announcer.ca_certificate_pem.clone();
        }
        Self {
            table: Table::Untitled,
            root: RootDocument::from_single_key(table_id, publisher_key),
            update: RootUpdate { chain, operators },
            announcers,
            lags: Default::default(),
            liars: OperatorSet::default(),
            candidate_ages: vec![Duration::ZERO],
            modify_key: Rc::new(|_, key| Some(key)),
            operator_load: OperatorLoad::Light,
            operator_penalties: [0; OPERATOR_COUNT],
            parts: HashMap::new(),
        }
    }

    pub fn create_config(&self, direct_fallback: bool) -> ClientConfig {
        let RootUpdate { chain: root_chain, operators } = self.update.clone();
        let relay_urls = RELAY_URLS.map(Into::into).into();
        ClientConfig { root_chain, operators, relay_urls, direct_fallback: Some(direct_fallback), ..create_config() }
    }

    pub fn create_config_with_relays(&self, relay_count: usize, direct_fallback: bool) -> ClientConfig {
        let relay_urls = (0..relay_count).map(|index| format!("https://relay-{index}.invalid")).collect();
        ClientConfig { relay_urls, ..self.create_config(direct_fallback) }
    }

    /// Returns the deployment under the next root document, after `change`.
    pub fn sign_document(&self, change: impl FnOnce(&mut Self)) -> Self {
        let (mut next, key) = (self.clone(), SigningKey::from_bytes(&[2; 32]));
        change(&mut next);
        for (descriptor, announcer) in next.update.operators.iter_mut().zip(&next.announcers) {
            descriptor.ca_certificate_pem = announcer.ca_certificate_pem.clone();
        }
        next.root.serial += 1;
        next.root.operator_hashes = next.update.operators.iter().map(OperatorDescriptor::compute_hash).collect();
        next.update.chain = next.update.chain.append(&next.root, &key, &key);
        next
    }

    pub fn announce_key(&self, operator: OperatorId, time: Duration) -> AnnouncedKey {
        self.announcers[operator.index()].announce_key(
            operator,
            &self.root,
            (*UNIX_ORIGIN + time).as_secs() / 10 * 10 + 120,
        )
    }

    pub fn create_server(&self, operator: OperatorId) -> Server {
        Server { table: self.table, lag: self.lags[operator.index()], ..Server::default() }
    }

    pub fn handle_request(&mut self, request: &RelayedRequest) -> Response {
        if let Some(query) = request.decode_query() {
            return create_reply(QUERY_LATENCY, self.answer_query(&query, request.time));
        }
        if request.path.starts_with(PART_PATH_PREFIX) {
            return Response {
                delay: ROUND_TRIP,
                body: self.parts.get(&request.path).map(|part| part.to_vec()),
                ..Response::CONNECTION_REFUSED
            };
        }
        let matrix = MatrixId::ALL.into_iter().find(|&matrix| request.path == get_complete_view_path(matrix));
        create_reply(ROUND_TRIP, self.encode_view(matrix, request.time))
    }

    fn encode_view(&mut self, included_matrix: Option<MatrixId>, time: Duration) -> Vec<u8> {
        let announced = Vec::from_iter(OperatorId::all().map(|id| (self.modify_key)(id, self.announce_key(id, time))));
        let keys: KeyList = std::array::from_fn(|index| Some(announced[index].clone()?.key));
        let mut parts = Vec::new();
        let mut add_part = |bytes: Vec<u8>, is_included: bool| {
            let (hash, part) = (hash_part(&bytes), Bytes::from(bytes));
            parts.extend(is_included.then(|| part.clone()));
            self.parts.insert(format!("{PART_PATH_PREFIX}{}", blake3::Hash::from(hash).to_hex()), part);
            hash
        };
        let candidates = Vec::from_iter(self.candidate_ages.iter().map(|&age| {
            let number = get_version_at(time - age);
            let (version, checkpoint) = (self.table.get_version(number), self.table.get_version(1));
            let metadata = PerMatrix::from_fn(|matrix| {
                let ([base, target], is_included) = (
                    [checkpoint, version].map(|version| &version.matrices[matrix].metadata),
                    included_matrix == Some(matrix),
                );
                let public_page =
                    (matrix == MatrixId::Index).then(|| add_part(encode(&target.public_page), is_included));
                let parts = MetadataParts {
                    checkpoint: add_part(encode(&base.directory.pack()), is_included),
                    dictionary: None,
                    public_page,
                };
                MetadataReference { base: Some(parts), directory_diff: base.directory.diff(&target.directory) }
            });
            let operators = OperatorSet::ALL.filter(|id| self.lags[id.index()] <= age);
            Candidate { manifest: version.manifest.signed().clone(), operators, metadata }
        }));
        let view = View {
            root_serial: self.root.serial,
            root_part: add_part(encode(&self.update), included_matrix.is_some()),
            keys_part: add_part(encode(&keys), included_matrix.is_some()),
            announcements: std::array::from_fn(|index| Some(announced[index].clone()?.announcement)),
            preferred_operators: OperatorSet::ALL,
            operator_load: self.operator_load,
            operator_penalties: self.operator_penalties,
            candidates,
        };
        encode(&ViewReply { view, parts })
    }

    /// Returns the shares in each of the members' ciphertexts that their operators can open.
    pub fn open_shares(&self, query: &RelayedQuery) -> Vec<(OperatorId, Vec<u8>)> {
        let open_query = |&(id, sealed): &(OperatorId, tpir_protocol::sealing::SealedQuery)| {
            let opened = self.announcers[id.index()].opening_key.open_query(
                self.root.table_id,
                id,
                &query.context,
                sealed.ciphertext,
            );
            Some((id, opened.ok()?.shares))
        };
        query.members.iter().filter_map(open_query).collect()
    }

    fn answer_query(&mut self, query: &RelayedQuery, time: Duration) -> Vec<u8> {
        assert_eq!(query.validate(), Ok(()));
        let (context, view) = (query.context, self.encode_view(None, time));
        let members = OperatorSet::from_iter(query.members.iter().map(|&(id, _)| id));
        let refusers =
            members.filter(|id| !self.create_server(id).get_served_versions(time).contains(&context.version));
        if !refusers.is_empty() {
            let outcome = RelayedOutcome::Failed { operators: refusers, is_version_refused: true };
            return encode(&RelayedReply { outcome, view: Some(&view) });
        }
        let (mut nonces, mut sum) = (Vec::new(), vec![0; query.answer_bytes as usize]);
        for &(operator, sealed) in &query.members {
            let key = &self.announcers[operator.index()].opening_key;
            let Ok(opened) = key.open_query(self.root.table_id, operator, &context, sealed.ciphertext) else {
                let outcome =
                    RelayedOutcome::Failed { operators: OperatorSet::from_iter([operator]), is_version_refused: false };
                return encode(&RelayedReply { outcome, view: Some(&view) });
            };
            let kind = if context.is_full {
                QueryKind::Full { is_fallback: false }
            } else {
                QueryKind::Quorum { is_resend: false }
            };
            let mut answers = Vec::from_iter(
                opened.shares.chunks(opened.shares.len() / usize::from(context.share_count)).map(|share| {
                    let request = QueryRequest {
                        priority: 0,
                        version: context.version,
                        manifest_hash: context.manifest_hash,
                        matrix: context.matrix,
                        kind,
                        share,
                    };
                    self.table.get_version(context.version).matrices[context.matrix]
                        .rows
                        .compute_answer(operator, &request)
                }),
            );
            answers.last_mut().unwrap()[700 % (sum.len() / usize::from(context.share_count))] ^=
                u8::from(self.liars.contains(operator)) << operator.index();
            nonces.push(opened.padder.pad_answers(answers.iter_mut().map(Vec::as_mut_slice), &mut rand::rng()));
            xor_bytes(&mut sum, &answers.concat());
        }
        encode(&RelayedReply {
            outcome: RelayedOutcome::Answer { nonces, sum: &sum },
            view: query.needs_view.then_some(&view),
        })
    }
}

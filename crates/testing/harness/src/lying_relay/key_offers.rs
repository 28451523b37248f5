//! The false keys and announcements that a lying relay puts into its views.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use axum::http::Request;
use bytes::Bytes;
use rand::seq::{IndexedRandom, IteratorRandom};
use tpir_client::Transport;
use tpir_deploy::Role;
use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_protocol::relay::{KeyList, MAX_VIEW_REPLY_BYTES, PART_PATH_PREFIX, VIEW_PATH, View, ViewReply, hash_part};
use tpir_protocol::sealing::{Announcement, KeyId};
use tpir_protocol::{decode, encode};
use tpir_sealing::{OpeningKey, encode_announcement};
use tpir_table::Hash;
use tpir_transport::Identity;

use super::RelayLie;
use crate::cluster::TestCluster;
use crate::fault::retry::retry_step;
use crate::proxy::load_node_config;

/// With one or two forged keys a reader can still use the relay, and with more it must leave.
const VICTIM_COUNTS: [usize; 3] = [1, 2, 4];

pub struct KeyOffers {
    /// The true view when the lie began, with its key list and root part.
    initial_view: View,
    initial_keys: KeyList,
    initial_root_part: Bytes,
    offers: Vec<KeyOffer>,
    forged_keys: HashSet<(OperatorId, KeyId)>,
}

struct KeyOffer {
    keys_part: Bytes,
    announcements: [Option<Announcement>; OPERATOR_COUNT],
    preferred_operators: Option<OperatorSet>,
    hides_root: bool,
}

#[derive(Clone, Copy)]
enum Forgery {
    /// The relay's own key, with the victim's certificate and announcement.
    Unsigned,
    /// The relay's own key, announced under the relay's certificate.
    SignedByRelay,
    /// This operator's key, certificate and announcement.
    CopiedFrom(OperatorId),
    /// This operator's key, which it announces in the victim's name.
    SignedBy(OperatorId),
}

impl KeyOffers {
    pub async fn prepare(cluster: &TestCluster, lie: RelayLie) -> Result<Self> {
        let mut this = retry_step(|| Self::fetch_true_keys(cluster)).await?;
        let mut rng = rand::rng();
        match lie {
            RelayLie::SwappedKeys => {
                for victim_count in VICTIM_COUNTS {
                    let operators = OperatorId::all().sample(&mut rng, victim_count + 1);
                    for forgery in [Forgery::Unsigned, Forgery::SignedByRelay, Forgery::CopiedFrom(operators[0])] {
                        this.add_offer(cluster, &operators[1..], forgery, &[])?;
                    }
                }
            }
            RelayLie::Collusion(colluders) => {
                for victim_count in [0].into_iter().chain(VICTIM_COUNTS) {
                    let victims = OperatorId::all().filter(|id| !colluders.contains(id)).sample(&mut rng, victim_count);
                    let colluder = *colluders.choose(&mut rng).expect("there are colluders");
                    for forgery in [Forgery::SignedBy(colluder), Forgery::CopiedFrom(colluder)] {
                        this.add_offer(cluster, &victims, forgery, &colluders)?;
                    }
                }
            }
            RelayLie::WithheldRoot => {
                let create_offer = |hides_root| KeyOffer {
                    keys_part: encode(&this.initial_keys).into(),
                    announcements: this.initial_view.announcements.clone(),
                    preferred_operators: None,
                    hides_root,
                };
                this.offers = [true, false].map(create_offer).into();
            }
            RelayLie::WrongReplies | RelayLie::Replay | RelayLie::Stall | RelayLie::Refusals => {}
        }
        Ok(this)
    }

    pub fn is_forged(&self, operator: OperatorId, key_id: &KeyId) -> bool {
        self.forged_keys.contains(&(operator, *key_id))
    }

    pub fn is_initial(&self, operator: OperatorId, key_id: &KeyId) -> bool {
        self.initial_keys[operator.index()].as_ref().is_some_and(|key| key.compute_id() == *key_id)
    }

    pub fn get_initial_root_serial(&self) -> u64 {
        self.initial_view.root_serial
    }

    /// Returns the part at `path` if a false view may name it.
    pub fn find_part(&self, path: &str) -> Option<Bytes> {
        let hash = blake3::Hash::from_hex(path.strip_prefix(PART_PATH_PREFIX)?).ok()?;
        let mut parts = self.offers.iter().map(|offer| &offer.keys_part).chain([&self.initial_root_part]);
        parts.find(|part| hash == hash_part(part)).cloned()
    }

    pub fn falsify_view(&self, ViewReply { mut view, mut parts }: ViewReply, reader_index: usize) -> ViewReply {
        let offer = &self.offers[reader_index % self.offers.len()];
        parts
            .iter_mut()
            .filter(|part| hash_part(part) == view.keys_part)
            .for_each(|part| *part = offer.keys_part.clone());
        (view.keys_part, view.announcements) = (hash_part(&offer.keys_part), offer.announcements.clone());
        view.preferred_operators = offer.preferred_operators.unwrap_or(view.preferred_operators);
        if offer.hides_root {
            (view.root_serial, view.root_part) = (self.initial_view.root_serial, self.initial_view.root_part);
        }
        ViewReply { view, parts }
    }

    async fn fetch_true_keys(cluster: &TestCluster) -> Result<Self> {
        let (transport, base_url) = (cluster.create_plain_transport(), &cluster.client_config.relay_urls[0]);
        let download = async |path: &str| {
            let request = Request::get(format!("{base_url}{path}")).body(Bytes::new())?;
            anyhow::Ok(transport.fetch_from_relay(base_url, request, MAX_VIEW_REPLY_BYTES).await?.body)
        };
        let format_path = |hash: Hash| format!("{PART_PATH_PREFIX}{}", blake3::Hash::from(hash));
        let ViewReply { view, .. } = decode(&download(VIEW_PATH).await?)?;
        ensure!(view.announcements.iter().all(Option::is_some), "the relay's view lacks an announcement");
        Ok(Self {
            initial_keys: decode(&download(&format_path(view.keys_part)).await?)?,
            initial_root_part: download(&format_path(view.root_part)).await?,
            initial_view: view,
            offers: Vec::new(),
            forged_keys: HashSet::new(),
        })
    }

    /// Adds an offer that forges the keys of `victims`, and advises a quorum with `colluders` and as many victims as fit.
    fn add_offer(
        &mut self,
        cluster: &TestCluster,
        victims: &[OperatorId],
        forgery: Forgery,
        colluders: &[OperatorId],
    ) -> Result<()> {
        let (mut keys, mut announcements) = (self.initial_keys.clone(), self.initial_view.announcements.clone());
        for &victim in victims {
            let (source, signer) = match forgery {
                Forgery::Unsigned => (victim, None),
                Forgery::SignedByRelay => (victim, Some((Role::Relay, None))),
                Forgery::CopiedFrom(source) => (source, None),
                Forgery::SignedBy(source) => (source, Some((Role::Mirror, Some(source)))),
            };
            let true_key = keys[source.index()].clone().zip(announcements[source.index()].clone());
            let (mut key, mut announcement) = true_key.context("the relay's view lacks a key")?;
            if source == victim {
                key.public_key = OpeningKey::from_seed(&rand::random()).get_public_key().to_vec().into();
            }
            if let Some((role, operator)) = signer {
                let identity = Identity::load(&load_node_config(&cluster.layout, role, operator)?.identity)?;
                let Announcement { root_hash, expires_at_unix_seconds: expiry, .. } = announcement;
                let message =
                    encode_announcement(cluster.client_config.table_id, victim, &key.public_key, &root_hash, expiry);
                let (certificate, signature) =
                    identity.sign_message(&message).context("the node key is not Ed25519")?;
                (key.certificate, announcement.signature) = (certificate.to_vec().into(), signature.into());
            }
            self.forged_keys.insert((victim, key.compute_id()));
            (keys[victim.index()], announcements[victim.index()]) = (Some(key), Some(announcement));
        }
        let others = OperatorId::all().filter(|id| !colluders.contains(id) && !victims.contains(id));
        let quorum = colluders.iter().chain(victims).copied().chain(others).take(QUORUM_SIZE).collect();
        let keys_part = encode(&keys).into();
        self.offers.push(KeyOffer { keys_part, announcements, preferred_operators: Some(quorum), hides_root: false });
        Ok(())
    }
}

//! Wire messages, configuration files and frame streams: whatever decodes must survive a round trip.

use std::convert::Infallible;

use futures::executor::block_on;
use futures::{TryStreamExt, stream};
use http_body_util::Full;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tpir_pir::OperatorId;
use tpir_protocol::{
    decode, deployment, edit, encode, feed, injected_faults, lookup, peer, relay, relay_link, replication, sealing,
};
use tpir_table::{MatrixId, PerMatrix};
use tpir_transport::{create_frame_body, read_body, read_frames};

use crate::Target;
use crate::fixture::FIXTURE;

const MAX_FRAME_BYTES: usize = 64;

pub(crate) const BINARY_MESSAGES: Target = Target {
    name: "binary_messages",
    check_input: check_binary_message,
    create_seeds: || {
        let (manifest, metadata) = (FIXTURE.manifest.signed(), PerMatrix::from_fn(|_| FIXTURE.metadata.clone()));
        let endpoints = vec![lookup::Endpoint { address: "scan.invalid:1".into(), weight: 1 }];
        let (matrix, kind, hash) = (MatrixId::Index, lookup::QueryKind::Quorum { is_resend: true }, [1; 32]);
        let context = sealing::QueryContext { version: 1, manifest_hash: hash, matrix, is_full: false, share_count: 1 };
        let (sealed, range) =
            (sealing::SealedQuery { key_id: hash, ciphertext: &[1; 24] }, FIXTURE.create_status().range);
        let members = OperatorId::all().take(5).map(|id| (id, sealed)).collect();
        vec![
            encode(&relay::RelayedQuery { context, answer_bytes: 1, needs_view: true, members }),
            encode(&relay_link::LinkRequest::Query { id: 1, context, is_resend: false, sealed }),
            encode(&relay_link::LinkReply::Answer { id: 1, nonce: [1; 16], padded_answers: &[1; 24] }),
            encode(&relay_link::LinkReply::Status(relay_link::ReplicaStatus {
                range,
                key_ids: vec![hash],
                ..Default::default()
            })),
            encode(&lookup::HeadReply { status: FIXTURE.create_status(), root_chain: Default::default(), endpoints }),
            encode(&lookup::MetadataRequest {
                matrix,
                manifest_hash: Some(hash),
                directory_hash: None,
                dictionary_hash: Some(hash),
                public_page_hash: None,
            }),
            encode(&lookup::MetadataReply::Ok(FIXTURE.create_metadata_update())),
            encode(&lookup::QueryRequest {
                priority: 1,
                version: 1,
                manifest_hash: hash,
                matrix,
                kind,
                share: &[1; 24],
            }),
            encode(&replication::EncodedVersion { manifest: manifest.clone(), changes: vec![1] }),
            encode(&replication::EvidenceReply { head: Some(manifest.clone()), high_water_mark: None }),
            encode(&replication::DraftOrder::Load(hash)),
            encode(&(manifest, metadata)),
        ]
    },
};

pub(crate) const TEXT_MESSAGES: Target = Target {
    name: "text_messages",
    check_input: check_text_message,
    create_seeds: || {
        let deployment = &FIXTURE.deployment;
        let precondition = edit::Precondition::ContentHash(edit::HexHash([1; 32]));
        let operations = vec![
            edit::Operation::put("a", Some("title".into()), vec![0, 255]),
            edit::Operation::delete("b").with_precondition(precondition),
        ];
        vec![
            serde_json::to_vec(&edit::EditRequest { operations }).unwrap(),
            toml::to_string(deployment).unwrap().into(),
            toml::to_string(&deployment.to_client_config(Some("floor".into()))).unwrap().into(),
            toml::to_string(&deployment.to_editor_config("token".into())).unwrap().into(),
        ]
    },
};

pub(crate) const FRAMES: Target =
    Target { name: "frames", check_input: check_frames, create_seeds: || vec![b"\0\0\0\x02ab\0\0\0\0".to_vec()] };

fn check_binary_message(input: &[u8]) {
    // A macro, because some messages borrow from their encoding.
    macro_rules! check_round_trips {
        ($($message_type:ty,)*) => {$(
            if let Ok(message) = decode::<$message_type>(input) {
                let bytes = encode(&message);
                assert!(bytes.len() <= input.len());
                assert_eq!(encode(&decode::<$message_type>(&bytes).unwrap()), bytes);
            }
        )*};
    }
    check_round_trips! {
        lookup::HeadReply, lookup::MetadataRequest, lookup::MetadataReply, lookup::QueryRequest, lookup::QueryReply,
        feed::LoadRequest, feed::LoadHeader, feed::LoadChunk, feed::PollRequest, feed::PollReply,
        relay::ViewReply, relay::KeyList, relay::RelayedQuery, relay::RelayedReply, relay_link::LinkRequest,
        relay_link::LinkReply, sealing::SealingKeyReply, injected_faults::InjectedFaults,
        peer::Heartbeat, Vec<lookup::QueryRequest>, Vec<lookup::QueryOutcome>,
        replication::HeadRequest, replication::HeadReply, replication::SourceStatus, replication::VersionsRequest,
        replication::VersionsReply, replication::EncodedVersion, replication::SnapshotHeader,
        replication::SnapshotRows, Vec<replication::RequestBatch>, replication::DraftOrder, replication::DraftRequest,
        replication::EvidenceReply, replication::RecoveryRequest, Option<replication::StalledRecovery>,
    }
}

fn check_text_message(input: &[u8]) {
    check_json::<edit::EditRequest>(input);
    check_json::<edit::EditReply>(input);
    check_json::<edit::ReserveRequest>(input);
    check_json::<edit::ReadReply>(input);
    check_json::<edit::CredentialRequest>(input);
    check_json::<edit::StreamLine<edit::UserRecord>>(input);
    check_toml::<deployment::Deployment>(input);
    check_toml::<deployment::ClientConfig>(input);
    check_toml::<deployment::EditorConfig>(input);
}

fn check_json<T: Serialize + DeserializeOwned>(input: &[u8]) {
    let Ok(message) = serde_json::from_slice::<T>(input) else { return };
    let text = serde_json::to_string(&message).unwrap();
    assert_eq!(serde_json::to_string(&serde_json::from_str::<T>(&text).unwrap()).unwrap(), text);
}

fn check_toml<T: Serialize + DeserializeOwned>(input: &[u8]) {
    let Ok(config) = toml::from_slice::<T>(input) else { return };
    let text = toml::to_string(&config).unwrap();
    assert_eq!(toml::to_string(&toml::from_str::<T>(&text).unwrap()).unwrap(), text);
}

fn check_frames(input: &[u8]) {
    let stream = read_frames(Full::from(input.to_vec()), MAX_FRAME_BYTES);
    let Ok(frames) = block_on(stream.try_collect::<Vec<_>>()) else { return };
    assert!(frames.iter().all(|frame| frame.len() <= MAX_FRAME_BYTES));
    let body = create_frame_body::<Infallible>(stream::iter(frames.into_iter().map(Ok)));
    assert_eq!(block_on(read_body(body, usize::MAX)).unwrap(), input);
}

//! The lookup protocol without retries or version choice, so that no other operator or attempt hides a failure.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tpir_fixtures::WAIT_TIMEOUT;
use tpir_pir::{Quorum, decode_answers, generate_shares};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::lookup::{
    DirectoryContent, HEAD_PATH, HeadReply, METADATA_PATH, MetadataReply, MetadataRequest, QUERY_PATH, QueryKind,
    QueryOutcome, QueryReply, QueryRequest, Refusal,
};
use tpir_protocol::{decode, encode};
use tpir_table::{Dictionary, Directory, Hash, ManifestVerifier, MatrixId, VerifiedManifest, verify_half};
use tpir_transport::{HttpClient, TlsClientConfig};

use crate::fixture::Fixture;

const MAX_REPLY_BYTES: usize = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One connection to the first scan server of each operator.
pub struct ScanClient(Vec<HttpClient>, ManifestVerifier);

/// Of a synthetic table, which has no dictionary.
pub struct Snapshot {
    pub manifest: VerifiedManifest,
    pub directory: Directory,
}

impl ScanClient {
    pub fn new(fixture: &Fixture) -> Self {
        let create_client = |operator: &OperatorDescriptor| {
            HttpClient::new(&operator.endpoints[0], &TlsClientConfig::new(&operator.ca_certificate_pem, None).unwrap())
        };
        let config = fixture.load_client_config();
        Self(config.operators.iter().map(create_client).collect(), config.create_verifier())
    }

    /// Waits until `condition` has held for each operator's head, and returns operator 1's.
    pub async fn wait_for_heads(&self, condition: impl Fn(&HeadReply) -> bool) -> HeadReply {
        let heads = join_all(self.0.iter().map(async |client| {
            loop {
                let head = decode(&post(client, HEAD_PATH, Vec::new()).await).unwrap();
                if condition(&head) {
                    return head;
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }));
        tokio::time::timeout(WAIT_TIMEOUT, heads).await.unwrap().swap_remove(0)
    }

    /// Waits until every operator serves `min_version` or a later one, and returns operator 1's newest.
    pub async fn fetch_snapshot(&self, min_version: u64) -> Snapshot {
        let get_manifest =
            |head: &HeadReply| Some(self.1.verify(head.status.range.as_ref()?.newest.as_ref()?).unwrap());
        let is_current = |head: &HeadReply| get_manifest(head).is_some_and(|manifest| manifest.version >= min_version);
        let manifest = get_manifest(&self.wait_for_heads(is_current).await).unwrap();
        let content = self.fetch_directory(&manifest, None).await;
        let Ok(DirectoryContent::Whole(directory)) = content else { panic!("{content:?}") };
        let directory = directory.unpack().unwrap();
        manifest.matrices.records.verify_directory(&directory).unwrap();
        Snapshot { manifest, directory }
    }

    /// Asks operator 1.
    pub async fn fetch_directory(
        &self,
        manifest: &VerifiedManifest,
        directory_hash: Option<Hash>,
    ) -> Result<DirectoryContent, Refusal> {
        let request = MetadataRequest {
            matrix: MatrixId::Records,
            manifest_hash: Some(manifest.hash()),
            directory_hash,
            dictionary_hash: None,
            public_page_hash: None,
        };
        let reply: MetadataReply = decode(&post(&self.0[0], METADATA_PATH, encode(&request)).await).unwrap();
        reply.map(|update| update.directory)
    }

    /// Returns the first refusal, or else asserts that all 21 quorums verify.
    pub async fn query_value(&self, snapshot: &Snapshot, key: &str) -> Result<Option<Vec<u8>>, Refusal> {
        let Snapshot { manifest, directory } = snapshot;
        let row_index = directory.locate(key.as_bytes());
        let shares = generate_shares(manifest.matrices.records.geometry.group_count, row_index, &mut rand::rng());
        let (version, manifest_hash) = (manifest.version, manifest.hash());
        let answers = join_all(self.0.iter().zip(&shares).map(async |(client, share)| {
            let request = QueryRequest {
                priority: u8::MAX,
                version,
                manifest_hash,
                matrix: MatrixId::Records,
                kind: QueryKind::Full { is_fallback: false },
                share: share.as_bytes(),
            };
            match decode::<QueryReply>(&post(client, QUERY_PATH, encode(&request)).await).unwrap().outcome {
                QueryOutcome::Answer(answer) => Ok(answer.to_vec()),
                QueryOutcome::Refused(refusal) => Err(refusal),
            }
        }));
        let answers = answers.await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut value = None;
        for quorum in Quorum::all() {
            let decoded = decode_answers(quorum, quorum.members().map(|id| &*answers[id.index()]), row_index);
            let row = verify_half(manifest, MatrixId::Records, row_index, &decoded);
            let row = row.unwrap_or_else(|| panic!("{quorum:?} does not verify: key={key}, version={version}"));
            value = row.find_record(key.as_bytes(), &Dictionary::default()).unwrap().map(|record| record.value);
        }
        Ok(value)
    }
}

async fn post(client: &HttpClient, path: &str, body: Vec<u8>) -> Bytes {
    client.post(path, body.into(), MAX_REPLY_BYTES).await.unwrap()
}

//! A model of an honest scan server, and the means to alter its replies.

use std::ops::RangeInclusive;
use std::time::Duration;

use tpir_protocol::lookup::{
    DirectoryContent, Endpoint, HEAD_PATH, HeadReply, METADATA_PATH, MetadataReply, MetadataRequest, MetadataUpdate,
    QUERY_PATH, QueryOutcome, QueryReply, REPORT_PATH, Refusal, ServedRange, ServerStatus,
};
use tpir_protocol::{decode, encode};
use tpir_table::Hash;

use crate::driver::{Response, SentRequest};
use crate::table::{Table, Version, get_version, get_version_at};

pub const ROUND_TRIP: Duration = Duration::from_millis(10);
pub const QUERY_LATENCY: Duration = Duration::from_millis(60);
const LEASE_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub struct Server {
    pub table: Table,
    pub lag: Duration,
    pub is_draining: bool,
    pub is_feed_stalled: bool,
    pub reports_fallbacks: bool,
    pub endpoints: Vec<Endpoint>,
    /// Reported in place of the true range.
    pub claimed_range: Option<ServedRange>,
    /// Sent in reply to every query.
    pub refusal: Option<Refusal>,
}

impl Server {
    pub fn with_lag(lag: Duration) -> Self {
        Self { lag, ..Self::default() }
    }

    pub fn with_refusal(refusal: Refusal) -> Self {
        Self { refusal: Some(refusal), ..Self::default() }
    }

    pub fn get_served_versions(&self, now: Duration) -> RangeInclusive<u64> {
        get_version_at(now - self.lag - LEASE_DURATION)..=get_version_at(now - self.lag)
    }

    pub fn handle_request(&self, request: &SentRequest) -> Response {
        let versions = self.get_served_versions(request.time);
        let range = self.claimed_range.clone().unwrap_or_else(|| ServedRange {
            is_feed_stalled: self.is_feed_stalled,
            oldest_version: *versions.start(),
            newest: Some(self.table.get_version(*versions.end()).manifest.signed().clone()),
        });
        let mut status = ServerStatus {
            range: Some(range),
            is_draining: self.is_draining,
            reports_fallbacks: self.reports_fallbacks,
        };
        let (delay, body) = match request.path.as_str() {
            HEAD_PATH => (
                ROUND_TRIP,
                encode(&HeadReply { status, root_chain: Default::default(), endpoints: self.endpoints.clone() }),
            ),
            METADATA_PATH => {
                (ROUND_TRIP, encode(&create_metadata_reply(self.table, decode(&request.body).unwrap(), versions)))
            }
            QUERY_PATH => {
                let query = request.decode_query().unwrap();
                let version = self.table.get_version(query.version);
                assert_eq!(query.manifest_hash, version.manifest.hash(), "query names a forged manifest");
                status.range.as_mut().unwrap().newest.take_if(|newest| newest == version.manifest.signed());
                let version_refusal = (!versions.contains(&query.version)).then_some(Refusal::VersionUnknown);
                if let Some(refusal) = self.refusal.or(version_refusal) {
                    (ROUND_TRIP, encode(&QueryReply { status, outcome: QueryOutcome::Refused(refusal) }))
                } else {
                    let answer = version.matrices[query.matrix].rows.compute_answer(request.operator, &query);
                    (QUERY_LATENCY, encode(&QueryReply { status, outcome: QueryOutcome::Answer(&answer) }))
                }
            }
            REPORT_PATH => (ROUND_TRIP, encode(&())),
            path => panic!("unknown path {path}"),
        };
        Response { delay, body: Some(body), ..Response::CONNECTION_REFUSED }
    }
}

pub fn respond_honestly(request: &SentRequest) -> Response {
    Server::default().handle_request(request)
}

pub fn create_range(versions: RangeInclusive<u64>) -> ServedRange {
    ServedRange {
        is_feed_stalled: false,
        oldest_version: *versions.start(),
        newest: Some(get_version(*versions.end()).manifest.signed().clone()),
    }
}

/// Applies `alter` to the answer if `response` answers a query.
pub fn alter_answer(request: &SentRequest, response: Response, alter: impl FnOnce(&mut Vec<u8>)) -> Response {
    let reply = response.body.as_deref().filter(|_| request.is_query()).map(|body| decode(body).unwrap());
    let Some(QueryReply { status, outcome: QueryOutcome::Answer(answer) }) = reply else { return response };
    let mut answer = answer.to_vec();
    alter(&mut answer);
    Response { body: Some(encode(&QueryReply { status, outcome: QueryOutcome::Answer(&answer) })), ..response }
}

fn create_metadata_reply(table: Table, request: MetadataRequest, versions: RangeInclusive<u64>) -> MetadataReply {
    let find_version = |is_match: &dyn Fn(&Version) -> bool| {
        versions.clone().rev().map(|version| table.get_version(version)).find(|version| is_match(version))
    };
    let target = find_version(&|version| request.manifest_hash.is_none_or(|hash| hash == version.manifest.hash()));
    let target = target.ok_or(Refusal::VersionUnknown)?;
    let (hashes, metadata) = (&target.manifest.matrices[request.matrix], &target.matrices[request.matrix].metadata);
    let find_base =
        |hash: Hash| find_version(&|version| version.manifest.matrices[request.matrix].directory_hash == hash);
    let directory = match request.directory_hash.and_then(find_base) {
        Some(base) => {
            DirectoryContent::Diffs(vec![base.matrices[request.matrix].metadata.directory.diff(&metadata.directory)])
        }
        None => DirectoryContent::Whole(metadata.directory.pack()),
    };
    Ok(MetadataUpdate {
        manifest: target.manifest.signed().clone(),
        directory,
        dictionary: (request.dictionary_hash != hashes.dictionary_hash).then(|| metadata.dictionary.clone()),
        public_page: (request.public_page_hash != hashes.public_page_hash).then(|| metadata.public_page.clone()),
    })
}

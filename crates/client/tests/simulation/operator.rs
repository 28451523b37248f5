//! A model of an honest scan server, and the means to alter its replies.

use std::ops::RangeInclusive;
use std::time::Duration;

use tpir_protocol::lookup::{
    DIRECTORY_PATH, DirectoryContent, DirectoryReply, DirectoryRequest, DirectoryUpdate, Endpoint, HEAD_PATH,
    HeadReply, QUERY_PATH, QueryOutcome, QueryReply, Refusal, ServedRange, ServerStatus,
};
use tpir_protocol::{decode, encode};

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
            oldest_version: *versions.start(),
            newest: self.table.get_version(*versions.end()).manifest.clone(),
        });
        let status = ServerStatus { range: Some(range), is_draining: self.is_draining };
        let (delay, body) = match request.path.as_str() {
            HEAD_PATH => (ROUND_TRIP, encode(&HeadReply { status, endpoints: self.endpoints.clone() })),
            DIRECTORY_PATH => {
                (ROUND_TRIP, encode(&create_directory_reply(self.table, decode(&request.body).unwrap(), versions)))
            }
            QUERY_PATH => {
                let query = request.decode_query().unwrap();
                let version = self.table.get_version(query.version);
                assert_eq!(query.manifest_hash, version.manifest.compute_hash(), "query names a forged manifest");
                let version_refusal = (!versions.contains(&query.version)).then_some(Refusal::VersionUnknown);
                if let Some(refusal) = self.refusal.or(version_refusal) {
                    (ROUND_TRIP, encode(&QueryReply { status, outcome: QueryOutcome::Refused(refusal) }))
                } else {
                    let answer = version.matrix.compute_answer(request.operator, query.share);
                    (QUERY_LATENCY, encode(&QueryReply { status, outcome: QueryOutcome::Answer(&answer) }))
                }
            }
            path => panic!("unknown path {path}"),
        };
        Response { delay, body: Some(body) }
    }
}

pub fn respond_honestly(request: &SentRequest) -> Response {
    Server::default().handle_request(request)
}

pub fn create_range(versions: RangeInclusive<u64>) -> ServedRange {
    ServedRange { oldest_version: *versions.start(), newest: get_version(*versions.end()).manifest.clone() }
}

/// Applies `alter` to the answer if `response` answers a query.
pub fn alter_answer(request: &SentRequest, response: Response, alter: impl FnOnce(&mut Vec<u8>)) -> Response {
    let reply = response.body.as_deref().filter(|_| request.is_query()).map(|body| decode(body).unwrap());
    let Some(QueryReply { status, outcome: QueryOutcome::Answer(answer) }) = reply else { return response };
    let mut answer = answer.to_vec();
    alter(&mut answer);
    Response { body: Some(encode(&QueryReply { status, outcome: QueryOutcome::Answer(&answer) })), ..response }
}

fn create_directory_reply(table: Table, request: DirectoryRequest, versions: RangeInclusive<u64>) -> DirectoryReply {
    let find_version = |is_match: &dyn Fn(&Version) -> bool| {
        versions.clone().rev().map(|version| table.get_version(version)).find(|v| is_match(v))
    };
    let target =
        find_version(&|version| request.manifest_hash.is_none_or(|hash| hash == version.manifest.compute_hash()));
    let target = target.ok_or(Refusal::VersionUnknown)?;
    let base = (request.base_directory_hash)
        .and_then(|hash| find_version(&|version| version.manifest.get_unverified().directory_hash == hash));
    let content = match base {
        Some(base) => DirectoryContent::Diffs(vec![base.directory.diff(&target.directory)]),
        None => DirectoryContent::Whole(target.directory.clone()),
    };
    Ok(DirectoryUpdate { manifest: target.manifest.clone(), content })
}

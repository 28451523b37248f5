//! Decides which answers to a reader's queries were wrong, whatever the number of liars.
//!
//! Every operator is sent the share that one of them answered. If the answers are not collinear, bisection finds one
//! group on which they disagree, and two honest answers yield that group's rows with their Merkle paths. Operators can
//! recognise an audit, but the audited answer has been given by then.
//!
//! Only a contradiction of the manifest or of an operator's own answer convicts, so an honest endpoint is never named.

use anyhow::Result;
use futures::future::join_all;
use tpir_client::Transport;
use tpir_pir::audit::{OperatorAnswer, are_answers_collinear, convert_mask_to_share, decode_group, restrict_share};
use tpir_pir::{GROUP_ROW_COUNT, OperatorId, OperatorSet, PLANE_COUNT, split_planes, xor_bytes};
use tpir_protocol::encode;
use tpir_protocol::lookup::{MAX_ENVELOPE_BYTES, QUERY_PATH, QueryKind, QueryRequest};
use tpir_table::{MatrixId, VerifiedManifest, verify_half};

use crate::request::{Route, parse_answer, post_with_timeout};
use crate::{Fault, Report};

/// A reader's query that an operator answered.
pub(crate) struct Sample {
    pub operator: OperatorId,
    pub manifest: VerifiedManifest,
    pub matrix: MatrixId,
    pub kind: QueryKind,
    pub share: Vec<u8>,
    pub answer: Vec<u8>,
}

/// The operators' answers to one share.
type Answers = Vec<(OperatorId, Vec<u8>)>;

pub(crate) struct Audit<'a> {
    transport: &'a dyn Transport,
    route: &'a Route,
    report: &'a mut Report,
    /// The operators on the route that have neither been convicted nor failed a request of this audit.
    participants: OperatorSet,
}

impl<'a> Audit<'a> {
    pub(crate) fn new(transport: &'a dyn Transport, route: &'a Route, report: &'a mut Report) -> Self {
        let participants = OperatorSet::ALL.filter(|id| {
            route[id.index()].as_ref().is_some_and(|address| !report.get_endpoint(id, address).is_lying())
        });
        Self { transport, route, report, participants }
    }

    pub(crate) async fn check_samples(mut self, mut samples: Vec<Sample>) {
        samples.retain(|sample| self.participants.contains(sample.operator));
        let shares = Vec::from_iter(samples.iter().map(|sample| match sample.kind {
            QueryKind::Quorum { .. } => convert_mask_to_share(&sample.share),
            QueryKind::Full { .. } => sample.share.clone(),
        }));
        let requests = samples.iter().zip(&shares).map(|(sample, share)| self.fetch_answers(sample, share));
        let replies = join_all(requests).await;
        for ((sample, share), replies) in samples.iter().zip(&shares).zip(replies) {
            let mut answers = self.accept_replies(sample, replies);
            let repeats_answer = |answer: &Vec<u8>| match sample.kind {
                QueryKind::Quorum { .. } => split_planes(answer)[0] == sample.answer,
                QueryKind::Full { .. } => *answer == sample.answer,
            };
            if answers.iter().any(|(operator, answer)| *operator == sample.operator && !repeats_answer(answer)) {
                self.remove_participant(
                    sample.operator,
                    Some((Fault::Lying, "it gave two answers to one query".into())),
                );
            }
            loop {
                answers.retain(|(operator, _)| self.participants.contains(*operator));
                let participants = self.participants;
                if !are_collinear(&answers) {
                    self.locate_disagreement(sample, share, answers.clone()).await;
                }
                if self.participants == participants {
                    break;
                }
            }
        }
    }

    /// Bisects the groups, given `answers` to `share` that are not collinear. Ends early if an operator drops out.
    async fn locate_disagreement(&mut self, sample: &Sample, share: &[u8], mut answers: Answers) {
        let mut groups = 0..sample.manifest.matrices[sample.matrix].geometry.group_count;
        while groups.len() > 1 {
            let middle = groups.start.midpoint(groups.end);
            let replies = self.fetch_answers(sample, &restrict_share(share, groups.start..middle)).await;
            let lower_answers = self.accept_replies(sample, replies);
            if !lower_answers.iter().map(|answer| answer.0).eq(answers.iter().map(|answer| answer.0)) {
                return;
            }
            if are_collinear(&lower_answers) {
                // An operator's answer for the upper half follows from its other two, so it cannot evade.
                for ((_, answer), (_, lower_answer)) in answers.iter_mut().zip(lower_answers) {
                    xor_bytes(answer, &lower_answer);
                }
                groups.start = middle;
            } else {
                (answers, groups.end) = (lower_answers, middle);
            }
        }
        for operator in find_wrong_answers(sample, share, groups.start, &borrow_answers(&answers)) {
            let evidence =
                format!("its answers contradict group {} of version {}", groups.start, sample.manifest.version);
            self.remove_participant(operator, Some((Fault::Lying, evidence)));
        }
    }

    /// Sends `share` to every participant, for the version and matrix of `sample`.
    async fn fetch_answers(&self, sample: &Sample, share: &[u8]) -> Vec<(OperatorId, Result<Vec<u8>>)> {
        let Sample { manifest, matrix, .. } = sample;
        let request = encode(&QueryRequest {
            priority: u8::MAX,
            version: manifest.version,
            manifest_hash: manifest.hash(),
            matrix: *matrix,
            kind: QueryKind::Full { is_fallback: false },
            share,
        });
        let answer_bytes = manifest.matrices[*matrix].geometry.full_answer_bytes();
        let fetch_answer = async |operator: OperatorId| {
            let (address, max_bytes) = (self.get_address(operator), MAX_ENVELOPE_BYTES + answer_bytes);
            let reply =
                post_with_timeout(self.transport, operator, address, QUERY_PATH, request.clone().into(), max_bytes);
            parse_answer(&reply.await?, answer_bytes)
        };
        join_all(self.participants.iter().map(async |operator| (operator, fetch_answer(operator).await))).await
    }

    /// Removes the participants that did not answer. Only the one that has answered at this version is at fault.
    fn accept_replies(&mut self, sample: &Sample, replies: Vec<(OperatorId, Result<Vec<u8>>)>) -> Answers {
        let mut answers = Vec::new();
        for (operator, reply) in replies {
            match reply {
                Ok(answer) => answers.push((operator, answer)),
                Err(error) => {
                    let fault = (Fault::Failing, format!("it failed the audit of its own answer: {error:#}"));
                    self.remove_participant(operator, (operator == sample.operator).then_some(fault));
                }
            }
        }
        answers
    }

    fn remove_participant(&mut self, operator: OperatorId, finding: Option<(Fault, String)>) {
        self.participants = self.participants.filter(|other| other != operator);
        if let Some((fault, evidence)) = finding {
            self.report.get_endpoint(operator, self.get_address(operator)).add_fault(fault, evidence);
        }
    }

    fn get_address(&self, operator: OperatorId) -> &'a str {
        self.route[operator.index()].as_ref().expect("participants are on the route")
    }
}

/// Takes the `answers` to `share` restricted to one group. Returns no operator if fewer than two answers are right.
fn find_wrong_answers(sample: &Sample, share: &[u8], group_index: u32, answers: &[OperatorAnswer]) -> Vec<OperatorId> {
    let list_operators = |is_wrong: &dyn Fn(OperatorAnswer) -> bool| {
        Vec::from_iter(answers.iter().filter(|&&answer| is_wrong(answer)).map(|&(operator, _)| operator))
    };
    for (index, &first) in answers.iter().enumerate() {
        for &second in &answers[index + 1..] {
            let Some(halves) = decode_group(share, group_index, [first, second]) else {
                return list_operators(&|(_, answer)| answer.iter().any(|&byte| byte != 0));
            };
            let row_indexes = (group_index * GROUP_ROW_COUNT as u32..).step_by(PLANE_COUNT);
            let is_valid = |(row_index, blocks): (u32, &Vec<u8>)| {
                verify_half(&sample.manifest, sample.matrix, row_index, blocks).is_some()
            };
            if row_indexes.zip(&halves).all(is_valid) {
                return list_operators(&|other| other.0 != first.0 && !are_answers_collinear(&[first, second, other]));
            }
        }
    }
    Vec::new()
}

fn borrow_answers(answers: &Answers) -> Vec<OperatorAnswer<'_>> {
    answers.iter().map(|(operator, answer)| (*operator, answer.as_slice())).collect()
}

fn are_collinear(answers: &Answers) -> bool {
    are_answers_collinear(&borrow_answers(answers))
}

//! The only holder of a lookup's key, row index and row. Other modules see opaque shares, and whether answers verified.

use rand::rngs::StdRng;
use tpir_pir::{
    MaskCompletion, OperatorId, QUORUM_SIZE, Quorum, Share, combine_mask_answers, decode_answers, generate_masks,
    generate_shares,
};
use tpir_table::{INDEX_KEY_PREFIX, MatrixId, VerifiedManifest, VerifiedRow, validate_key, verify_half, verify_row};

use super::fetched_row::{Content, FetchedRow, PUBLIC_PAGE_KEY};
use super::metadata_cache::Snapshot;

pub(super) struct SecretQuery {
    key: Vec<u8>,
    /// What the latest successful verification decoded.
    content: Option<Content>,
}

/// The class of a key. Operators can tell the classes apart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Target {
    Row(MatrixId),
    PublicPage,
    InvalidKey,
}

/// One sharing of the row's selector. Any three of its shares are independent of the row.
pub(super) struct Sharing {
    row_index: u32,
    is_full: bool,
    shares: Vec<(OperatorId, Share)>,
}

impl SecretQuery {
    pub(super) fn new(key: &[u8]) -> (Self, Target) {
        let target = match key {
            _ if validate_key(key).is_err() => Target::InvalidKey,
            _ if key == PUBLIC_PAGE_KEY => Target::PublicPage,
            [INDEX_KEY_PREFIX, ..] => Target::Row(MatrixId::Index),
            _ => Target::Row(MatrixId::Records),
        };
        (Self { key: key.to_vec(), content: None }, target)
    }

    /// Draws new masks for `quorum`, or else the shares of a full query.
    pub(super) fn create_sharing(&self, snapshot: &Snapshot, quorum: Option<Quorum>, rng: &mut StdRng) -> Sharing {
        let (row_index, group_count) = (snapshot.metadata.directory.locate(&self.key), snapshot.geometry().group_count);
        let shares = match quorum {
            Some(quorum) => {
                quorum.members().into_iter().zip(generate_masks(quorum, group_count, row_index, rng)).collect()
            }
            None => OperatorId::all().zip(generate_shares(group_count, row_index, rng)).collect(),
        };
        Sharing { row_index, is_full: quorum.is_none(), shares }
    }

    /// Returns the masks of `late_members`, who are the last two members of `completion`.
    pub(super) fn complete_sharing(
        &self,
        snapshot: &Snapshot,
        completion: MaskCompletion,
        late_members: [OperatorId; 2],
    ) -> Sharing {
        let row_index = snapshot.metadata.directory.locate(&self.key);
        let shares = late_members.into_iter().zip(completion.complete_masks(row_index)).collect();
        Sharing { row_index, is_full: false, shares }
    }

    /// Returns whether every bit that `answers` decode to verifies, and keeps the row if so. The result depends only on
    /// the errors in the answers.
    pub(super) fn verify_answers(
        &mut self,
        sharing: &Sharing,
        snapshot: &Snapshot,
        quorum: Quorum,
        answers: [&[u8]; QUORUM_SIZE],
    ) -> bool {
        if !sharing.is_full {
            return self.verify_sum(sharing, snapshot, combine_mask_answers(answers));
        }
        let half = decode_answers(quorum, answers, sharing.row_index);
        self.keep_row(verify_half(&snapshot.manifest, snapshot.matrix, sharing.row_index, &half), snapshot)
    }

    /// Like [`Self::verify_answers`], for the XOR of the answers to the five masks of `sharing`.
    pub(super) fn verify_sum(&mut self, sharing: &Sharing, snapshot: &Snapshot, sum: Vec<u8>) -> bool {
        self.keep_row(verify_row(&snapshot.manifest, snapshot.matrix, sharing.row_index, sum), snapshot)
    }

    fn keep_row(&mut self, row: Option<VerifiedRow>, snapshot: &Snapshot) -> bool {
        row.map(|row| self.content = Some(Content::Row(row, snapshot.metadata.dictionary.clone()))).is_some()
    }

    pub(super) fn accept_public_page(&mut self, snapshot: &Snapshot) {
        self.content = Some(Content::PublicPage(snapshot.metadata.public_page.clone()));
    }

    /// Returns the content that was last accepted, which must have been at `manifest`.
    pub(super) fn get_row(&self, manifest: &VerifiedManifest, attempt_count: u32) -> FetchedRow {
        FetchedRow {
            version: manifest.version,
            attempt_count,
            max_value_bytes: manifest.max_value_bytes,
            key: self.key.clone(),
            content: self.content.clone().expect("a lookup succeeds only after it has accepted content"),
        }
    }
}

impl Sharing {
    /// Each operator only ever receives its own share, however often it is sent.
    pub(super) fn get_share(&self, member: OperatorId) -> &[u8] {
        self.shares.iter().find(|(operator, _)| *operator == member).expect("a member has a share").1.as_bytes()
    }
}

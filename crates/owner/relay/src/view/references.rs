//! Describes a version's metadata as parts that caches can keep, and a small diff.

use std::collections::VecDeque;

use bytes::Bytes;
use tokio::time::Instant;
use tpir_protocol::encode;
use tpir_protocol::relay::{MAX_CANDIDATE_COUNT, MetadataParts, MetadataReference};
use tpir_table::{Directory, DirectoryDiff, MatrixMetadata, PerMatrix};

use super::parts::PartStore;
use super::versions::KnownVersion;

/// Every view carries its diffs, so a new checkpoint is made once a diff exceeds one byte for this many rows. A packed
/// directory takes about 0.55 bytes for each row.
const ROWS_PER_DIFF_BYTE: usize = 32;
const MIN_DIFF_LIMIT_BYTES: usize = 256;

/// The recent checkpoints of each matrix, newest first.
#[derive(Default)]
pub(super) struct Checkpoints(PerMatrix<VecDeque<Checkpoint>>);

struct Checkpoint {
    directory: Directory,
    part: Bytes,
}

impl Checkpoints {
    /// Also stores the parts that the result names. `first` is the view's first candidate, unless `version` is.
    pub fn create_references(
        &mut self,
        version: &KnownVersion,
        first: Option<&KnownVersion>,
        parts: &mut PartStore,
        now: Instant,
    ) -> PerMatrix<MetadataReference> {
        PerMatrix::from_fn(|matrix| {
            let MatrixMetadata { directory, dictionary, public_page } = &*version.metadata[matrix];
            let first = first.map(|first| &first.metadata[matrix]);
            let first = first.filter(|first| first.dictionary == *dictionary && first.public_page == *public_page);
            if let Some(directory_diff) = first.and_then(|first| compute_small_diff(&first.directory, directory)) {
                return MetadataReference { base: None, directory_diff };
            }
            let (checkpoint, directory_diff) = select_checkpoint(&mut self.0[matrix], directory);
            let base = MetadataParts {
                checkpoint: parts.insert_part(checkpoint, now),
                dictionary: (!dictionary.is_empty()).then(|| parts.insert_part(encode(dictionary).into(), now)),
                public_page: (public_page.byte_count() > 0).then(|| parts.insert_part(encode(public_page).into(), now)),
            };
            MetadataReference { base: Some(base), directory_diff }
        })
    }
}

/// Returns the newest checkpoint that is close to `directory`, which may be a new one, and the diff from it.
fn select_checkpoint(checkpoints: &mut VecDeque<Checkpoint>, directory: &Directory) -> (Bytes, DirectoryDiff) {
    let compare = |checkpoint: &Checkpoint| {
        Some((checkpoint.part.clone(), compute_small_diff(&checkpoint.directory, directory)?))
    };
    checkpoints.iter().find_map(compare).unwrap_or_else(|| {
        let part = Bytes::from(encode(&directory.pack()));
        checkpoints.truncate(MAX_CANDIDATE_COUNT - 1);
        checkpoints.push_front(Checkpoint { directory: directory.clone(), part: part.clone() });
        (part, directory.diff(directory))
    })
}

fn compute_small_diff(base: &Directory, target: &Directory) -> Option<DirectoryDiff> {
    let max_bytes = MIN_DIFF_LIMIT_BYTES.max(target.row_count() as usize / ROWS_PER_DIFF_BYTE);
    (base.seed() == target.seed()).then(|| base.diff(target)).filter(|diff| encode(diff).len() <= max_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_stays_until_its_diff_is_large_or_the_layout_changes() {
        let create_directory = |seed, changed_row_count| {
            let separators = (0..32_000).map(|index| u8::from(index < changed_row_count)).collect();
            Directory::new([seed; 32], separators).unwrap()
        };
        let mut checkpoints = VecDeque::new();
        let mut previous_part = Bytes::new();
        for (seed, changed_row_count, expects_new) in [(1, 0, true), (1, 490, false), (1, 510, true), (2, 510, true)] {
            let directory = create_directory(seed, changed_row_count);
            let (part, diff) = select_checkpoint(&mut checkpoints, &directory);
            let mut restored = tpir_protocol::decode::<tpir_table::PackedDirectory>(&part).unwrap().unpack().unwrap();
            restored.apply(&diff).unwrap();
            assert!(restored == directory);
            assert_eq!(
                std::mem::replace(&mut previous_part, part.clone()) != part,
                expects_new,
                "{changed_row_count} rows"
            );
        }
    }
}

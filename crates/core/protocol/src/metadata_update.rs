//! Turns a [`MetadataUpdate`] from an untrusted sender into verified metadata.

use tpir_table::{Directory, DirectoryDiff, MAX_ROW_COUNT, MatrixManifest, MatrixMetadata};

use crate::lookup::{DirectoryContent, MetadataUpdate};

/// Bounds the rows that one chain of diffs adds in total. A diff of a few bytes can resize the directory, so a
/// chain that grows and shrinks it repeatedly would let a liar consume seconds of CPU time.
const MAX_ADDED_ROW_COUNT: u32 = 4 * MAX_ROW_COUNT;

impl MetadataUpdate {
    /// Returns `None` unless this update, with the parts that it omits taken from `base`, matches `manifest`.
    pub fn verify_metadata(self, manifest: &MatrixManifest, base: Option<&MatrixMetadata>) -> Option<MatrixMetadata> {
        let directory = match self.directory {
            DirectoryContent::Whole(packed) => packed.unpack().ok()?,
            DirectoryContent::Diffs(diffs) => apply_diffs(base?.directory.clone(), &diffs)?,
        };
        let dictionary = self.dictionary.or_else(|| Some(base?.dictionary.clone())).unwrap_or_default();
        let public_page = self.public_page.or_else(|| Some(base?.public_page.clone())).unwrap_or_default();
        let metadata = MatrixMetadata { directory, dictionary, public_page };
        metadata.verify(manifest).is_ok().then_some(metadata)
    }
}

fn apply_diffs(mut directory: Directory, diffs: &[DirectoryDiff]) -> Option<Directory> {
    let mut remaining_row_count = MAX_ADDED_ROW_COUNT;
    for diff in diffs {
        let previous_row_count = directory.row_count();
        directory.apply(diff).ok()?;
        remaining_row_count =
            remaining_row_count.checked_sub(directory.row_count().saturating_sub(previous_row_count))?;
    }
    Some(directory)
}

#[cfg(test)]
mod tests {
    use tpir_table::OPEN_SEPARATOR;

    use super::*;

    #[test]
    fn long_chain_is_accepted_unless_it_resizes_repeatedly() {
        let create_directory = |separators| Directory::new([0; 32], separators).unwrap();
        let base = create_directory(vec![1]);
        let large_separators = vec![OPEN_SEPARATOR; MAX_ROW_COUNT as usize];
        for (separators, expected) in [(vec![2], Some(base.clone())), (large_separators, None)] {
            let other = create_directory(separators);
            let diffs = vec![[base.diff(&other), other.diff(&base)]; 20_000];
            assert_eq!(apply_diffs(base.clone(), diffs.as_flattened()), expected);
        }
    }
}

//! The index's revision, and the parameters that a build chooses for it.

use serde::{Deserialize, Serialize};

/// Every revision keeps the lists of the index words, so each reader of the format can use each revision. Revision 1
/// added inner words and pair pages, 2 the editors' scopes, 3 stop words in smaller pair pages, and 4 and 5 lists of
/// numbers and signs. Revision 6 has those of tokens, and the text of HTML. Revision 7 has lay phrases.
pub const INDEX_REVISION: u8 = 7;

/// The most lookups of a search, all in one round. See [`crate::Vocabulary::get_lookup_count`].
pub const LOOKUP_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parameters {
    /// The number of lists that whole titles are hashed to.
    pub title_list_count: u32,
    /// The number of characters that name a prefix list.
    pub prefix_length: u8,
    /// A title is in a pair list for every two of this many of its frequent terms.
    pub paired_term_count: u8,
    /// The rarity assumed for a word that the vocabulary lacks.
    pub unknown_rarity: u8,
    /// Whether the table has records that wait for a rebuild to enter the index.
    pub has_unindexed_records: bool,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            title_list_count: 1 << 16,
            prefix_length: 3,
            paired_term_count: 0,
            unknown_rarity: 8,
            has_unindexed_records: false,
        }
    }
}

//! Private search, without I/O.
//!
//! The index is an inverted index with bounded posting lists. Each list is one record of the index matrix, and each
//! posting carries the key and the title, so one round of lookups yields the results. The matrix's public page is the
//! [`Vocabulary`], from which a reader weighs, corrects and completes words before choosing its lists. A large
//! table also has pair pages for terms of common words.
//!
//! A reader runs a [`Search`]. The publisher uses [`VocabularyTrainer`], [`IndexBuilder`] and [`update_index`].

mod boundaries;
mod connectors;
mod coverage;
mod designations;
mod editor_scopes;
mod entry_codec;
mod error;
mod exactness;
mod filter;
mod inner_words;
mod labels;
mod list;
mod matching;
mod narration;
mod notation;
mod page_extension;
mod pair_page;
mod parameters;
mod phrases;
mod query;
mod ranking;
mod reordering;
mod results;
mod round_delay;
mod score;
mod search;
mod selection;
mod text;
mod token;
mod vocabulary;
#[cfg(not(target_family = "wasm"))]
mod writer;

pub use editor_scopes::EditorScopes;
pub use error::IndexError;
pub use filter::{KeySelection, SearchFilter};
pub use parameters::{INDEX_REVISION, LOOKUP_COUNT};
pub use phrases::PhraseRules;
pub use results::{MAX_HIT_COUNT, SearchHit, SearchResults};
pub use round_delay::measure_round_delay;
pub use search::Search;
pub use text::split_words;
pub use vocabulary::Vocabulary;
#[cfg(not(target_family = "wasm"))]
pub use writer::{
    IndexBuilder, IndexEdit, Indexer, MAX_RULES_BYTES, MemoTable, PostingLocations, RecordChange, STATISTICS_KEY,
    TRAINING_SAMPLE_COUNT, UpdateCache, VocabularyTrainer, is_searchable, needs_rebuild, train_index_dictionary,
    update_index, update_index_with_cache, update_outdated_index,
};

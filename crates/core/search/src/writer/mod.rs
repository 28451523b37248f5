//! The publisher's side: building the index and keeping it current.

mod build;
mod dictionary;
mod entry;
mod indexer;
mod lay_terms;
mod memo_table;
mod outdated_index;
mod page_budget;
mod pair_pages;
mod record_text;
mod rules;
mod statistics;
mod term_table;
mod text_terms;
mod training;
mod truncation;
mod update;

pub use build::IndexBuilder;
pub use dictionary::train_index_dictionary;
pub use entry::is_searchable;
pub use indexer::Indexer;
pub use memo_table::MemoTable;
pub use outdated_index::{PostingLocations, update_outdated_index};
pub use page_budget::MAX_RULES_BYTES;
pub use statistics::{STATISTICS_KEY, needs_rebuild};
pub use training::{TRAINING_SAMPLE_COUNT, VocabularyTrainer};
pub use update::{IndexEdit, RecordChange, UpdateCache, update_index, update_index_with_cache};

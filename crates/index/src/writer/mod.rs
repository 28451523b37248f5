//! The publisher's side: building the index and keeping it current.

mod build;
mod indexer;
mod text_terms;
mod training;
mod truncation;
mod update;

pub use build::IndexBuilder;
pub use indexer::{Indexer, is_searchable};
pub use training::{TRAINING_SAMPLE_COUNT, VocabularyTrainer};
pub use truncation::MAX_INDEX_VALUE_BYTES;
pub use update::{IndexEdit, IndexUpdate, RecordChange, update_index};

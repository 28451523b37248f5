//! The scan threads of one process. They answer queries at any recent version of any number of matrices, over one
//! shard's columns, on the CPU or on a device. `docs/architecture.md` describes the design.
//!
//! [`Engine::create_matrix`] returns a [`MatrixLoader`], which consumes the mirror's chunks and becomes a
//! [`MatrixWriter`] for the mirror's deltas. Queries go to the writer's [`ScanMatrix`]. To replace a matrix, load
//! another one and drop the first.

#![forbid(unsafe_code)]

mod checked;
mod command;
mod count_guard;
mod delta_chunk;
mod delta_entries;
mod delta_log;
mod device;
mod engine;
mod job;
mod known_answer;
mod matrix;
mod memory;
mod pacer;
mod part;
mod pool;
mod proof;
mod query;
mod query_cost;
mod section;
mod settings;
mod stripe;
#[cfg(test)]
mod tests;
mod tiers;
mod transposed_shares;
mod update;
mod version;
mod writer;

pub use count_guard::CountGuard;
pub use device::DeviceTooSmall;
pub use engine::Engine;
pub use matrix::ScanMatrix;
pub use memory::InsufficientMemory;
pub use part::{PartLayout, Product};
pub use query_cost::MEMORY_BOUND_BATCH_COST;
pub use settings::EngineSettings;
pub use version::MatrixVersion;
pub use writer::{MatrixLoader, MatrixWriter};

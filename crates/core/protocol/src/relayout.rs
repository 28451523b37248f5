//! The JSON messages with which an editor starts and follows a relayout. See `docs/editing.md`.

use serde::{Deserialize, Serialize};
use tpir_table::{Geometry, LayoutId, PerMatrix};

/// `POST` [`RelayoutRequest`] or `GET`: [`RelayoutStatus`].
pub const RELAYOUT_PATH: &str = "/v1/relayout";

/// Joins a running relayout with the same `dry_run` and `row_bytes`, and replaces any other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayoutRequest {
    /// Computes the new layout's figures and changes nothing.
    pub dry_run: bool,
    /// The row width of the records matrix, or 0 for the automatic one. By default, a width that was chosen is kept.
    #[serde(deserialize_with = "crate::strict_json::deserialize_non_null", skip_serializing_if = "Option::is_none")]
    pub row_bytes: Option<u32>,
    /// Switches although up to two operators have not loaded the new layout.
    pub allow_missing_operators: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayoutStatus {
    /// The layout of the leader's newest version.
    pub layout_id: LayoutId,
    /// The newest relayout of this leader. Its successor does not continue it.
    pub job: Option<RelayoutJob>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayoutJob {
    /// The layout that the job builds.
    pub layout_id: LayoutId,
    pub request: RelayoutRequest,
    pub is_automatic: bool,
    pub old_layout: LayoutFigures,
    /// `None` until the records are compressed and placed.
    pub new_layout: Option<LayoutFigures>,
    #[serde(flatten)]
    pub phase: RelayoutPhase,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "phase", rename_all = "snake_case")]
pub enum RelayoutPhase {
    Building {
        percent: u8,
    },
    /// The nodes download and load the new layout.
    Distributing {
        unready_operators: Vec<u8>,
        unready_replica_count: usize,
    },
    /// The result of a dry run.
    Planned,
    /// `version` is the first in the new layout, and is acknowledged.
    Completed {
        version: u64,
        paused_ms: u64,
    },
    /// The table keeps its layout.
    Failed {
        error: String,
        /// Concurrent edits were the cause. The next job first waits until they are fewer.
        #[serde(default)]
        is_retryable: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutFigures {
    /// The size of the stored records, without the search index.
    pub record_bytes: u64,
    pub row_count: u64,
    pub row_bytes: u64,
    /// The size of the matrices that each operator holds, the search index included.
    pub operator_bytes: u64,
    /// The shares and answers of one lookup.
    pub lookup_bytes: u64,
}

impl RelayoutPhase {
    pub fn is_running(&self) -> bool {
        matches!(self, Self::Building { .. } | Self::Distributing { .. })
    }
}

impl LayoutFigures {
    pub fn new(record_bytes: u64, geometries: PerMatrix<Geometry>) -> Self {
        Self {
            record_bytes,
            row_count: geometries.records.row_count() as u64,
            row_bytes: geometries.records.row_bytes() as u64,
            operator_bytes: geometries.values().map(Geometry::matrix_bytes).sum::<u64>() / 2,
            lookup_bytes: geometries.records.lookup_bytes() as u64,
        }
    }
}

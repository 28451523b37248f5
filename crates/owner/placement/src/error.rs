use tpir_table::TableError;

#[derive(Debug, thiserror::Error)]
pub enum PlacementError {
    /// A record or a parameter violates the table's limits.
    #[error(transparent)]
    Invalid(#[from] TableError),
    #[error("the records do not fit in the largest supported geometry")]
    TableFull,
    /// A stored row is unreadable or differs from the planner's state. The request is not at fault.
    #[error("cannot read row {row_index}: {cause:#}")]
    Storage { row_index: u32, cause: anyhow::Error },
}

//! `tpir delete`: removes one record.

use std::process::ExitCode;

use tpir_protocol::edit::Operation;

use crate::editing::OperationArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The key of the record. Deleting an absent key succeeds.
    #[arg(allow_hyphen_values = true)]
    key: String,
    #[command(flatten)]
    operation: OperationArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    arguments.operation.apply_operation(Operation::delete(arguments.key))
}

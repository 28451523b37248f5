//! Records that are computed from other data, and that readers reach by links. They have no titles, so no search lists
//! them.

mod axis_order;
mod clinics;
mod listed_rows;
mod nearby;
mod phone_format;
mod postcodes;
mod source_file;
mod title_index;

pub use clinics::{ClinicArgs, ClinicTable};
pub use listed_rows::ListedRows;
pub use nearby::{DistanceUnit, NearbyOptions, generate_nearby_records};
pub use title_index::{TitleEntry, generate_index_records};
use tpir_protocol::edit::UserRecord;
use tpir_table::{Declaration, ValueFormat};

use crate::links::{escape_markdown, format_key_destination};

fn create_markdown_record(key: String, markdown: String) -> UserRecord {
    let declaration = Declaration { format: Some(ValueFormat::Markdown), ..Declaration::default() };
    UserRecord { key, title: None, keywords: Vec::new(), rank: 0, declaration, value: markdown.into() }
}

fn format_key_link(text: &str, key: &str) -> String {
    format!("[{}]({})", escape_markdown(text), format_key_destination(key))
}

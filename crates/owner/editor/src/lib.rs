//! The editor's side: a client for the edit API, table files, and bulk import and export.

mod api_client;
mod generate;
mod import;
mod links;
mod markup;
mod reading_order;
mod replacement_file;
mod table_file;

pub use api_client::{ApiClient, ApiError, RecordStream};
pub use generate::{
    ClinicArgs, ClinicTable, DistanceUnit, ListedRows, NearbyOptions, TitleEntry, generate_index_records,
    generate_nearby_records,
};
pub use import::{
    ChangedKeys, Corrections, DeclarationPlan, ImportCounts, ImportOptions, ImportOutcome, ImportPlan, PreservedEdits,
    ScannedFile, VersionComparison, apply_import, check_capacity, measure_quota_growth,
};
pub use links::list_linked_keys;
pub use markup::UndeclaredMarkup;
pub use reading_order::ReadingOrderCheck;
pub use replacement_file::ReplacementFile;
pub use table_file::{
    DeclarationArgs, FileFormat, Quoting, RecordLocation, ScanSummary, TableFile, TableFileArgs, TableFileWriter,
};

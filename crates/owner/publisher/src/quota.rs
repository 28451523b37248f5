//! How much a credential with key prefixes may add to the table.
//!
//! Each editor's quota and usage are a record of the table, written in the same version as the edits that it counts.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tpir_protocol::StorageFormat;
use tpir_protocol::edit::{EditorQuota, ErrorCode, ErrorReply, compute_quota_bytes};
use tpir_table::{CREDENTIAL_KEY_PREFIX, Manifest, Record};

/// It is not UTF-8 after the first byte, so it is the key of no credential.
const KEY_PREFIX: [u8; 2] = [CREDENTIAL_KEY_PREFIX, 0xFE];
const FORMAT: StorageFormat = StorageFormat(1);

/// The default quota is the size of the table, and at least this.
const MIN_DEFAULT_RECORD_COUNT: u64 = 10_000;
const MIN_DEFAULT_BYTES: u64 = 8 << 20;

/// A net change of the table's size.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    record_count: i64,
    bytes: i64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Quota {
    pub max_record_count: u64,
    pub max_bytes: u64,
    usage: Usage,
}

impl Usage {
    pub fn from_edit(old_record: Option<&Record>, new_record: Option<&Record>) -> Self {
        Self {
            record_count: i64::from(new_record.is_some()) - i64::from(old_record.is_some()),
            bytes: new_record.map_or(0, measure_record) - old_record.map_or(0, measure_record),
        }
    }
}

impl std::ops::Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { record_count: self.record_count + other.record_count, bytes: self.bytes + other.bytes }
    }
}

fn measure_record(Record { key, title, hints, value, .. }: &Record) -> i64 {
    compute_quota_bytes(key.len(), title.as_ref().map_or(0, String::len), &hints.keywords, value.len())
}

impl Quota {
    /// `record` is the value of [`create_quota_key`] in a table with `manifest`. The default is stored with the first
    /// edit and is then fixed, so that editors do not keep raising one another's.
    pub fn load(record: Option<Record>, manifest: &Manifest) -> Result<Self> {
        if let Some(record) = record {
            return Ok(FORMAT.decode(&record.value)?);
        }
        let table_bytes: u64 = manifest.matrices.values().map(|matrix| matrix.record_bytes).sum();
        Ok(Self {
            max_record_count: manifest.matrices.records.record_count.max(MIN_DEFAULT_RECORD_COUNT),
            max_bytes: table_bytes.max(MIN_DEFAULT_BYTES),
            usage: Usage::default(),
        })
    }

    pub fn to_record(self, editor: &str) -> Record {
        Record::new(create_quota_key(editor), FORMAT.encode(&self))
    }

    pub fn count_free_records(self) -> u64 {
        self.max_record_count.saturating_add_signed(-self.usage.record_count)
    }

    pub fn count_free_bytes(self) -> i64 {
        (-self.usage.bytes).saturating_add_unsigned(self.max_bytes)
    }

    /// Disregards the limits.
    pub fn add_usage(self, change: Usage) -> Self {
        Self { usage: self.usage + change, ..self }
    }

    /// Fails if `change` grows a figure beyond its limit. An editor above its quota can still shrink the table.
    pub fn charge_usage(self, change: Usage, editor: &str) -> Result<Self, ErrorReply> {
        let usage = self.usage + change;
        for (unit, increase, total, limit) in [
            ("records", change.record_count, usage.record_count, self.max_record_count),
            ("bytes", change.bytes, usage.bytes, self.max_bytes),
        ] {
            if increase > 0 && u64::try_from(total).is_ok_and(|total| total > limit) {
                let message = format!(
                    "{editor} would have added {total} {unit} to the table, and its quota is {limit}; delete records, \
                     or ask the owner to run `tpir editor quota {editor} --max-{unit} N`"
                );
                return Err(ErrorReply::new(ErrorCode::Forbidden, message));
            }
        }
        Ok(Self { usage, ..self })
    }
}

impl From<Quota> for EditorQuota {
    fn from(Quota { max_record_count, max_bytes, usage }: Quota) -> Self {
        Self { max_record_count, max_bytes, added_record_count: usage.record_count, added_bytes: usage.bytes }
    }
}

pub fn create_quota_key(editor: &str) -> Vec<u8> {
    [&KEY_PREFIX, editor.as_bytes()].concat()
}

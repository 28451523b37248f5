//! The format 1 encodings of rows and of their patches.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;
use serde_bytes::ByteBuf;
use tpir_table::Record;

use super::Damage;

const HEADER_BYTES: usize = 8;

#[derive(Deserialize)]
pub struct RowPatch {
    _row_index: u32,
    removed_keys: Vec<Vec<u8>>,
    /// Each is a key, a title and a value.
    inserted_records: Vec<(ByteBuf, Option<String>, ByteBuf)>,
}

/// Decodes a row without padding.
pub fn decode_row(mut row: &[u8]) -> Result<Vec<Record>> {
    let mut records = Vec::new();
    while !row.is_empty() {
        let mut take_bytes = |length: usize| row.split_off(..length).ok_or(Damage("a record extends past its row"));
        let header = take_bytes(HEADER_BYTES)?;
        let key = take_bytes(u16::from_le_bytes([header[0], header[1]]).into())?;
        let title_bytes = usize::from(u16::from_le_bytes([header[2], header[3]])).checked_sub(1);
        let title = title_bytes.map(&mut take_bytes).transpose()?;
        let title = title.map(str::from_utf8).transpose().map_err(|_| Damage("a title is not UTF-8"))?;
        let value = take_bytes(u32::from_le_bytes([header[4], header[5], header[6], header[7]]) as usize)?;
        records.push(Record { title: title.map(String::from), ..Record::new(key, value) });
    }
    Ok(records)
}

/// Returns the encoded result. The caller checks its hash.
pub fn apply_patches(row: &[u8], patches: Vec<RowPatch>) -> Result<Vec<u8>> {
    let records = decode_row(row)?.into_iter().map(|record| (record.key, (record.title, record.value)));
    let mut records: BTreeMap<_, _> = records.collect();
    for patch in patches {
        for key in &patch.removed_keys {
            records.remove(key);
        }
        for (key, title, value) in patch.inserted_records {
            records.insert(key.into_vec(), (title, value.into_vec()));
        }
    }
    let mut patched_row = Vec::with_capacity(row.len());
    for (key, (title, value)) in records {
        patched_row.extend((key.len() as u16).to_le_bytes());
        patched_row.extend((title.as_ref().map_or(0, |title| title.len() + 1) as u16).to_le_bytes());
        patched_row.extend((value.len() as u32).to_le_bytes());
        for field in [&key[..], title.unwrap_or_default().as_bytes(), &value] {
            patched_row.extend_from_slice(field);
        }
    }
    Ok(patched_row)
}

//! Estimates a table's stored size from some of its records.

use anyhow::{Result, ensure};
use tpir_table::{Dictionary, MatrixId, MatrixSize, Record};

/// Returns the size of `record_count` records like `samples`, and the size of their dictionary's download.
///
/// The dictionary is trained on half of the samples, since it compresses its own training data too well.
pub fn estimate_table_size(samples: &[Record], record_count: u64) -> Result<(MatrixSize, usize)> {
    ensure!(!samples.is_empty(), "the sample has no records");
    let dictionary = Dictionary::train(&Vec::from_iter(samples.iter().skip(1).step_by(2).cloned()));
    let get_stored_bytes = |record| Ok(dictionary.encode_record(record)?.to_ref().encoded_bytes() as u32);
    let sizes = samples.iter().step_by(2).map(get_stored_bytes).collect::<Result<Vec<_>>>()?;
    let mean_bytes = sizes.iter().copied().map(f64::from).sum::<f64>() / sizes.len() as f64;
    let size = MatrixSize {
        matrix: MatrixId::Records,
        record_count,
        record_bytes: (mean_bytes * record_count as f64) as u64,
        largest_record_bytes: sizes.into_iter().max().unwrap_or(0),
    };
    Ok((size, dictionary.as_blob().byte_count()))
}

/// Returns the size of the search index of `title_count` titles, by the proportions of the generated text table.
pub fn estimate_index_size(title_count: u64) -> MatrixSize {
    const BYTES_PER_TITLE: u64 = 85;
    const LIST_BYTES: u32 = 500;
    let record_bytes = title_count.saturating_mul(BYTES_PER_TITLE);
    let record_count = record_bytes.div_ceil(LIST_BYTES.into());
    MatrixSize { matrix: MatrixId::Index, record_count, record_bytes, largest_record_bytes: LIST_BYTES }
}

#[cfg(test)]
mod tests {
    use tpir_table::synthetic::generate_record;

    use super::*;

    #[test]
    fn only_compressible_samples_shrink_the_estimate() {
        let estimate_mean_bytes =
            |samples: Vec<Record>| estimate_table_size(&samples, 1000).unwrap().0.record_bytes / 1000;
        let random = (0..100).map(|index| generate_record(index, 1000));
        let repetitive = random.clone().map(|record| Record { value: record.value[..100].repeat(10), ..record });
        assert!((1000..1040).contains(&estimate_mean_bytes(random.collect())));
        assert!((100..200).contains(&estimate_mean_bytes(repetitive.collect())));
        assert!(estimate_table_size(&[], 1000).is_err());
    }
}

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_table::*;

fn generate_directory(row_count: usize, max_separator: u8, rng: &mut StdRng) -> Directory {
    Directory::new([1; 32], (0..row_count).map(|_| rng.random_range(0..=max_separator)).collect()).unwrap()
}

fn hash_index(index: u32) -> KeyHash {
    KeyHash::new(&[2; 32], &index.to_le_bytes())
}

#[test]
fn constant_time_and_variable_time_probes_agree() {
    let mut rng = StdRng::seed_from_u64(1);
    for row_count in [1, 2, 3, 128, 511, 512, 513, 5000] {
        // Low separators exercise the last probes, and keys that no row accepts.
        for max_separator in [0, 5, OPEN_SEPARATOR] {
            let directory = generate_directory(row_count, max_separator, &mut rng);
            for key in (0..100).map(synthetic::generate_key) {
                assert_eq!(directory.locate(key.as_bytes()), directory.locate_variable_time(key.as_bytes()));
            }
        }
    }
}

#[test]
fn adding_a_row_moves_probes_only_to_that_row() {
    for key_hash in (0..100).map(hash_index) {
        for row_count in 1..2100 {
            let [before, after] = [row_count, row_count + 1].map(|count| key_hash.compute_probe(3, count));
            assert!(before.row_index < row_count);
            assert!([before.row_index, row_count].contains(&after.row_index));
            assert_eq!(before.signature, after.signature);
        }
    }
}

#[test]
fn probes_are_uniform_over_rows_and_below_the_open_separator() {
    for row_count in [128, 129, 192, 255, 1025] {
        let mut counts = vec![0.0_f64; row_count as usize];
        for index in 0..200 * row_count {
            let probe = hash_index(index / 4).compute_probe(index as usize % 4, row_count);
            assert!(probe.signature < OPEN_SEPARATOR);
            counts[probe.row_index as usize] += 1.0;
        }
        let chi_square: f64 = counts.iter().map(|count| (count - 200.0).powi(2) / 200.0).sum();
        let degrees_of_freedom = f64::from(row_count - 1);
        assert!(
            chi_square < degrees_of_freedom + 4.0 * (2.0 * degrees_of_freedom).sqrt(),
            "{row_count} rows: {chi_square}"
        );
    }
}

#[test]
fn diffs_apply_in_both_directions_across_growth() {
    let mut rng = StdRng::seed_from_u64(2);
    let directories = [1, 300, 300, 1000].map(|row_count| generate_directory(row_count, OPEN_SEPARATOR, &mut rng));
    for source in &directories {
        assert_eq!(source.diff(source).change_count(), 0);
        assert_eq!(Directory::from_bytes(&source.to_bytes()).as_ref(), Ok(source));
        assert_eq!(source.pack().unpack().as_ref(), Ok(source));
        for target in &directories {
            let mut directory = source.clone();
            directory.apply(&source.diff(target)).unwrap();
            assert_eq!(&directory, target);
        }
    }
}

#[test]
fn malformed_directories_and_diffs_are_rejected() {
    for byte_count in [0, 31, 32, 33 + MAX_ROW_COUNT as usize] {
        assert!(Directory::from_bytes(&vec![0; byte_count]).is_err());
    }
    let original = Directory::new([0; 32], vec![7; 10]).unwrap();
    for fields in [(0_u32, vec![]), (u32::MAX, vec![]), (10, vec![(0_u32, 1_u8), (9, 1)]), (10, vec![(u32::MAX, 1)])] {
        let diff: DirectoryDiff = postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap();
        let mut directory = original.clone();
        assert!(directory.apply(&diff).is_err());
        assert_eq!(directory, original);
    }
}

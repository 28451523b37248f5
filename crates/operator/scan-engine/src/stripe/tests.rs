//! Drives one stripe step by step against a model that keeps every version of the matrix.

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use tokio::sync::{Semaphore, oneshot};
use tpir_pir::{BLOCK_BYTES, compute_reference_answer};
use tpir_table::Geometry;

use super::*;
use crate::count_guard::CountGuard;
use crate::job::Progress;
use crate::known_answer::get_share_bytes;
use crate::part::PartLayout;
use crate::tests::{compute_binary_answer, create_settings};
use crate::update::{Delta, MatrixUpdate, Target, create_checksum_delta};

fn generate_bytes(rng: &mut StdRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Changes random rows of `rows`, sometimes after growing it, and returns the same change as a command.
fn generate_update(rng: &mut StdRng, version: u64, rows: &mut Vec<Vec<u8>>) -> Command {
    let row_count = rows.len() + if rng.random_bool(0.3) { 256 } else { 0 };
    let block_count = rows[0].len() / BLOCK_BYTES + usize::from(rng.random_bool(0.1));
    rows.resize(row_count, Vec::new());
    rows.iter_mut().for_each(|row| row.resize(block_count * BLOCK_BYTES, 0));
    let mut deltas = Vec::new();
    for _ in 0..rng.random_range(0..250) {
        let (row_index, skipped_block_count) = (rng.random_range(0..row_count), rng.random_range(0..block_count));
        let length = rng.random_range(1..=block_count - skipped_block_count) * PLANE_BYTES;
        let (items, plane_mask) = (generate_bytes(rng, length), rng.random_range(1..8));
        for (block, piece) in
            rows[row_index].chunks_mut(BLOCK_BYTES).skip(skipped_block_count).zip(items.chunks(PLANE_BYTES))
        {
            for (_, plane) in
                block.chunks_mut(PLANE_BYTES).enumerate().filter(|(index, _)| plane_mask >> index & 1 == 1)
            {
                plane.iter_mut().zip(piece).for_each(|(byte, delta)| *byte ^= delta);
            }
        }
        deltas.push(Delta { target: Target::new(row_index, 1, plane_mask), skipped_block_count, items });
    }
    let checksums = deltas.iter().map(create_checksum_delta).collect();
    let rows = MatrixUpdate { row_count, block_count, pieces: deltas, checksums };
    let update = VersionUpdate { version, rows, tiers: Vec::new() };
    Command::Update(Arc::new((update, Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap())))
}

#[test]
fn queries_that_join_at_any_step_get_their_own_version_while_the_matrix_changes_and_grows() {
    for seed in 0..4 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut stripe = Stripe::new(create_settings(), Shard::WHOLE, false, Arc::default());
        let mut rows = vec![vec![0; 2 * BLOCK_BYTES]; 2 * BAND_ROW_COUNT - 64];
        // The concatenated rows and the row width of each version, starting at version 1.
        let mut versions: Vec<(Vec<u8>, usize)> = Vec::new();
        let mut oldest_version = 1;
        let mut replies = Vec::new();
        for _ in 0..60 {
            while versions.is_empty() || rng.random_bool(0.3) {
                stripe.execute_command(generate_update(&mut rng, versions.len() as u64 + 1, &mut rows));
                versions.push((rows.concat(), rows[0].len()));
            }
            while stripe.queries.is_empty() || rng.random_bool(0.5) {
                let version = rng.random_range(oldest_version..=versions.len() as u64);
                let (matrix, row_bytes) = &versions[version as usize - 1];
                let share = generate_bytes(&mut rng, get_share_bytes(matrix.len() / row_bytes));
                let (sender, receiver) = oneshot::channel();
                let (product, expected) = match rng.random() {
                    true => (Product::Binary, compute_binary_answer(&share, matrix, *row_bytes)),
                    false => (Product::Full, compute_reference_answer(&share, matrix, *row_bytes)),
                };
                replies.push((receiver, expected));
                // The first of two shards has no proof.
                let geometry = Geometry { group_count: 0, row_block_count: 2 * (row_bytes / BLOCK_BYTES) as u32 };
                let layout = PartLayout { shard: Shard { index: 0, count: 2 }, geometry, product };
                let reply = Some((sender, CountGuard::new(&Arc::default(), 1)));
                let progress = Mutex::new(Progress { answer: Vec::new(), missing_part_count: 1, reply });
                let job = Job { version, share: share.into(), layout, progress };
                stripe.execute_command(Command::Query(Arc::new(job)));
            }
            if rng.random_bool(0.2) {
                oldest_version = rng.random_range(oldest_version..=versions.len() as u64);
                stripe.execute_command(Command::Prune(oldest_version));
            }
            stripe.run_step(&mut Scratch::default()).unwrap();
        }
        while !stripe.queries.is_empty() {
            stripe.run_step(&mut Scratch::default()).unwrap();
        }
        assert!(replies.len() > 20 && stripe.rows.band_count() > 2);
        for (query_index, (mut receiver, expected)) in replies.into_iter().enumerate() {
            assert!(receiver.try_recv().unwrap() == expected, "wrong answer: seed={seed}, query_index={query_index}");
        }
    }
}

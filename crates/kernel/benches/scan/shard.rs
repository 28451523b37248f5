//! The kernel calls of one pass of a scan server: base bands, a delta and the proof tiers.

use std::ops::Range;

use tpir_kernel::{BAND_ROW_COUNT, Kernel, Matrix, Scratch};

use crate::{BLOCK_BYTES, check_result, generate_bytes, timing::Timer, xor_bytes};

/// The contents of one matrix, and its byte ranges in each query's buffers.
struct Segment {
    rows: Vec<u8>,
    share_range: Range<usize>,
    answer_range: Range<usize>,
}

pub struct Shard {
    segments: Vec<Segment>,
    share_bytes: usize,
    answer_bytes: usize,
}

impl Shard {
    pub fn generate(pair_count: usize, block_count: usize, delta_row_count: usize) -> Self {
        let mut shard = Self { segments: Vec::new(), share_bytes: 0, answer_bytes: (block_count + 3) * BLOCK_BYTES };
        // Proof tier 0 has one row per pair, so it is one more block of the base matrix and of the delta.
        for first_row_index in (0..pair_count).step_by(BAND_ROW_COUNT) {
            shard.add_segment(BAND_ROW_COUNT.min(pair_count - first_row_index), 2..block_count + 3);
        }
        shard.add_segment(delta_row_count, 2..block_count + 3);
        shard.add_segment(pair_count.div_ceil(64), 1..2);
        shard.add_segment(pair_count.div_ceil(64 * 64), 0..1);
        shard
    }

    fn add_segment(&mut self, row_count: usize, blocks: Range<usize>) {
        let share_range = self.share_bytes..self.share_bytes + row_count.div_ceil(64) * 24;
        let answer_range = blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES;
        self.share_bytes = share_range.end;
        self.segments.push(Segment { rows: generate_bytes(row_count * answer_range.len()), share_range, answer_range });
    }

    pub fn load_matrices(&self, kernel: Kernel) -> Vec<Matrix> {
        let load_matrix = |segment: &Segment| {
            let row_bytes = segment.answer_range.len();
            let mut matrix = Matrix::new(kernel, segment.rows.len() / row_bytes, row_bytes / BLOCK_BYTES);
            matrix.xor_rows(0, &segment.rows);
            matrix
        };
        self.segments.iter().map(load_matrix).collect()
    }

    /// Checks the answers of one pass, then returns the answers per second of further passes.
    pub fn measure_answer_rate(&self, matrices: &[Matrix], batch_size: usize, timer: &Timer, seconds: f64) -> f64 {
        let shares: Vec<_> = (0..batch_size).map(|_| generate_bytes(self.share_bytes)).collect();
        let mut answers = vec![vec![0; self.answer_bytes]; batch_size];
        let mut scratch = Scratch::default();
        let mut run_pass = |answers: &mut [Vec<u8>]| {
            for (segment, matrix) in self.segments.iter().zip(matrices) {
                let shares: Vec<_> = shares.iter().map(|share| &share[segment.share_range.clone()]).collect();
                let mut answers: Vec<_> =
                    answers.iter_mut().map(|answer| &mut answer[segment.answer_range.clone()]).collect();
                matrix.accumulate(&shares, &mut answers, &mut scratch);
            }
            batch_size
        };
        run_pass(&mut answers);
        self.check_answers(&shares, &answers);
        timer.measure_rate(seconds, || run_pass(&mut answers))
    }

    /// Answers are linear in shares, so two reference scans check all of them: one for each half of a random split.
    fn check_answers(&self, shares: &[Vec<u8>], answers: &[Vec<u8>]) {
        let mut sums = [(); 2].map(|()| (vec![0; self.share_bytes], vec![0; self.answer_bytes]));
        for (share, answer) in shares.iter().zip(answers) {
            let (share_sum, answer_sum) = &mut sums[rand::random_range(0..2)];
            xor_bytes(share_sum, share);
            xor_bytes(answer_sum, answer);
        }
        check_result(sums.iter().all(|(share, answer)| self.compute_answer(share) == *answer), "the kernel");
    }

    fn compute_answer(&self, share: &[u8]) -> Vec<u8> {
        // Horner's rule over the planes of the share.
        let mut answer = vec![0; self.answer_bytes];
        for plane in (0..3).rev() {
            answer.chunks_exact_mut(BLOCK_BYTES).for_each(multiply_by_z);
            for segment in &self.segments {
                let share = &share[segment.share_range.clone()];
                for (index, row) in segment.rows.chunks_exact(segment.answer_range.len()).enumerate() {
                    if share[index / 64 * 24 + plane * 8 + index % 64 / 8] >> (index % 8) & 1 == 1 {
                        xor_bytes(&mut answer[segment.answer_range.clone()], row);
                    }
                }
            }
        }
        answer
    }
}

fn multiply_by_z(block: &mut [u8]) {
    block.rotate_right(64);
    let (overflow, higher_planes) = block.split_at_mut(64);
    xor_bytes(higher_planes, overflow);
}

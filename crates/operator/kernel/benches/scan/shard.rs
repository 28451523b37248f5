//! The kernel calls of one pass of a scan server: base bands, a delta and the proof tiers.

use std::ops::Range;

use tpir_kernel::{BAND_ROW_COUNT, Kernel, Matrix, Scratch};

use crate::{BLOCK_BYTES, QueryKind, check_result, generate_bytes, timing::Timer, xor_bytes};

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
    pub fn generate(group_count: usize, block_count: usize, delta_row_count: usize) -> Self {
        let mut shard = Self { segments: Vec::new(), share_bytes: 0, answer_bytes: (block_count + 9) * BLOCK_BYTES };
        // Proof tier 0 has one row per group, so it is three more blocks of the base matrix and of the delta.
        for first_row_index in (0..group_count).step_by(BAND_ROW_COUNT) {
            shard.add_segment(BAND_ROW_COUNT.min(group_count - first_row_index), 6..block_count + 9);
        }
        shard.add_segment(delta_row_count, 6..block_count + 9);
        shard.add_segment(group_count.div_ceil(64), 3..6);
        shard.add_segment(group_count.div_ceil(64 * 64), 0..3);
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
    pub fn measure_answer_rate(
        &self,
        matrices: &[Matrix],
        kind: QueryKind,
        batch_size: usize,
        timer: &Timer,
        seconds: f64,
    ) -> f64 {
        let shares: Vec<_> = (0..batch_size).map(|_| generate_bytes(self.share_bytes)).collect();
        let divisor = kind.get_answer_divisor();
        let mut answers = vec![vec![0; self.answer_bytes / divisor]; batch_size];
        let mut scratch = Scratch::default();
        let mut run_pass = |answers: &mut [Vec<u8>]| {
            for (segment, matrix) in self.segments.iter().zip(matrices) {
                let shares: Vec<_> = shares.iter().map(|share| &share[segment.share_range.clone()]).collect();
                let range = segment.answer_range.start / divisor..segment.answer_range.end / divisor;
                let mut answers: Vec<_> = answers.iter_mut().map(|answer| &mut answer[range.clone()]).collect();
                match kind {
                    QueryKind::Quorum => matrix.accumulate_masks(&shares, &mut answers, &mut scratch),
                    QueryKind::Full => matrix.accumulate(&shares, &mut answers, &mut scratch),
                }
            }
            batch_size
        };
        run_pass(&mut answers);
        self.check_answers(kind, &shares, &answers);
        timer.measure_rate(seconds, || run_pass(&mut answers))
    }

    /// Answers are linear in shares, so two reference scans check all of them: one for each half of a random split.
    fn check_answers(&self, kind: QueryKind, shares: &[Vec<u8>], answers: &[Vec<u8>]) {
        let mut sums = [(); 2].map(|()| (vec![0; self.share_bytes], vec![0; answers[0].len()]));
        for (share, answer) in shares.iter().zip(answers) {
            let (share_sum, answer_sum) = &mut sums[rand::random_range(0..2)];
            xor_bytes(share_sum, share);
            xor_bytes(answer_sum, answer);
        }
        check_result(sums.iter().all(|(share, answer)| self.compute_answer(kind, share) == *answer), "the kernel");
    }

    fn compute_answer(&self, kind: QueryKind, share: &[u8]) -> Vec<u8> {
        let mut answer = vec![0; self.answer_bytes / kind.get_answer_divisor()];
        for plane in (0..3).rev() {
            let sum = self.sum_rows(share, plane);
            match kind {
                QueryKind::Quorum => {
                    xor_bytes(&mut answer, &sum.chunks(64).skip(plane).step_by(3).collect::<Vec<_>>().concat())
                }
                // Horner's rule over the planes of the share.
                QueryKind::Full => {
                    answer.chunks_exact_mut(BLOCK_BYTES).for_each(multiply_by_z);
                    xor_bytes(&mut answer, &sum);
                }
            }
        }
        answer
    }

    /// Returns the XOR of the rows that `plane` of `share` selects.
    fn sum_rows(&self, share: &[u8], plane: usize) -> Vec<u8> {
        let mut sum = vec![0; self.answer_bytes];
        for segment in &self.segments {
            let share = &share[segment.share_range.clone()];
            for (index, row) in segment.rows.chunks_exact(segment.answer_range.len()).enumerate() {
                if share[index / 64 * 24 + plane * 8 + index % 64 / 8] >> (index % 8) & 1 == 1 {
                    xor_bytes(&mut sum[segment.answer_range.clone()], row);
                }
            }
        }
        sum
    }
}

fn multiply_by_z(block: &mut [u8]) {
    block.rotate_right(64);
    let (overflow, higher_planes) = block.split_at_mut(64);
    xor_bytes(higher_planes, overflow);
}

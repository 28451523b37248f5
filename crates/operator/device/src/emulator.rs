//! The device interface on the CPU kernel. It is the self-test's reference, and replaces the GPU in other tests.

use std::collections::BTreeMap;

use tpir_kernel::{Batch, Kernel, Matrix, Scratch};
use tpir_pir::{BLOCK_BYTES, PLANE_BYTES};

use crate::interface::{
    BAND_ROW_COUNT, BAND_SHARE_BYTES, BandId, Device, DeviceError, DeviceMatrix, Pass, PassPlan, PieceUpdate,
};

/// A [`Device`] in host memory, without a memory limit.
pub struct Emulator;

impl Device for Emulator {
    fn name(&self) -> &str {
        "emulator"
    }

    fn description(&self) -> &str {
        "device emulator on the CPU kernel"
    }

    fn get_free_bytes(&self) -> Result<u64, DeviceError> {
        Ok(u64::MAX)
    }

    fn create_matrix(&self) -> Box<dyn DeviceMatrix> {
        Box::new(EmulatedMatrix { block_count: 1, bands: BTreeMap::new(), created_band_count: 0 })
    }
}

struct EmulatedMatrix {
    block_count: usize,
    bands: BTreeMap<BandId, Matrix>,
    created_band_count: u64,
}

impl DeviceMatrix for EmulatedMatrix {
    fn widen_rows(&mut self, block_count: usize) -> Result<(), DeviceError> {
        self.block_count = self.block_count.max(block_count);
        self.bands.values_mut().for_each(|band| band.grow(BAND_ROW_COUNT, self.block_count));
        Ok(())
    }

    fn add_band(&mut self) -> Result<BandId, DeviceError> {
        self.created_band_count += 1;
        let id = BandId(self.created_band_count);
        self.bands.insert(id, Matrix::new(Kernel::detect(), BAND_ROW_COUNT, self.block_count));
        Ok(id)
    }

    fn remove_band(&mut self, band: BandId) {
        self.bands.remove(&band).expect("the band exists");
    }

    fn xor_pieces(&mut self, updates: &[PieceUpdate]) -> Result<(), DeviceError> {
        for update in updates {
            update.assert_in_bounds(self.block_count);
            let band = self.bands.get_mut(&update.band).expect("the band exists");
            band.xor_pieces(update.row_indices.clone(), update.plane_mask, update.first_block_index, update.pieces);
        }
        Ok(())
    }

    fn start_pass(
        &self,
        plan: PassPlan,
        write_shares: &mut dyn FnMut(&mut [u8]),
    ) -> Result<Box<dyn Pass + '_>, DeviceError> {
        // A GPU's buffer holds an earlier batch, so the caller must not rely on zeros.
        let mut input = vec![0xA5; plan.get_input_bytes()];
        write_shares(&mut input);
        let [full_bytes, mask_bytes] = plan.get_answer_bytes(self.block_count);
        let mut answers = vec![0; full_bytes + mask_bytes];
        let (full_answers, mask_answers) = answers.split_at_mut(full_bytes);
        let mut full_answers = Vec::from_iter(full_answers.chunks_exact_mut(self.block_count * BLOCK_BYTES));
        let mut mask_answers = Vec::from_iter(mask_answers.chunks_exact_mut(self.block_count * PLANE_BYTES));
        let mut scratch = Scratch::default();
        for (index, band) in plan.bands.iter().enumerate() {
            let shares = input.chunks_exact(plan.share_bytes());
            let shares = Vec::from_iter(shares.map(|share| &share[index * BAND_SHARE_BYTES..][..BAND_SHARE_BYTES]));
            let (shares, masks) = shares.split_at(plan.full_query_count);
            let masks = Batch { shares: masks, answers: &mut mask_answers };
            self.bands[band].accumulate_mixed(masks, Batch { shares, answers: &mut full_answers }, &mut scratch);
        }
        Ok(Box::new(CompletedPass(answers)))
    }
}

struct CompletedPass(Vec<u8>);

impl Pass for CompletedPass {
    fn wait_for_answers(self: Box<Self>) -> Result<Box<dyn AsRef<[u8]>>, DeviceError> {
        Ok(Box::new(self.0))
    }
}

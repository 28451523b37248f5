//! A matrix in GPU memory. Each band is one allocation in the layout that [`super::ptx`] describes.

use std::collections::BTreeMap;
use std::sync::Arc;

use tpir_pir::{BLOCK_BYTES, PLANE_BYTES};

use super::Resources;
use super::driver::{DeviceBuffer, Result};
use super::ptx::{self, BAND_TABLE_PADDING_COUNT, UPDATE_RECORD_BYTES};
use super::workspace::{BufferSizes, Workspace, WorkspaceGuard};
use crate::interface::{
    BAND_ROW_COUNT, BandId, DeviceError, DeviceMatrix, MAX_BLOCK_COUNT, Pass, PassPlan, PieceUpdate,
};

/// Bounds the input buffer of an update at 4 MiB.
const MAX_UPDATE_RECORD_COUNT: usize = (4 << 20) / UPDATE_RECORD_BYTES;

pub(super) struct CudaMatrix {
    resources: Arc<Resources>,
    block_count: usize,
    /// Each has at least `block_count` blocks.
    bands: BTreeMap<BandId, DeviceBuffer>,
    created_band_count: u64,
}

impl CudaMatrix {
    pub fn new(resources: Arc<Resources>) -> Self {
        Self { resources, block_count: 1, bands: BTreeMap::new(), created_band_count: 0 }
    }
}

/// Returns a band of `block_count` blocks that starts with the blocks of `prefix`.
fn create_band(resources: &Arc<Resources>, block_count: usize, prefix: Option<&DeviceBuffer>) -> Result<DeviceBuffer> {
    let band = DeviceBuffer::new(resources.context, BAND_ROW_COUNT * block_count * BLOCK_BYTES)?;
    let mut guard = WorkspaceGuard::acquire(resources, BufferSizes::default())?;
    // SAFETY: both buffers outlive `guard`.
    unsafe { guard.get_workspace().stream.initialize(&band, prefix) }?;
    guard.synchronize()?;
    Ok(band)
}

impl DeviceMatrix for CudaMatrix {
    fn widen_rows(&mut self, block_count: usize) -> Result<()> {
        if block_count > MAX_BLOCK_COUNT {
            return Err(DeviceError::Unavailable(format!("block_count {block_count} exceeds {MAX_BLOCK_COUNT}")));
        }
        if block_count > self.block_count {
            for band in self.bands.values_mut() {
                *band = create_band(&self.resources, block_count, Some(band))?;
            }
            self.block_count = block_count;
        }
        Ok(())
    }

    fn add_band(&mut self) -> Result<BandId> {
        self.created_band_count += 1;
        let id = BandId(self.created_band_count);
        self.bands.insert(id, create_band(&self.resources, self.block_count, None)?);
        Ok(id)
    }

    fn remove_band(&mut self, band: BandId) {
        self.bands.remove(&band).expect("the band exists");
    }

    fn xor_pieces(&mut self, updates: &[PieceUpdate]) -> Result<()> {
        updates.iter().for_each(|update| update.assert_in_bounds(self.block_count));
        let mut remaining_count: usize = updates.iter().map(|update| update.pieces.len() / PLANE_BYTES).sum();
        let mut records =
            updates.iter().flat_map(|update| ptx::encode_records(self.bands[&update.band].address(), update));
        while remaining_count > 0 {
            let record_count = remaining_count.min(MAX_UPDATE_RECORD_COUNT);
            let input_bytes = record_count * UPDATE_RECORD_BYTES;
            let mut guard =
                WorkspaceGuard::acquire(&self.resources, BufferSizes { input_bytes, ..Default::default() })?;
            let Workspace { stream, input, .. } = guard.get_workspace();
            let slots = input.host.as_mut_slice()[..input_bytes].as_chunks_mut().0;
            slots.iter_mut().zip(&mut records).for_each(|(slot, record)| *slot = record);
            // SAFETY: each thread block reads one of `record_count` records, whose bounds are asserted above. The bands
            // outlive `guard`.
            unsafe {
                stream.upload(&input.host, &input.device, input_bytes)?;
                stream.launch(self.resources.xor_pieces, [record_count, 1, 1], [input.device.address()])?;
            }
            guard.synchronize()?;
            remaining_count -= record_count;
        }
        Ok(())
    }

    fn start_pass(&self, plan: PassPlan, write_shares: &mut dyn FnMut(&mut [u8])) -> Result<Box<dyn Pass + '_>> {
        let (band_count, block_count, share_bytes) = (plan.bands.len(), self.block_count, plan.share_bytes());
        assert!(band_count > 0, "a pass needs a band");
        let table_bytes = (band_count + BAND_TABLE_PADDING_COUNT) * size_of::<u64>();
        let [full_answer_bytes, mask_answer_bytes] = plan.get_answer_bytes(block_count);
        // A launch covers whole tiles. The masks come second, so they overwrite the full queries' padding, and a check
        // among them also sees a memory error that the full queries saw.
        let launches = [
            (&ptx::KARATSUBA, plan.full_query_count, table_bytes, 0),
            (&ptx::MASK, plan.mask_count, table_bytes + plan.full_query_count * share_bytes, full_answer_bytes),
        ];
        let launches = launches.into_iter().filter(|&(_, query_count, ..)| query_count > 0);
        let launches = launches.map(|(method, query_count, share_offset, answer_offset)| {
            let scan = self.resources.select_scan(method, query_count);
            (scan, query_count.div_ceil(scan.variant.tile_query_count), share_offset, answer_offset)
        });
        let mut sizes = BufferSizes { input_bytes: table_bytes, ..Default::default() };
        for (scan, tile_count, share_offset, answer_offset) in launches.clone() {
            let (variant, padded_count) = (scan.variant, tile_count * scan.variant.tile_query_count);
            sizes.input_bytes = sizes.input_bytes.max(share_offset + padded_count * share_bytes);
            sizes.form_bytes = sizes.form_bytes.max(tile_count * band_count * variant.get_share_step_bytes());
            sizes.answer_bytes =
                sizes.answer_bytes.max(answer_offset + padded_count * block_count * variant.get_item_bytes());
        }

        let mut guard = WorkspaceGuard::acquire(&self.resources, sizes)?;
        let Workspace { stream, input, forms, answers } = guard.get_workspace();
        let (input_bytes, answer_bytes) = (table_bytes + plan.get_input_bytes(), full_answer_bytes + mask_answer_bytes);
        let (table, shares) = input.host.as_mut_slice()[..input_bytes].split_at_mut(table_bytes);
        for (entry, band) in table.as_chunks_mut().0.iter_mut().zip(plan.bands) {
            *entry = self.bands[band].address().to_le_bytes();
        }
        write_shares(shares);
        let (table_address, forms_address) = (input.device.address(), forms.address());
        // SAFETY: `sizes` covers every launch, and each band has `block_count` blocks. The result borrows `self`, so
        // the bands and modules outlive the operations of `guard`.
        unsafe {
            stream.upload(&input.host, &input.device, input_bytes)?;
            for (scan, tile_count, share_offset, answer_offset) in launches {
                let arguments = [table_address + share_offset as u64, forms_address];
                stream.launch(scan.expand_shares, [band_count, tile_count, 1], arguments)?;
                let answers_address = answers.device.address() + answer_offset as u64;
                let answer_bytes = (block_count * scan.variant.get_item_bytes()) as u64;
                let arguments = [table_address, band_count as u64, forms_address, answers_address, answer_bytes];
                stream.launch(scan.scan_matrix, scan.variant.get_scan_grid(tile_count, block_count), arguments)?;
            }
            stream.download(&answers.device, &answers.host, answer_bytes)?;
        }
        Ok(Box::new(CudaPass { guard, answer_bytes }))
    }
}

struct CudaPass {
    guard: WorkspaceGuard,
    answer_bytes: usize,
}

impl Pass for CudaPass {
    fn wait_for_answers(mut self: Box<Self>) -> Result<Box<dyn AsRef<[u8]>>> {
        self.guard.synchronize()?;
        Ok(self)
    }
}

impl AsRef<[u8]> for CudaPass {
    fn as_ref(&self) -> &[u8] {
        &self.guard.get_answers()[..self.answer_bytes]
    }
}

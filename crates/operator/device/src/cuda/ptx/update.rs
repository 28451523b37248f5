//! Generates the kernel that XORs pieces into bands, and encodes its input.

use tpir_pir::{PLANE_BYTES, PLANE_COUNT};

use super::{BLOCK_TILE_COUNT, MATRIX_STEP_BYTES, PLANE_STEP_BYTES, format_header};
use crate::interface::{PieceUpdate, WORD_ROW_COUNT};

/// One thread for each column of a piece.
pub const UPDATE_THREAD_COUNT: usize = PLANE_BYTES * 8;
/// A record holds the address of the piece's first column in plane 0 (8 bytes), the rows' bits in a word (4 bytes), the
/// plane mask (4 bytes) and the piece.
pub const UPDATE_RECORD_BYTES: usize = HEADER_BYTES + PLANE_BYTES;
const HEADER_BYTES: usize = 16;

/// Returns one record for each piece of `update`, whose band is at `band_address`.
pub fn encode_records(band_address: u64, update: &PieceUpdate) -> impl Iterator<Item = [u8; UPDATE_RECORD_BYTES]> {
    let (word_index, shift) = (update.row_indices.start / WORD_ROW_COUNT, update.row_indices.start % WORD_ROW_COUNT);
    let row_bits = u32::MAX >> (WORD_ROW_COUNT - update.row_indices.len()) << shift;
    // Bits 2, 3 and 1 of a word's index in its plane select the rows.
    let word_offset = word_index % 4 * 16 + word_index / 4 * 8;
    (update.first_block_index..).zip(update.pieces.as_chunks::<PLANE_BYTES>().0).map(move |(block_index, piece)| {
        let address = band_address + (block_index * BLOCK_TILE_COUNT * MATRIX_STEP_BYTES + word_offset) as u64;
        let mut record = [0; UPDATE_RECORD_BYTES];
        record[..8].copy_from_slice(&address.to_le_bytes());
        record[8..12].copy_from_slice(&row_bits.to_le_bytes());
        record[12] = update.plane_mask;
        record[HEADER_BYTES..].copy_from_slice(piece);
        record
    })
}

/// Returns a module with `xor_pieces(records)`, whose grid has one thread block for each record.
pub fn generate_update() -> String {
    let (header, mut body) = (format_header("sm_80"), String::new());
    for plane in 0..PLANE_COUNT {
        emit!(body, "and.b32 %t, %plane_mask, {};\nsetp.ne.and.u32 %p, %t, 0, %is_set;", 1 << plane);
        emit!(body, "@%p red.global.xor.b32 [%address + {}], %row_bits;", plane * PLANE_STEP_BYTES);
    }
    format!(
        "{header}
        .visible .entry xor_pieces(.param .u64 records) {{
            .reg .b32 %thread, %byte, %bit, %row_bits, %plane_mask, %t;
            .reg .b64 %record, %address;
            .reg .pred %p, %is_set;
            mov.u32 %thread, %tid.x;
            mov.u32 %t, %ctaid.x;
            ld.param.u64 %record, [records];
            mad.wide.u32 %record, %t, {UPDATE_RECORD_BYTES}, %record;
            ld.global.u64 %address, [%record];
            ld.global.u32 %row_bits, [%record + 8];
            ld.global.u32 %plane_mask, [%record + 12];
            shr.u32 %byte, %thread, 3;
            and.b32 %bit, %thread, 7;
            mad.wide.u32 %record, %byte, 1, %record;
            ld.global.u8 %t, [%record + {HEADER_BYTES}];
            bfe.u32 %t, %t, %bit, 1;
            setp.ne.u32 %is_set, %t, 0;
            // Bits 4-6, 0 and 7-9 of a word's index in its plane select the column of the tile.
            mad.wide.u32 %address, %bit, 64, %address;
            and.b32 %t, %byte, 1;
            mad.wide.u32 %address, %t, 4, %address;
            bfe.u32 %t, %byte, 1, 3;
            mad.wide.u32 %address, %t, 512, %address;
            shr.u32 %t, %byte, 4;
            mad.wide.u32 %address, %t, {MATRIX_STEP_BYTES}, %address;
            {body}
            ret;
        }}"
    )
}

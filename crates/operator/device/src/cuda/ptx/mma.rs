//! Generates the portable scan kernel, for compute capability 8.0 and later.
//!
//! Eight warps copy each step into a ring buffer in shared memory with `cp.async`, and multiply it with `mma.sync`.

use super::{FORM_SUMMANDS, MATRIX_STEP_BYTES, PLANE_STEP_BYTES, SCAN_SIGNATURE, Variant, format_registers};

pub const THREAD_COUNT: usize = 256;
/// The largest ring buffer then has 96 KiB, and compute capabilities 8.6 and 8.9 allow 99.
pub const STAGE_COUNT: usize = 4;
const COPY_BYTES: usize = THREAD_COUNT * 16;

/// A stage holds the matrix and then the shares.
pub fn get_stage_bytes(variant: Variant) -> usize {
    MATRIX_STEP_BYTES + variant.get_share_step_bytes()
}

/// Copies the next step to the stage at `%copy_offset` if `%p` is set, and always commits one group.
fn generate_copy(variant: Variant) -> String {
    let mut code = String::from(
        "add.u32 %t, %copy_address, %copy_offset;
        add.u64 %matrix, %next_band, %matrix_offset;
        add.u64 %bands, %bands, 8;
        ld.global.nc.u64 %next_band, [%bands];\n",
    );
    let operands = [("%matrix", 0, MATRIX_STEP_BYTES), ("%forms", MATRIX_STEP_BYTES, variant.get_share_step_bytes())];
    for (source, stage_offset, byte_count) in operands {
        for offset in (0..byte_count).step_by(COPY_BYTES) {
            if byte_count - offset < COPY_BYTES {
                emit!(code, "setp.lt.and.u32 %p, %thread, {}, %p;", (byte_count - offset) / 16);
            }
            emit!(code, "@%p cp.async.cg.shared.global [%t + {}], [{source} + {offset}], 16;", stage_offset + offset);
        }
    }
    emit!(code, "add.u64 %forms, %forms, {};", variant.get_share_step_bytes());
    code + "cp.async.commit_group;\n"
}

/// Multiplies `fragment_count` fragments at `%a_address` by `query_count` queries at `%b_address`.
fn generate_step(variant: Variant, fragment_count: usize, query_count: usize) -> String {
    let Variant { method, tile_query_count, .. } = variant;
    let get_register = |form: usize, fragment: usize| (form * fragment_count + fragment) * 4;
    let format_fragment = |start: usize| format_registers("a", start..start + 4);
    let mut code = String::new();
    for (form, group) in method.products.chunk_by(|left, right| left[0] == right[0]).enumerate() {
        for fragment in 0..fragment_count {
            if let Some([left, right]) = FORM_SUMMANDS[form] {
                for index in 0..4 {
                    let [sum, left, right] = [form, left, right].map(|form| get_register(form, fragment) + index);
                    emit!(code, "xor.b32 %a{sum}, %a{left}, %a{right};");
                }
            } else {
                let a = format_fragment(get_register(form, fragment));
                emit!(code, "ld.shared.v4.b32 {a}, [%a_address + {}];", form * PLANE_STEP_BYTES + fragment * 512);
            }
        }
        for &[_, share_form, accumulator] in group {
            for query_group in 0..query_count / 8 {
                if query_group % 2 == 0 {
                    let b = format_registers("b", 0..4);
                    let offset = (share_form * tile_query_count + query_group * 8) * 32;
                    emit!(code, "ldmatrix.sync.aligned.m8n8.x4.shared.b16 {b}, [%b_address + {offset}];");
                }
                let b = format_registers("b", query_group % 2 * 2..query_group % 2 * 2 + 2);
                for fragment in 0..fragment_count {
                    let start = (fragment * method.accumulator_count + accumulator) * query_count / 2 + query_group * 4;
                    let (a, d) =
                        (format_fragment(get_register(form, fragment)), format_registers("d", start..start + 4));
                    emit!(code, "mma.sync.aligned.m16n8k256.row.col.s32.b1.b1.s32.and.popc {d}, {a}, {b}, {d};");
                }
            }
        }
    }
    code
}

pub fn generate_scan(variant: Variant) -> String {
    let tile_query_count = variant.tile_query_count;
    let (share_step_bytes, stage_bytes) = (variant.get_share_step_bytes(), get_stage_bytes(variant));
    // The warps form a grid of `8 / fragment_count` column ranges by `fragment_count` query ranges.
    let fragment_count = if tile_query_count >= 32 { 2 } else { 1 };
    let query_count = tile_query_count / fragment_count;
    let register_count = variant.method.accumulator_count * tile_query_count / 2;
    let (copy, step) = (generate_copy(variant), generate_step(variant, fragment_count, query_count));
    let epilogue = variant.generate_epilogue(fragment_count, query_count);
    let mut prologue = String::new();
    for stage in 0..STAGE_COUNT - 1 {
        emit!(
            prologue,
            "setp.gt.u32 %p, %step_count, {stage};\n{copy}add.u32 %copy_offset, %copy_offset, {stage_bytes};"
        );
    }
    for index in 0..register_count {
        emit!(prologue, "mov.b32 %d{index}, 0;");
    }
    format!(
        ".extern .shared .align 128 .b8 ring[];
        {SCAN_SIGNATURE}
        .maxntid {THREAD_COUNT} {{
            .reg .b32 %a<96>, %b<4>, %d<{register_count}>, %thread, %warp, %lane, %quad, %column_tile, %query_tile;
            .reg .b32 %first_fragment, %first_query, %copy_address, %copy_offset, %stage_offset, %step, %step_count;
            .reg .b32 %a_start, %b_start, %a_address, %b_address, %packed, %shift, %t;
            .reg .b64 %bands, %next_band, %matrix_offset, %matrix, %forms, %answer;
            .reg .pred %p;
            mov.u32 %thread, %tid.x;
            mov.u32 %query_tile, %ctaid.y;
            mov.u32 %column_tile, %ctaid.z;
            shr.u32 %warp, %thread, 5;
            and.b32 %lane, %thread, 31;
            and.b32 %t, %warp, {fragment_count} - 1;
            sub.u32 %first_fragment, %warp, %t;
            mul.lo.u32 %first_query, %t, {query_count};
            mov.u32 %t, ring;
            mad.lo.u32 %copy_address, %thread, 16, %t;
            mad.lo.u32 %t, %lane, 16, %t;
            mad.lo.u32 %a_start, %first_fragment, 512, %t;
            mad.lo.u32 %b_start, %first_query, 32, %t;
            add.u32 %b_start, %b_start, {MATRIX_STEP_BYTES};
            mad.lo.u32 %first_query, %query_tile, {tile_query_count}, %first_query;
            ld.param.u32 %step_count, [step_count];
            ld.param.u64 %bands, [bands];
            ld.global.nc.u64 %next_band, [%bands];
            mul.wide.u32 %matrix_offset, %column_tile, {MATRIX_STEP_BYTES};
            mad.wide.u32 %matrix_offset, %thread, 16, %matrix_offset;
            ld.param.u64 %forms, [forms];
            mul.lo.u32 %t, %query_tile, %step_count;
            mad.wide.u32 %forms, %t, {share_step_bytes}, %forms;
            mad.wide.u32 %forms, %thread, 16, %forms;
            mov.u32 %copy_offset, 0;
            mov.u32 %stage_offset, 0;
            mov.u32 %step, 0;
            {prologue}
        LOOP:
            cp.async.wait_group {STAGE_COUNT} - 2;
            bar.sync 0;
            add.u32 %t, %step, {STAGE_COUNT} - 1;
            setp.lt.u32 %p, %t, %step_count;
            {copy}
            add.u32 %a_address, %a_start, %stage_offset;
            add.u32 %b_address, %b_start, %stage_offset;
            {step}
            mov.u32 %copy_offset, %stage_offset;
            add.u32 %stage_offset, %stage_offset, {stage_bytes};
            setp.eq.u32 %p, %stage_offset, {STAGE_COUNT} * {stage_bytes};
            @%p mov.u32 %stage_offset, 0;
            add.u32 %step, %step, 1;
            setp.lt.u32 %p, %step, %step_count;
            @%p bra.uni LOOP;
            ld.param.u64 %answer, [answers];
            {epilogue}
            ret;
        }}"
    )
}

//! Generates the Hopper scan kernel.
//!
//! A producer thread copies each step into a ring buffer in shared memory. Two consumer warpgroups issue `wgmma`, with
//! 64 matrix columns each in registers, where plane sums are formed.

use super::{
    FORM_COUNT, FORM_SUMMANDS, MATRIX_STEP_BYTES, PLANE_STEP_BYTES, SCAN_SIGNATURE, Variant, format_registers,
};

pub const THREAD_COUNT: usize = 384;
pub const SHARED_MEMORY_BYTES: usize = 227 * 1024;
/// A `wgmma` descriptor without its address field: no swizzle, and core matrices (8 x 16 bytes) with a stride of
/// 128 bytes along K and 256 bytes along M or N.
const DESCRIPTOR_STRIDES: u64 = ((128 / 16) << 16) | ((256 / 16) << 32);
/// A stage holds its `full` barrier at offset 0, its `empty` barrier at offset 8, the matrix, and then the shares.
const STAGE_MATRIX_OFFSET: usize = 128;
const STAGE_SHARE_OFFSET: usize = STAGE_MATRIX_OFFSET + MATRIX_STEP_BYTES;

/// Waits for phase `%phase` of the barrier at `address`. A deadlock ends in a trap.
fn generate_barrier_wait(address: &str) -> String {
    format!(
        "{{
            .reg .b32 %attempt;
            mov.b32 %attempt, 0;
        RETRY:
            mbarrier.try_wait.parity.shared::cta.b64 %p, [{address}], %phase;
            @%p bra READY;
            add.u32 %attempt, %attempt, 1;
            setp.lt.u32 %p, %attempt, 1000000;
            @%p bra RETRY;
            trap;
        READY:
        }}"
    )
}

/// Multiplies the stage at `%stage` and releases the one at `%previous_stage`.
fn generate_step(variant: Variant) -> String {
    let n = variant.tile_query_count;
    let mut is_initialized = [false; FORM_COUNT];
    let mut code = String::new();
    for (form, group) in variant.method.products.chunk_by(|left, right| left[0] == right[0]).enumerate() {
        // Form `f` overwrites the A registers of form `f - 3`, so that commit group must have completed.
        let get_register = |form: usize| form % 3 * 4;
        let a = format_registers("a", get_register(form)..get_register(form) + 4);
        emit!(code, "wgmma.wait_group.sync.aligned 2;");
        if form == 0 {
            emit!(code, "{}\nmad.lo.u32 %fragment, %thread, 16, %stage;", generate_barrier_wait("%stage"));
        } else if form == 2 {
            emit!(code, "setp.ne.and.u32 %p, %step, 0, %is_signalling_lane;");
            emit!(code, "@%p mapa.shared::cluster.u32 %t, %previous_stage, %lane;");
            emit!(code, "@%p mbarrier.arrive.shared::cluster.b64 _, [%t + 8];");
        }
        if let Some([left, right]) = FORM_SUMMANDS[form] {
            for index in 0..4 {
                let [sum, left, right] = [form, left, right].map(|form| get_register(form) + index);
                // The predicate forces an in-place update. Without it, the assembler allocates six A fragments,
                // exceeds 240 registers and serializes `wgmma` (warning C7512).
                emit!(code, "@%always xor.b32 %a{sum}, %a{left}, %a{right};");
            }
        } else {
            emit!(code, "ld.shared.v4.b32 {a}, [%fragment + {}];", STAGE_MATRIX_OFFSET + form * PLANE_STEP_BYTES);
        }
        emit!(code, "wgmma.fence.sync.aligned;");
        for &[_, share_form, accumulator] in group {
            let d = format_registers("d", accumulator * n / 2..(accumulator + 1) * n / 2);
            let scale = if std::mem::replace(&mut is_initialized[accumulator], true) { "1" } else { "%accumulate" };
            emit!(code, "add.u64 %b, %descriptor, {};", (STAGE_SHARE_OFFSET + share_form * n * 32) / 16);
            emit!(code, "wgmma.mma_async.sync.aligned.m64n{n}k256.s32.b1.b1.and.popc {d}, {a}, %b, {scale};");
        }
        emit!(code, "wgmma.commit_group.sync.aligned;");
    }
    code
}

pub fn generate_scan(variant: Variant) -> String {
    let Variant { tile_query_count, cluster_size, .. } = variant;
    let share_step_bytes = variant.get_share_step_bytes();
    let share_slice_bytes = share_step_bytes / cluster_size;
    let stage_bytes = STAGE_SHARE_OFFSET + share_step_bytes;
    let stage_count = SHARED_MEMORY_BYTES / stage_bytes;
    let register_count = variant.method.accumulator_count * tile_query_count / 2;
    let (step, epilogue) = (generate_step(variant), variant.generate_epilogue(1, tile_query_count));
    let wait_until_empty = generate_barrier_wait("%stage + 8");
    let bulk_copy = "cp.async.bulk.shared::cluster.global.mbarrier::complete_tx::bytes";
    let (multicast, multicast_mask) = match cluster_size {
        1 => ("", String::new()),
        _ => (".multicast::cluster", format!(", {}", (1 << cluster_size) - 1)),
    };
    let advance_stage = format!(
        "add.u32 %stage, %stage, {stage_bytes};
        setp.eq.u32 %p, %stage, %ring_end;
        @%p mov.u32 %stage, %ring_start;
        @%p xor.b32 %phase, %phase, 1;
        add.u32 %step, %step, 1;
        setp.lt.u32 %p, %step, %step_count;"
    );
    format!(
        ".extern .shared .align 128 .b8 ring[];
        {SCAN_SIGNATURE}
        .maxntid {THREAD_COUNT} .minnctapersm 1 .reqnctapercluster {cluster_size} {{
            .reg .b32 %a<12>, %d<{register_count}>, %thread, %warp, %lane, %quad, %rank, %column_tile, %query_tile;
            .reg .b32 %ring_start, %ring_end, %stage, %previous_stage, %phase, %step, %fragment, %packed, %shift, %t;
            .reg .b32 %first_fragment, %first_query, %step_count;
            .reg .b64 %bands, %next_band, %matrix, %forms, %answer, %descriptor, %b;
            .reg .pred %p, %always, %accumulate, %is_signalling_lane;
            mov.u32 %thread, %tid.x;
            mov.u32 %rank, %ctaid.x;
            mov.u32 %query_tile, %ctaid.y;
            mov.u32 %column_tile, %ctaid.z;
            mad.lo.u32 %column_tile, %column_tile, {cluster_size}, %rank;
            mov.u32 %ring_start, ring;
            add.u32 %ring_end, %ring_start, {stage_count} * {stage_bytes};
            mov.u32 %stage, %ring_start;
            mov.u32 %step, 0;
            ld.param.u32 %step_count, [step_count];
            setp.lt.u32 %p, %thread, {stage_count};
            mad.lo.u32 %t, %thread, {stage_bytes}, %ring_start;
            @%p mbarrier.init.shared::cta.b64 [%t], 1;
            @%p mbarrier.init.shared::cta.b64 [%t + 8], 8 * {cluster_size};
            fence.mbarrier_init.release.cluster;
            barrier.cluster.arrive;
            barrier.cluster.wait;
            // The shuffle lets the assembler prove that the warp index is uniform.
            shr.u32 %warp, %thread, 5;
            shfl.sync.idx.b32 %warp, %warp, 0, 31, -1;
            setp.lt.u32 %p, %warp, 8;
            @%p bra.uni CONSUMER;

            setmaxnreg.dec.sync.aligned.u32 24;
            setp.ne.u32 %p, %thread, 256;
            @%p bra EXIT;
            ld.param.u64 %bands, [bands];
            ld.global.nc.u64 %next_band, [%bands];
            ld.param.u64 %forms, [forms];
            mul.lo.u32 %t, %query_tile, %step_count;
            mad.wide.u32 %forms, %t, {share_step_bytes}, %forms;
            mad.wide.u32 %forms, %rank, {share_slice_bytes}, %forms;
            mov.u32 %phase, 1;
        PRODUCER_LOOP:
            mad.wide.u32 %matrix, %column_tile, {MATRIX_STEP_BYTES}, %next_band;
            add.u64 %bands, %bands, 8;
            ld.global.nc.u64 %next_band, [%bands];
            {wait_until_empty}
            mbarrier.arrive.expect_tx.shared::cta.b64 _, [%stage], {MATRIX_STEP_BYTES} + {share_step_bytes};
            {bulk_copy} [%stage + {STAGE_MATRIX_OFFSET}], [%matrix], {MATRIX_STEP_BYTES}, [%stage];
            mad.lo.u32 %t, %rank, {share_slice_bytes}, %stage;
            {bulk_copy}{multicast} [%t + {STAGE_SHARE_OFFSET}], [%forms], {share_slice_bytes}, [%stage]{multicast_mask};
            add.u64 %forms, %forms, {share_step_bytes};
            {advance_stage}
            @%p bra PRODUCER_LOOP;
            bra EXIT;

        CONSUMER:
            setmaxnreg.inc.sync.aligned.u32 240;
            ld.param.u64 %answer, [answers];
            setp.ne.u64 %always, %answer, 0;
            and.b32 %lane, %thread, 31;
            setp.lt.u32 %is_signalling_lane, %lane, {cluster_size};
            mov.u32 %phase, 0;
            mov.u32 %previous_stage, %stage;
        CONSUMER_LOOP:
            bfe.u32 %t, %stage, 4, 14;
            cvt.u64.u32 %descriptor, %t;
            or.b64 %descriptor, %descriptor, {DESCRIPTOR_STRIDES};
            setp.ne.u32 %accumulate, %step, 0;
            {step}
            mov.u32 %previous_stage, %stage;
            {advance_stage}
            @%p bra.uni CONSUMER_LOOP;
            wgmma.wait_group.sync.aligned 0;
            mov.u32 %first_fragment, %warp;
            mul.lo.u32 %first_query, %query_tile, {tile_query_count};
            {epilogue}
        EXIT:
            // Shared memory must remain allocated while other thread blocks can signal its barriers.
            barrier.cluster.arrive;
            barrier.cluster.wait;
            ret;
        }}"
    )
}

//! Turns each panic into a trap at once, as `panic = "immediate-abort"` does in nightly Rust. The module has no panic hook,
//! so a panic would format a message that nobody reads, and then trap.

use std::collections::HashSet;

use walrus::ir::{Call, Instr, InstrSeq, Unreachable, Value, VisitorMut, dfs_pre_order_mut};
use walrus::{ConstExpr, DataKind, FunctionId, Module};

/// The standard library's functions with these names never return.
const PANIC_NAME_PARTS: [&str; 11] = [
    "::cell::panic_already",
    "::len_mismatch_fail",
    "::raw_vec::capacity_overflow",
    "::raw_vec::handle_error",
    "::handle_alloc_error",
    "::panicking::panic",
    "::panicking::assert_failed",
    "::unwrap_failed",
    "::expect_failed",
    "::slice_index_fail",
    "::slice_error_fail",
];

/// With one thread, a contended mutex is a deadlock, for which these functions panic.
const CONTENTION_NAME_PARTS: [&str; 2] = ["::RawMutex::lock_slow", "::RawMutex::unlock_slow"];

const LOCATION_BYTES: usize = 16;

struct PanicRemover(HashSet<FunctionId>);

pub fn replace_panics_with_traps(module: &mut Module) {
    let is_panic = |name: &str| {
        (name.starts_with("core") || name.starts_with("alloc"))
            && PANIC_NAME_PARTS.iter().any(|part| name.contains(part))
            || CONTENTION_NAME_PARTS.iter().any(|part| name.contains(part))
    };
    let panics = module.funcs.iter().filter(|function| function.name.as_deref().is_some_and(is_panic));
    let mut remover = PanicRemover(panics.map(walrus::Function::id).collect());
    for (_, function) in module.funcs.iter_local_mut() {
        dfs_pre_order_mut(&mut remover, function, function.entry_block());
    }
    for id in Vec::from_iter(module.data.iter().map(walrus::Data::id)) {
        let segment = module.data.get_mut(id);
        if let DataKind::Active { offset: ConstExpr::Value(Value::I32(address)), .. } = segment.kind {
            clear_source_locations(&mut segment.value, address as usize);
        }
    }
}

/// Zeroes each `core::panic::Location` with its path. It is four words: the path's address and length, a line and a column.
fn clear_source_locations(segment: &mut [u8], segment_address: usize) {
    let find_path = |offset: usize| {
        let read_word =
            |index: usize| segment[offset + 4 * index..].first_chunk().map(|&word| u32::from_le_bytes(word));
        let start = (read_word(0)? as usize).checked_sub(segment_address)?;
        let range = start..start + read_word(1)? as usize;
        let path = str::from_utf8(segment.get(range.clone())?).ok()?;
        (path.ends_with(".rs") && path.contains("/src/") && !path.contains('\0')).then_some(range)
    };
    let offsets = (0..segment.len().saturating_sub(LOCATION_BYTES - 1)).step_by(4);
    let ranges = offsets.filter_map(|offset| Some([offset..offset + LOCATION_BYTES, find_path(offset)?]));
    Vec::from_iter(ranges.flatten()).into_iter().for_each(|range| segment[range].fill(0));
}

impl VisitorMut for PanicRemover {
    fn start_instr_seq_mut(&mut self, sequence: &mut InstrSeq) {
        let is_panic = |instruction: &Instr| matches!(instruction, Instr::Call(Call { func }) if self.0.contains(func));
        let Some(call_index) = sequence.iter().position(|(instruction, _)| is_panic(instruction)) else { return };
        // These only compute the arguments. A trap accepts any stack.
        let is_needed = |instruction: &Instr| {
            use Instr::{Binop, Const, Load, LocalGet, LocalSet, LocalTee, Store, Unop};
            !matches!(
                instruction,
                Binop(_) | Const(_) | Load(_) | LocalGet(_) | LocalSet(_) | LocalTee(_) | Store(_) | Unop(_)
            )
        };
        let last_needed_index = sequence[..call_index].iter().rposition(|(instruction, _)| is_needed(instruction));
        sequence.truncate(last_needed_index.map_or(0, |index| index + 1));
        sequence.push((Unreachable {}.into(), Default::default()));
    }
}

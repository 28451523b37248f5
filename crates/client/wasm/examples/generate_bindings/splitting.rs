//! Splits a module into the code that a link to a guide waits for, and deferred code that follows it.
//!
//! The parts share the memory, the tables and the globals, and call each other through new slots of the function table.
//! A function is deferred only if every path to it passes an entry point, so no input can reach one unexpectedly.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use walrus::ir::{Value, Visitor, dfs_in_order};
use walrus::{
    ConstExpr, ElementItems, ElementKind, ExportItem, FunctionBuilder, FunctionId, FunctionKind, GlobalKind, Module,
    TableId,
};

use crate::encoding::parse_module;

/// The export of `src/deferred_code.rs`, which returns once the deferred part has filled its slots.
const HOOK_EXPORT_NAME: &str = "requireDeferredCode";
/// The deferred part imports the first part's exports under this name.
const IMPORT_MODULE_NAME: &str = "lookup";
/// The functions with these names are the entry points. All but the first only describe an invalid configuration or argument.
const ENTRY_NAME_PARTS: [&str; 4] =
    ["::run_deferred_code", "fmt::Debug>::fmt", "::fmt::float::", "de::Unexpected as core::fmt::Display>"];

type FunctionSet = BTreeSet<FunctionId>;

/// The functions of one copy of the module that the other part calls. Each list is in the order of its slots.
struct Boundary {
    table: TableId,
    hook: FunctionId,
    first_slot: u64,
    entries: Vec<FunctionId>,
    callbacks: Vec<FunctionId>,
}

struct CalleeCollector(FunctionSet);

/// Returns whether `module` can load deferred code.
pub fn has_hook(module: &Module) -> bool {
    module.exports.get_func(HOOK_EXPORT_NAME).is_ok()
}

/// `bytes` must have the functions' names. Returns the encodings of the first part and of the deferred one.
pub fn split_module(bytes: &[u8]) -> Result<(Vec<u8>, Vec<u8>)> {
    let (mut first, mut deferred) = (parse_module(bytes)?, parse_module(bytes)?);
    reduce_to_first_part(&mut first)?;
    reduce_to_deferred_part(&mut deferred)?;
    Ok((first.emit_wasm(), deferred.emit_wasm()))
}

fn reduce_to_first_part(module: &mut Module) -> Result<()> {
    let Boundary { table, hook, first_slot, entries, callbacks } = prepare_boundary(module)?;
    for (slot, &entry) in (first_slot..).zip(&entries) {
        replace_with_stub(module, entry, table, slot, Some(hook));
    }
    fill_slots(module, table, first_slot + entries.len() as u64, callbacks);
    module.exports.remove(HOOK_EXPORT_NAME)?;
    for (name, item) in list_shared_items(module) {
        module.exports.add(&name, item);
    }
    walrus::passes::gc::run(module);
    Ok(())
}

fn reduce_to_deferred_part(module: &mut Module) -> Result<()> {
    let Boundary { table, first_slot, entries, callbacks, .. } = prepare_boundary(module)?;
    for (slot, &callback) in (first_slot + entries.len() as u64..).zip(&callbacks) {
        replace_with_stub(module, callback, table, slot, None);
    }
    module.start = None;
    Vec::from_iter(module.exports.iter().map(walrus::Export::id)).into_iter().for_each(|id| module.exports.delete(id));
    Vec::from_iter(module.data.iter().map(walrus::Data::id)).into_iter().for_each(|id| module.data.delete(id));
    Vec::from_iter(module.elements.iter().map(walrus::Element::id))
        .into_iter()
        .for_each(|id| module.elements.delete(id));
    module.memories.iter_mut().for_each(|memory| memory.data_segments.clear());
    module.tables.iter_mut().for_each(|table| table.elem_segments.clear());
    fill_slots(module, table, first_slot, entries);
    for (name, item) in list_shared_items(module) {
        let mut add_import = |kind: walrus::ImportKind| module.imports.add(IMPORT_MODULE_NAME, &name, kind);
        match item {
            ExportItem::Memory(id) => module.memories.get_mut(id).import = Some(add_import(id.into())),
            ExportItem::Table(id) => module.tables.get_mut(id).import = Some(add_import(id.into())),
            ExportItem::Global(id) => module.globals.get_mut(id).kind = GlobalKind::Import(add_import(id.into())),
            _ => unreachable!("no other item is shared"),
        }
    }
    walrus::passes::gc::run(module);
    Ok(())
}

/// Finds the boundary, and adds its slots to the function table.
fn prepare_boundary(module: &mut Module) -> Result<Boundary> {
    let table = module.tables.main_function_table()?.context("the module has no function table")?;
    let is_entry = |id: FunctionId| {
        let name = module.funcs.get(id).name.as_deref().unwrap_or_default();
        ENTRY_NAME_PARTS.iter().any(|part| name.contains(part))
    };
    let mut roots = FunctionSet::from_iter(module.start);
    roots.extend(module.exports.iter().filter_map(|export| match export.item {
        ExportItem::Function(id) => Some(id),
        _ => None,
    }));
    for element in module.elements.iter() {
        let ElementItems::Functions(ids) = &element.items else { anyhow::bail!("an element segment has expressions") };
        roots.extend(ids);
    }
    let (first, entries) = traverse_calls(module, roots, is_entry);
    ensure!(!entries.is_empty(), "no function is deferred, so the module lacks its names");
    let (_, callbacks) = traverse_calls(module, entries.clone(), |id| {
        first.contains(&id) || matches!(module.funcs.get(id).kind, FunctionKind::Import(_))
    });
    let function_table = module.tables.get_mut(table);
    let first_slot = function_table.initial;
    function_table.initial += (entries.len() + callbacks.len()) as u64;
    function_table.maximum = Some(function_table.initial);
    let hook = module.exports.get_func(HOOK_EXPORT_NAME)?;
    Ok(Boundary { table, hook, first_slot, entries: Vec::from_iter(entries), callbacks: Vec::from_iter(callbacks) })
}

/// Returns the functions that `roots` reach without passing a boundary, and the boundaries that they reach.
fn traverse_calls(
    module: &Module,
    roots: FunctionSet,
    is_boundary: impl Fn(FunctionId) -> bool,
) -> (FunctionSet, FunctionSet) {
    let (mut pending, mut reached, mut boundaries) = (Vec::from_iter(roots), FunctionSet::new(), FunctionSet::new());
    while let Some(id) = pending.pop() {
        if is_boundary(id) {
            boundaries.insert(id);
        } else if reached.insert(id)
            && let FunctionKind::Local(function) = &module.funcs.get(id).kind
        {
            let mut collector = CalleeCollector(FunctionSet::new());
            dfs_in_order(&mut collector, function, function.entry_block());
            pending.extend(collector.0);
        }
    }
    (reached, boundaries)
}

/// Makes the function `id` call `hook`, and then the function in `slot` with its own arguments.
fn replace_with_stub(module: &mut Module, id: FunctionId, table: TableId, slot: u64, hook: Option<FunctionId>) {
    let type_id = module.funcs.get(id).ty();
    let (parameters, results) = module.types.params_results(type_id);
    let (parameters, results) = (parameters.to_vec(), results.to_vec());
    let arguments = Vec::from_iter(parameters.iter().map(|&parameter| module.locals.add(parameter)));
    let mut builder = FunctionBuilder::new(&mut module.types, &parameters, &results);
    let mut body = builder.func_body();
    hook.into_iter().for_each(|hook| _ = body.call(hook));
    arguments.iter().for_each(|&argument| _ = body.local_get(argument));
    body.i32_const(slot as i32).call_indirect(type_id, table);
    let stub = FunctionKind::Local(builder.local_func(arguments));
    if let FunctionKind::Import(imported) = std::mem::replace(&mut module.funcs.get_mut(id).kind, stub) {
        module.imports.delete(imported.import);
    }
}

fn fill_slots(module: &mut Module, table: TableId, first_slot: u64, functions: Vec<FunctionId>) {
    let kind = ElementKind::Active { table, offset: ConstExpr::Value(Value::I32(first_slot as i32)) };
    let id = module.elements.add(kind, ElementItems::Functions(functions));
    module.tables.get_mut(table).elem_segments.insert(id);
}

/// Both copies of the module list the same items under the same names.
fn list_shared_items(module: &Module) -> Vec<(String, ExportItem)> {
    let memories = module.memories.iter().map(|memory| memory.id().into());
    let tables = module.tables.iter().map(|table| table.id().into());
    let items = memories.chain(tables).chain(module.globals.iter().map(|global| global.id().into()));
    items.enumerate().map(|(index, item)| (format!("shared_{index}"), item)).collect()
}

impl Visitor<'_> for CalleeCollector {
    fn visit_function_id(&mut self, id: &FunctionId) {
        self.0.insert(*id);
    }
}

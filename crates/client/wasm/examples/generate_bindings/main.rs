//! Generates the JavaScript bindings of `tpir-wasm` for `web/build.sh`.
//!
//! It compiles faster than the `wasm-bindgen` command, and Cargo.lock keeps it at the version that the module uses.

mod panics;

use std::path::Path;

use anyhow::{Result, bail};
use wasm_bindgen_cli_support::Bindgen;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let [output_directory, module_paths @ ..] = &arguments[..] else {
        bail!("usage: generate_bindings OUTPUT_DIRECTORY MODULE...");
    };
    module_paths.iter().try_for_each(|path| generate_bindings(path.as_ref(), output_directory.as_ref()))
}

fn generate_bindings(module_path: &Path, output_directory: &Path) -> Result<()> {
    let mut output = Bindgen::new()
        .input_path(module_path)
        .web(true)?
        .typescript(true)
        .omit_default_module_path(false)
        .remove_name_section(true)
        .remove_producers_section(true)
        .generate_output()?;
    // The linker exports Zstandard's substitutes for the C library, and thereby keeps those that nothing calls.
    let module = output.wasm_mut();
    let shims = module.exports.iter().filter(|export| export.name.starts_with("rust_zstd_wasm_shim_"));
    for id in Vec::from_iter(shims.map(walrus::Export::id)) {
        module.exports.delete(id);
    }
    panics::replace_panics_with_traps(module);
    walrus::passes::gc::run(module);
    output.emit(output_directory)
}

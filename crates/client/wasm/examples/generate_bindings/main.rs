//! Generates the JavaScript bindings of `tpir-wasm` for `web/build.sh`.
//!
//! It compiles faster than the `wasm-bindgen` command, and Cargo.lock keeps it at the version that the module uses.

mod encoding;
mod panics;
mod splitting;

use std::fs;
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
        .generate_output()?;
    // The linker exports Zstandard's substitutes for the C library, and thereby keeps those that nothing calls.
    let module = output.wasm_mut();
    let shims = module.exports.iter().filter(|export| export.name.starts_with("rust_zstd_wasm_shim_"));
    for id in Vec::from_iter(shims.map(walrus::Export::id)) {
        module.exports.delete(id);
    }
    panics::replace_panics_with_traps(module);
    walrus::passes::gc::run(module);
    let has_deferred_code = splitting::has_hook(module);
    output.emit(output_directory)?;

    let stem = module_path.file_stem().unwrap_or_default().display();
    let path = output_directory.join(format!("{stem}_bg.wasm"));
    let bytes = fs::read(&path)?;
    if !has_deferred_code {
        return Ok(fs::write(path, encoding::parse_module(&bytes)?.emit_wasm())?);
    }
    let (first_part, deferred_part) = splitting::split_module(&bytes)?;
    fs::write(path, first_part)?;
    Ok(fs::write(output_directory.join(format!("{stem}_deferred.wasm")), deferred_part)?)
}

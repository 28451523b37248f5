//! Generates the JavaScript bindings of `tpir-wasm` for `web/build.sh`.
//!
//! It compiles faster than the `wasm-bindgen` command, and Cargo.lock keeps it at the version that the module uses.

use anyhow::{Result, bail};
use wasm_bindgen_cli_support::Bindgen;

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let [module_path, output_directory] = &arguments[..] else {
        bail!("usage: tpir-wasm-bindings MODULE OUTPUT_DIRECTORY");
    };
    Bindgen::new()
        .input_path(module_path)
        .web(true)?
        .typescript(true)
        .omit_default_module_path(false)
        .remove_name_section(true)
        .remove_producers_section(true)
        .generate(output_directory)
}

//! The order of a module's functions that compresses best. It saves 1% with gzip.

use anyhow::Result;
use walrus::{Module, ModuleConfig};

/// `bytes` must have the functions' names, which the module's encoding then omits.
pub fn parse_module(bytes: &[u8]) -> Result<Module> {
    let mut config = ModuleConfig::new();
    config.generate_name_section(false).generate_producers_section(false).function_order(|module, functions| {
        // The instances of a generic function are similar. Their names differ only in a final hash.
        functions.sort_by_key(|function| {
            let name = module.funcs.get(function.id()).name.as_deref().unwrap_or_default();
            (name.rsplit_once("::h").map_or(name, |(path, _)| path), function.size())
        });
    });
    config.parse(bytes)
}

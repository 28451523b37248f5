//! The hook through which the page's lookup module gets its deferred code. See `examples/generate_bindings/splitting.rs`.

use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    /// Defined in `web/src/workers/deferred-code.ts`.
    #[wasm_bindgen(js_name = tpirLinkDeferredCode)]
    fn link_deferred_code();
}

/// The build calls this before each deferred function, and removes the export.
#[wasm_bindgen(js_name = requireDeferredCode, skip_typescript)]
pub fn require_deferred_code() {
    link_deferred_code();
}

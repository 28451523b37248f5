//! The randomness of lookups.

use wasm_bindgen::UnwrapThrowExt;

/// The module keeps no generator between lookups: each seed comes from `crypto.getRandomValues`.
pub(crate) fn generate_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect_throw("crypto.getRandomValues failed");
    seed
}

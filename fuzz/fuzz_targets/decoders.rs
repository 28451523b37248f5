//! Runs the target of `crates/testing/fuzzing` that `TPIR_FUZZ_TARGET` names. Start it with `scripts/fuzz`.

#![no_main]

use std::sync::LazyLock;

use tpir_fuzzing::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("TPIR_FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).expect("TPIR_FUZZ_TARGET must name a fuzz target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| (TARGET.check_input)(input));

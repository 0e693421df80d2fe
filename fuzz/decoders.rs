//! Runs the target that `QUORATE_FUZZ_TARGET` names. `scripts/fuzz` starts one process per target.

#![no_main]

use std::sync::LazyLock;

use quorate_fuzz::{Target, find_target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("QUORATE_FUZZ_TARGET").unwrap_or_default();
    find_target(&name).expect("QUORATE_FUZZ_TARGET names a target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| (TARGET.run_input)(input));

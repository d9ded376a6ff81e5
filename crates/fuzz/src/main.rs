#![no_main]

use std::sync::LazyLock;

use ledgerline_fuzz::{TARGETS, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let wanted = std::env::var("FUZZ_TARGET").unwrap_or_default();
    let found = TARGETS.iter().find(|(name, _)| *name == wanted);
    found.expect("FUZZ_TARGET names one of ledgerline_fuzz::TARGETS").1
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| ledgerline_fuzz::check(*TARGET, input));

use ledgerline_fuzz::{TARGETS, check};
use proptest::prelude::*;

/// Mostly small numbers, which as lengths and variants get further than arbitrary ones.
fn byte() -> impl Strategy<Value = u8> {
    prop_oneof![4 => Just(0), 3 => 0..4u8, 2 => 0..80u8, 1 => Just(0xff), 1 => any::<u8>()]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(50_000))]

    #[test]
    fn no_decoder_panics_hangs_or_allocates_without_bound(
        first in 0..80u8,
        rest in prop::collection::vec(byte(), 0..120),
    ) {
        for (_, target) in TARGETS {
            check(*target, &rest);
            check(*target, &[&[first], &rest[..]].concat());
        }
    }
}

//! Whether to try a read on the event loop at all.
//!
//! A try that ends at a missing block has already searched every filter and index, and a reader
//! thread must then do it again. With data far beyond memory nearly all end so.

use std::cell::Cell;

use crate::Cached;

/// A hit saves a trip to another thread, which costs about as much as this many vain tries.
const HIT_WORTH: u32 = 3;
const LOSSES_MAX: u32 = 64;
/// While tries are losing, one read in this many still gets one, to notice a change.
const READS_FOR_EACH_TRY: u32 = 16;

#[derive(Default)]
pub(super) struct HitRate {
    losses: Cell<u32>,
    reads: Cell<u32>,
}

impl HitRate {
    pub fn is_worth_trying(&self) -> bool {
        self.reads.update(|reads| reads.wrapping_add(1));
        self.losses.get() < LOSSES_MAX / 2 || self.reads.get().is_multiple_of(READS_FOR_EACH_TRY)
    }

    pub fn record<T>(&self, outcome: &Cached<T>) {
        self.losses.update(|losses| match outcome {
            Cached::Hit(_) => losses.saturating_sub(HIT_WORTH),
            Cached::Cold => LOSSES_MAX.min(losses + 1),
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tries_become_rare_while_they_fail_and_return_when_they_succeed() {
        let hit_rate = HitRate::default();
        let tries = |outcome: Cached<()>| {
            (0..1600)
                .filter(|_| hit_rate.is_worth_trying())
                .map(|_| hit_rate.record(&outcome))
                .count()
        };
        assert!(tries(Cached::Cold) < 150);
        assert!(tries(Cached::Hit(())) > 1400);
    }
}

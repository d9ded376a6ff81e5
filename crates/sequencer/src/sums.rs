//! What the [bounded adds](ledgerline_protocol::bounded) of the last window have added to each key.
//!
//! Invariant: every bounded add that has committed above the floor is in the sums. No value is kept, so a new generation
//! begins with nothing: its resolvers refuse every read version from before it.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_protocol::{
    Version,
    bounded::{BoundedAdd, KeyDigest},
    messages::sequencer::Loss,
};
use ledgerline_runtime::{probe, provoke};

/// What one key takes in one version, with the slack of both collections.
const STEP_BYTES: usize = 128;
/// So many of a key's latest versions are searched for one at which a bound was passed.
const VERSIONS_SEARCHED_MAX: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sums {
    steps: BTreeMap<(KeyDigest, Version), Step>,
    /// Oldest first.
    order: VecDeque<(Version, KeyDigest)>,
    /// With more, the floor rises early, and the oldest transactions are too old.
    steps_max: usize,
    floor: Version,
}

/// A key's running sum around one version. It begins anywhere and wraps, so only differences count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Step {
    before: i64,
    after: i64,
}

impl Sums {
    pub fn new(bytes_max: usize) -> Self {
        let (steps, order, floor) = Default::default();
        Self { steps, order, steps_max: bytes_max / STEP_BYTES, floor }
    }

    /// Counts all of a transaction's `adds` as the last so far at `version`, or none of them.
    pub fn add(
        &mut self,
        adds: &[BoundedAdd<KeyDigest>],
        read_version: Version,
        version: Version,
    ) -> Result<(), Loss> {
        if read_version < self.floor || read_version >= version {
            probe("sequencer: a bounded add was older than the sums");
            return Err(Loss::TooOld);
        }
        let losses = adds.iter().filter_map(|add| self.loss(add, read_version, version));
        if let Some(loss) = losses.max_by_key(|loss| *loss == Loss::BoundPassed) {
            return Err(loss);
        }
        for &BoundedAdd { key, amount, .. } in adds {
            match self.steps.range_mut((key, Version(0))..=(key, version)).next_back() {
                Some((&(_, last), step)) if last == version => {
                    step.after = step.after.wrapping_add(amount)
                }
                last => {
                    let before = last.map_or(0, |(_, step)| step.after);
                    let step = Step { before, after: before.wrapping_add(amount) };
                    self.steps.insert((key, version), step);
                    self.order.push_back((version, key));
                }
            }
        }
        Ok(())
    }

    fn loss(
        &self,
        &BoundedAdd { key, margin, .. }: &BoundedAdd<KeyDigest>,
        read_version: Version,
        version: Version,
    ) -> Option<Loss> {
        let unseen = self.steps.range((key, read_version.plus(1))..=(key, version));
        let seen = unseen.clone().next()?.1.before;
        let fits = |step: &Step| margin.allows(step.after.wrapping_sub(seen));
        if fits(unseen.clone().next_back()?.1) {
            return None;
        }
        // A refusal must be true of some snapshot, and the rest of this batch may yet make room.
        let mut ended =
            unseen.rev().filter(|((_, at), _)| *at < version).take(VERSIONS_SEARCHED_MAX);
        Some(if ended.all(|(_, step)| fits(step)) {
            probe("sequencer: a bound was passed only within a batch");
            Loss::BoundInDoubt
        } else {
            probe("sequencer: refused a bounded add");
            Loss::BoundPassed
        })
    }

    /// No read version from now on is below `oldest`.
    pub fn forget_through(&mut self, oldest: Version) {
        let is_provoked = !self.order.is_empty() && provoke("sequencer: had no room for its sums");
        let steps_max = if is_provoked { self.order.len() / 2 } else { self.steps_max };
        while let Some(&(version, key)) = self.order.front()
            && (version <= oldest || self.order.len() > steps_max)
        {
            self.floor = version;
            self.steps.remove(&(key, version));
            self.order.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::bounded::Margin;

    use super::*;

    /// To a key that was seen to have `value`, and must not fall below 0.
    fn add(key: u8, value: i64, amount: i64) -> BoundedAdd<KeyDigest> {
        let margin = Margin::around(value + amount, 0, i64::MAX).unwrap();
        BoundedAdd { key: [key; 16], amount, margin }
    }

    #[test]
    fn a_refusal_is_true_at_the_end_of_a_version_and_counts_for_nothing() {
        let mut sums = Sums::new(usize::MAX);
        let mut commit =
            |adds: &[_], read, version| sums.add(adds, Version(read), Version(version));
        assert_eq!(commit(&[add(1, 2, -1)], 0, 1), Ok(()));
        assert_eq!(commit(&[add(1, 2, -1)], 0, 2), Ok(()));
        assert_eq!(commit(&[add(1, 1, -1)], 1, 2), Err(Loss::BoundInDoubt));
        assert_eq!(commit(&[add(0, 1, -1), add(1, 1, -1)], 1, 3), Err(Loss::BoundPassed));
        assert_eq!(commit(&[add(0, 1, -1), add(1, 0, 1)], 2, 3), Ok(()));
        assert_eq!(commit(&[add(1, 2, -1)], 0, 3), Ok(()));
        assert_eq!(commit(&[add(1, 2, -1)], 0, 3), Err(Loss::BoundPassed));
    }

    #[test]
    fn without_room_the_oldest_readers_are_too_old() {
        let mut sums = Sums::new(2 * STEP_BYTES);
        for version in 1..=5 {
            sums.forget_through(Version(0));
            sums.add(&[add(1, 6 - version as i64, -1)], Version(version - 1), Version(version))
                .unwrap();
        }
        sums.forget_through(Version(0));
        assert_eq!(sums.steps.len(), 2);
        assert_eq!(sums.add(&[add(1, 3, -1)], Version(2), Version(6)), Err(Loss::TooOld));
        assert_eq!(sums.add(&[add(1, 2, -1)], Version(3), Version(6)), Err(Loss::BoundPassed));
    }
}

//! Bounded adds, which the resolvers keep apart from all other writes of their keys, and the referee sums.
//!
//! Every key begins at 0, and any other write of it takes 1 away. So a [`Pipeline`]'s margins are its bounds.

use ledgerline_protocol::{
    ConflictRange::{self, Key},
    Version, Versionstamp,
    bounded::{BoundedAdd, KeyDigest, Margin},
    messages::{proxy::Abort, sequencer::Loss},
    share::Check,
};

use super::{
    Flaw::*,
    Pipeline,
    Trouble::*,
    attempt, fence,
    promises::{PROOFS, SERIAL},
    state::{Outcome, State, TransactionId},
    tests::case,
};
use crate::Checkable;

pub const BOUNDS: &str = "a bounded add commits only where it fits";
pub const REFUSALS: &str = "a refused add did not fit on some snapshot since its read version";
pub const COMMUTING: &str = "bounded adds do not conflict with each other";

/// It also adds `amount` to the one-byte `key`, if that has at least `least` before.
pub fn adding(mut check: Check, key: u8, amount: i64, least: i64) -> Check {
    let margin = Margin::around(0, least, i64::MAX).expect("it fits at first");
    check.bounded_adds.push(BoundedAdd { key: [key; 16], amount, margin });
    check
}

pub fn key_of(add: &BoundedAdd<KeyDigest>) -> ConflictRange<'_> {
    Key(&add.key[..1])
}

impl State {
    /// Of the key of `add`, after the commits before `end`.
    fn value(&self, model: &Pipeline, add: &BoundedAdd<KeyDigest>, end: Versionstamp) -> i64 {
        let change = |&(_, id): &(_, TransactionId)| {
            let Check { writes, unlisted, .. } = &model.payloads[id.0][usize::from(id.1)];
            let own = self.adds.get(&id).into_iter().flatten().filter(|it| it.key == add.key);
            let is_written =
                writes.iter().chain(unlisted.iter()).any(|it| it.intersects(key_of(add)));
            own.map(|it| it.amount).sum::<i64>() - i64::from(is_written)
        };
        self.committed.iter().take_while(|(stamp, _)| *stamp < end).map(change).sum()
    }

    /// The client's part. One that it would refuse is sent without its adds.
    pub fn read_values(&mut self, model: &Pipeline, payload: usize, read_version: Version) {
        for (place, check) in (0..).zip(&model.payloads[payload]) {
            let seen = |add: &BoundedAdd<KeyDigest>| {
                let value = self.value(model, add, end_of(read_version));
                let margin = Margin::around(value, -(add.margin.below as i64), i64::MAX)?;
                Some(BoundedAdd { margin, ..*add })
            };
            let adds = check.bounded_adds.iter().map(seen).collect::<Option<Vec<_>>>();
            // Nobody can read at a version that is yet to come.
            let adds = adds.filter(|it| !it.is_empty() && read_version <= self.version);
            self.adds.extend(adds.map(|adds| ((payload, place), adds)));
        }
    }

    fn fits(&self, model: &Pipeline, id: TransactionId, end: Versionstamp) -> bool {
        let mut adds = model.payloads[id.0][usize::from(id.1)].bounded_adds.iter();
        adds.all(|add| self.value(model, add, end) >= -(add.margin.below as i64))
    }
}

fn end_of(version: Version) -> Versionstamp {
    Versionstamp { version: version.plus(1), index: 0 }
}

pub fn adds_fit(model: &Pipeline, state: &State) -> bool {
    let mut adders = state.committed.iter().filter(|(_, id)| state.adds.contains_key(id));
    adders.all(|&(stamp, id)| state.fits(model, id, stamp))
}

pub fn refusals_are_true(model: &Pipeline, state: &State) -> bool {
    state.outcomes.iter().all(|(&id, outcome)| match outcome {
        Outcome::Lost(Loss::BoundPassed, stamp) if stamp.version <= state.version => {
            let mut versions = state.read_versions[&id.0].0..=stamp.version.0;
            versions.any(|it| !state.fits(model, id, end_of(Version(it))))
        }
        _ => true,
    })
}

pub fn adds_commute(model: &Pipeline, state: &State) -> bool {
    let only_adds =
        |it: &Check| it.writes.is_empty() && it.unlisted.is_empty() && it.reads.iter().count() == 1;
    let is_conflict = |it: &Outcome| {
        matches!(it, Outcome::Aborted(Abort::Conflict(_)) | Outcome::Lost(Loss::Race(_), _))
    };
    // A turn that has reserved their key refuses them as it does any blind write.
    !model.payloads.iter().flatten().all(only_adds)
        || state.troubles > 0
        || !state.outcomes.values().any(is_conflict)
}

/// The first map has these at different resolvers.
const LOW: u8 = b'b';
const HIGH: u8 = b'p';

/// Each key has a stock of one.
fn take(check: Check, key: u8) -> Check {
    adding(check, key, -1, 0)
}

fn blind(id: u64) -> Check {
    attempt(id, &[], &[])
}

fn two_takes_and_a_refill() -> Pipeline {
    case([&[take(blind(1), HIGH)], &[take(blind(2), HIGH)], &[adding(blind(3), HIGH, 1, -9)]])
}

/// Both can commit only if the one with the tighter bound goes first.
fn unlike_bounds() -> Pipeline {
    case([&[take(blind(1), HIGH)], &[adding(blind(2), HIGH, -1, -1)]])
}

fn take_and_write() -> Pipeline {
    case([&[take(blind(1), HIGH)], &[attempt(2, &[], &[Key(&[HIGH])])]])
}

fn beside_unlisted_write(check: Check) -> Pipeline {
    case([&[check], &[Check { unlisted: [Key(&[HIGH])].into_iter().collect(), ..blind(2) }]])
}

fn take_and_unlisted_write() -> Pipeline {
    beside_unlisted_write(take(blind(1), HIGH))
}

fn take_and_read() -> Pipeline {
    case([&[take(blind(1), HIGH)], &[attempt(2, &[Key(&[HIGH])], &[])]])
}

/// The refill may lose a race at the other resolver, or to its fence, and must then count for nothing.
fn doubtful_refill(rival: Check) -> Pipeline {
    let refill = adding(attempt(1, &[Key(&[LOW])], &[]), HIGH, 1, -9);
    case([&[refill, take(blind(2), HIGH), take(blind(3), HIGH)], &[rival]])
}

#[test]
fn adds_stay_within_their_bounds_and_are_refused_only_there() {
    two_takes_and_a_refill().assert_safe_at((0, 2), &[(1, 1)]);
    unlike_bounds().assert_safe_at((1, 1), &[(1, 3), (2, 2)]);
    let both = take(adding(blind(1), LOW, 1, -9), HIGH);
    case([&[both], &[take(blind(2), LOW), take(blind(3), HIGH)]]).assert_safe_at((0, 2), &[(1, 1)]);
}

#[test]
fn an_add_that_is_aborted_elsewhere_makes_no_room() {
    for rival in [attempt(4, &[], &[Key(&[LOW])]), fence(1)] {
        doubtful_refill(rival).assert_safe_at((0, 2), &[(1, 1)]);
    }
}

#[test]
fn an_add_is_serialized_with_every_other_use_of_its_key() {
    for case in [take_and_write, take_and_unlisted_write, take_and_read] {
        case().assert_safe_at((1, 1), &[(1, 3), (2, 2)]);
    }
    take_and_write().with(&[Switch, DropPastMap]).assert_safe();
    Pipeline { has_probes: true, ..case([&[take(blind(1), HIGH)]]) }.with(&[Switch]).assert_safe();
}

#[test]
fn an_add_beyond_the_listed_keys_meets_an_unlisted_write() {
    let check = Check { reads_meet_unlisted: true, ..attempt(1, &[Key(&[HIGH])], &[]) };
    let case = || beside_unlisted_write(take(check.clone(), HIGH));
    case().assert_safe_at((1, 1), &[(1, 3), (2, 2)]);
    case().with(&[Switch]).assert_safe();
    for flaw in [IgnoresReadersRaces, IgnoresWritersRaces] {
        case().assert_needs(flaw, BOUNDS);
    }
}

#[test]
fn each_rule_of_bounded_adds_is_needed() {
    for flaw in [HidesBounds, RefereeForgets] {
        unlike_bounds().assert_needs(flaw, BOUNDS);
    }
    unlike_bounds().with(&[Recovery]).assert_needs(VouchesBeforeOpening, BOUNDS);
    two_takes_and_a_refill().assert_needs(RefusesInDoubt, REFUSALS);
    for case in [take_and_write, take_and_unlisted_write] {
        for flaw in [HidesAddedKeys, IgnoresReadersRaces, IgnoresWritersRaces] {
            case().assert_needs(flaw, BOUNDS);
        }
        case().with(&[Switch]).assert_needs(ReadsSkipPastMaps, BOUNDS);
    }
    for flaw in [HidesAddedKeys, IgnoresReadersRaces, IgnoresWritersRaces] {
        take_and_read().assert_needs(flaw, SERIAL);
    }
    Pipeline { has_probes: true, ..take_and_read() }.assert_needs(HidesAddedKeys, PROOFS);
}

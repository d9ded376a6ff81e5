use std::slice::from_ref;

use ledgerline_protocol::{
    ConflictRange::{self, Key, Span},
    Version, Versionstamp,
    share::Check,
};

use super::{
    Flaw::{self, *},
    Pipeline,
    Trouble::{self, *},
    attempt, fence,
    promises::{ANSWERS, PROOFS, SERIAL, WINDOW},
};
use crate::{Checkable, is_full};

const MAPS: [&[(&str, usize)]; 3] = [&[("", 0), ("m", 1)], &[("", 1), ("t", 2)], &[("", 0)]];
/// The first map has these at different resolvers.
const LOW: ConflictRange = Key(b"b");
const HIGH: ConflictRange = Key(b"p");
const ALL_TROUBLES: [Trouble; 10] = [
    Wait,
    Switch,
    DropPastMap,
    Reboot,
    Recovery,
    MissedCuts,
    Reserved,
    Silence,
    Dropped,
    FutureReadVersion,
];

pub(super) fn case<const N: usize>(payloads: [&[Check]; N]) -> Pipeline {
    let map = |map: &[(&'static str, usize)]| {
        map.iter().map(|&(begin, node)| (begin.into(), node)).collect()
    };
    Pipeline {
        payloads: payloads.map(Vec::from).into(),
        maps: MAPS.map(map).into(),
        window_versions: 4,
        lifetime: 2,
        checks_max: 1,
        troubles: ALL_TROUBLES.into(),
        troubles_max: 0,
        has_probes: false,
        flaw: None,
    }
}

fn reader_and_writer() -> Pipeline {
    case([&[attempt(1, &[HIGH], &[])], &[attempt(2, &[], &[HIGH])]])
}

/// They meet at one of the two resolvers that each visits.
fn span_and_keys() -> Pipeline {
    let span = Span { begin: b"c", end: b"z" };
    case([&[attempt(1, &[span], &[])], &[attempt(2, &[], &[LOW, Key(b"u")])]])
}

/// Each reads what the other writes, at different resolvers.
fn write_skew() -> Pipeline {
    case([&[attempt(1, &[LOW], &[HIGH])], &[attempt(2, &[HIGH], &[LOW])]])
}

fn three_increments() -> Pipeline {
    let [a, b, c] = [1, 2, 3].map(|id| [attempt(id, &[HIGH], &[HIGH])]);
    case([&a, &b, &c])
}

/// The second needs one resolver less, and so may be ordered first.
fn neighbours() -> Pipeline {
    case([&[attempt(1, &[HIGH], &[LOW]), attempt(2, &[], &[HIGH])]])
}

fn parts_and_reader() -> Pipeline {
    case([
        &[attempt(1, &[], &[Key(b"q")]), attempt(2, &[], &[LOW, HIGH])],
        &[attempt(3, &[HIGH], &[])],
    ])
}

pub(super) fn fenced_attempt() -> Pipeline {
    case([&[attempt(1, &[], &[Key(b"u")])], &[fence(1)]])
}

/// The reader has the keys of one version, which the writer gets if a chunk goes first.
fn stamped_key() -> Pipeline {
    let [begin, end] = [2, 3].map(|it| {
        [&b"p"[..], &Versionstamp { version: Version(it), index: 0 }.to_bytes()].concat()
    });
    let writer = Check { stamped_prefixes: vec!["p".into()], ..attempt(2, &[], &[]) };
    case([&[attempt(1, &[Span { begin: &begin, end: &end }], &[])], &[writer], &[]])
}

/// A chunk, and a delivery whose mutations go beyond its conflict ranges.
fn probed_delivery() -> Pipeline {
    let delivery = Check { unlisted: [LOW].into_iter().collect(), ..attempt(1, &[], &[HIGH]) };
    Pipeline { has_probes: true, ..case([&[], &[delivery]]) }
}

impl Pipeline {
    /// Each size is a number of troubles, of any kinds, and the most checks of a transaction.
    pub(super) fn assert_safe_at(self, suite: (usize, u8), full: &[(usize, u8)]) {
        for &(troubles_max, checks_max) in if is_full() { full } else { from_ref(&suite) } {
            Self { troubles_max, checks_max, ..self.clone() }.assert_safe();
        }
    }

    fn checked_again(self) -> Self {
        Self { checks_max: 2, ..self }
    }

    pub(super) fn with(self, troubles: &[Trouble]) -> Self {
        Self { troubles: troubles.into(), troubles_max: troubles.len(), ..self }
    }

    #[track_caller]
    pub(super) fn assert_needs(self, flaw: Flaw, promise: &'static str) {
        print!("{flaw:?}: ");
        Self { flaw: Some(flaw), ..self }.assert_breaks(promise);
    }
}

#[test]
fn a_reader_and_a_writer_are_serialized() {
    reader_and_writer().assert_safe_at((1, 1), &[(1, 3), (2, 2), (3, 1)]);
}

#[test]
fn ranges_across_resolvers_are_serialized() {
    span_and_keys().assert_safe_at((1, 1), &[(1, 2), (2, 1)]);
}

#[test]
fn there_is_no_write_skew() {
    write_skew().assert_safe_at((1, 1), &[(2, 1)]);
}

#[test]
fn no_increment_is_lost() {
    three_increments().assert_safe_at((0, 2), &[(1, 1)]);
}

#[test]
fn a_payload_may_be_ordered_in_any_parts() {
    neighbours().assert_safe_at((1, 2), &[(2, 2), (3, 1)]);
    parts_and_reader().assert_safe_at((1, 1), &[(1, 2), (2, 1)]);
}

#[test]
fn a_fenced_attempt_has_committed_or_never_will() {
    fenced_attempt().assert_safe_at((1, 1), &[(1, 2), (2, 1)]);
}

#[test]
fn a_versionstamped_key_conflicts_wherever_it_falls() {
    stamped_key().assert_safe_at((0, 2), &[(1, 2), (2, 1)]);
}

#[test]
fn no_proof_hides_a_write() {
    probed_delivery().assert_safe_at((1, 2), &[(2, 2), (3, 1)]);
}

#[test]
fn troubles_that_go_together_break_nothing() {
    for trouble in [Wait, Switch] {
        reader_and_writer().with(&[trouble]).checked_again().assert_safe();
    }
    for troubles in [[Switch, DropPastMap], [Switch, Reboot], [Wait, MissedCuts]] {
        reader_and_writer().with(&troubles).assert_safe();
    }
}

#[test]
fn ranges_may_move_twice() {
    for case in [reader_and_writer, fenced_attempt] {
        case().with(&[Switch, Switch]).assert_safe();
    }
}

#[test]
fn each_rule_of_races_is_needed() {
    for flaw in [IgnoresReadersRaces, IgnoresWritersRaces, RefereeForgets] {
        reader_and_writer().assert_needs(flaw, SERIAL);
        fenced_attempt().assert_needs(flaw, SERIAL);
    }
    neighbours().assert_needs(IgnoresWritersRaces, SERIAL);
    stamped_key().assert_needs(HidesStampedKeys, SERIAL);
}

#[test]
fn each_rule_of_verdicts_is_needed() {
    reader_and_writer().with(&[Wait]).assert_needs(VerdictsNeverExpire, SERIAL);
    write_skew().with(&[Wait]).assert_needs(LifetimeFromLastVerdict, SERIAL);
    write_skew().assert_needs(OrdersOnOneVerdict, SERIAL);
    reader_and_writer().with(&[Wait]).checked_again().assert_needs(SecondCheckKeepsId, SERIAL);
    reader_and_writer().with(&[Wait, MissedCuts]).assert_needs(IgnoresMissedCuts, SERIAL);
    fenced_attempt().assert_needs(BlindWriteIsTimeless, SERIAL);
    for trouble in [Wait, FutureReadVersion] {
        reader_and_writer().with(&[trouble]).assert_needs(HidesReadVersions, WINDOW);
    }
}

#[test]
fn a_part_speaks_only_for_its_own_transactions() {
    neighbours().assert_needs(PartCommitsTheRest, ANSWERS);
    parts_and_reader().assert_needs(PartSettlesTheRest, SERIAL);
}

#[test]
fn reads_and_fences_need_each_rule_of_the_routing() {
    for case in [reader_and_writer, fenced_attempt] {
        case().with(&[Switch]).assert_needs(ReadsSkipPastMaps, SERIAL);
        case().with(&[Switch, DropPastMap]).assert_needs(NoFloor, SERIAL);
        case().with(&[Reboot]).assert_needs(AnyBootAnswers, SERIAL);
        case().with(&[Recovery]).assert_needs(VouchesBeforeOpening, SERIAL);
    }
    reader_and_writer().with(&[Switch]).assert_needs(TakesStaleOrders, SERIAL);
}

#[test]
fn a_resolver_vouches_only_for_what_it_has_had_since_the_base() {
    for flaw in [DutyComesLate, VouchesForAnyRange, VouchesForAnyBase] {
        probed_delivery().with(&[Switch]).assert_needs(flaw, PROOFS);
    }
    probed_delivery().with(&[MissedCuts]).assert_needs(IgnoresMissedCuts, PROOFS);
}

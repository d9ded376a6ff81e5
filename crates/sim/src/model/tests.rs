//! The checker must see each kind of violation that it is there for.

use ledgerline_protocol::{KeyRange, Version, Versionstamp};

use super::{
    history::{Attempt, Outcome, Step},
    *,
};

const KEY: &str = "model/a";

fn stamp(version: u64) -> Versionstamp {
    Versionstamp { version: Version(version), index: 0 }
}

fn set(value: &'static str) -> Step {
    Step::Write(Write::Set(KEY.into(), value.into()))
}

fn scan(found: Option<&'static str>) -> Step {
    let rows = found.map(|value| (KEY.into(), value.into())).into_iter().collect();
    Step::Read { query: Query::all_of(KeyRange::new("model/", "model/z")), rows: Some(rows) }
}

/// Attempt 0 sets the key to "first" at version 10. The given attempt is number 1.
fn verdict(
    (read_version, steps, outcome): (u64, Vec<Step>, Outcome),
    took_effect_at: &[u64],
    final_value: &'static str,
) -> String {
    let history = History::default();
    let read_version = Some(Version(read_version));
    history.0.borrow_mut().attempts = vec![
        Attempt { steps: vec![set("first")], outcome: committed(10), ..Attempt::default() },
        Attempt { number: 1, read_version, steps, outcome, ..Attempt::default() },
    ];
    let entry = |version, number: &'static str| -> Row {
        ([&LEDGER.begin[..], &stamp(version).to_bytes()].concat().into(), number.into())
    };
    let mut contents = vec![entry(10, "0")];
    contents.extend(took_effect_at.iter().map(|&version| entry(version, "1")));
    contents.push((KEY.into(), final_value.into()));
    check(&history, &contents).map_or_else(|violation| violation[..2].into(), |_| "ok".into())
}

fn committed(version: u64) -> Outcome {
    Outcome::Committed(stamp(version))
}

#[test]
fn reads_must_see_their_snapshot_and_their_own_writes() {
    let reader = |version, steps| verdict((version, steps, Outcome::Refused), &[], "first");
    assert_eq!(reader(9, vec![scan(None), set("own"), scan(Some("own"))]), "ok");
    assert_eq!(reader(10, vec![scan(Some("first"))]), "ok");
    assert_eq!(reader(10, vec![scan(None)]), "P2");
    assert_eq!(reader(9, vec![scan(Some("first"))]), "P2");
}

#[test]
fn a_phantom_must_defeat_the_scanner_unless_it_overwrote_that_key() {
    assert_eq!(verdict((9, vec![scan(None), set("x")], committed(20)), &[20], "x"), "P3");
    assert_eq!(verdict((9, vec![set("x"), scan(Some("x"))], committed(20)), &[20], "x"), "ok");
}

#[test]
fn outcomes_must_match_the_ledger() {
    let writer = |outcome, at: &[u64], last| verdict((10, vec![set("x")], outcome), at, last);
    let unknown = Outcome::InDoubt(Version(10));
    assert_eq!(writer(unknown, &[], "first"), "ok");
    assert_eq!(writer(unknown, &[20], "x"), "ok");
    assert_eq!(writer(unknown, &[20, 30], "x"), "P4");
    assert_eq!(writer(Outcome::Refused, &[20], "x"), "P4");
    assert_eq!(writer(committed(20), &[], "first"), "P1");
    assert_eq!(writer(committed(20), &[20], "first"), "P1");
}

/// The key is missing, and from version 10 has a number far above 1.
#[test]
fn a_bounded_add_must_fit_where_it_commits_and_be_refused_only_where_it_did_not() {
    let add = |least| vec![Step::Write(Write::AddWithin(KEY.into(), 0, least..=least + 1))];
    assert_eq!(verdict((9, add(0), committed(20)), &[20], "first\0\0\0"), "P3");
    let first = Write::number(b"first");
    assert_eq!(verdict((10, add(first), committed(20)), &[20], "first\0\0\0"), "ok");

    let is_true = |least, [read_version, next_read_version]: [u64; 2]| {
        let bound_passed = Some((Version(read_version), 2));
        let (read_version, has_asked_for_version) = (Some(Version(next_read_version)), true);
        let history = History::default();
        history.0.borrow_mut().attempts = vec![
            Attempt { steps: vec![set("first")], outcome: committed(10), ..Attempt::default() },
            Attempt { number: 1, steps: add(least), bound_passed, ..Attempt::default() },
            Attempt { number: 2, read_version, has_asked_for_version, ..Attempt::default() },
        ];
        let entry = [&LEDGER.begin[..], &stamp(10).to_bytes()].concat();
        check(&history, &[(entry.into(), "0".into()), (KEY.into(), "first".into())]).is_ok()
    };
    assert!(is_true(0, [5, 10]) && is_true(first, [9, 30]));
    assert!(!is_true(0, [5, 9]) && !is_true(first, [10, 30]));
}

use std::collections::BTreeMap;

use ledgerline_protocol::{Key, KeyRange, Version, Versionstamp, key_after};
use ledgerline_runtime::probe;

use super::{
    History, LEDGER, MODELLED, Query, Row, Snapshots, Write,
    bounds::{Refusals, fits},
    difference,
    history::{Attempt, Outcome, Step},
    show,
    store::{Store, Undo},
};

/// An attempt that took effect.
struct Commit<'a> {
    stamp: Versionstamp,
    attempt: &'a Attempt,
    signature: Row,
}

/// Holds `history` against `contents`, which are all the store's rows once nothing more can commit.
pub fn check(history: &History, contents: &[Row]) -> Result<Snapshots, String> {
    let attempts = &history.0.borrow().attempts;
    let within = |range: KeyRange| -> Vec<Row> {
        contents.iter().filter(|(key, _)| range.contains(key)).cloned().collect()
    };
    let commits = read_ledger(attempts, &within(LEDGER))?;
    check_outcomes(attempts, &commits)?;
    let model = replay(attempts, &commits)?;
    match difference(&within(MODELLED), &model.read(&Query::all_of(MODELLED))) {
        Some(difference) => Err(format!("P1: at the end, {difference}")),
        None => Ok(Snapshots(commits.iter().flat_map(writes).collect())),
    }
}

fn writes(
    Commit { stamp, attempt, signature: (key, value) }: &Commit,
) -> Vec<(Versionstamp, Write)> {
    let own = attempt.steps.iter().filter_map(|step| match step {
        Step::Write(write) => Some(write.clone()),
        _ => None,
    });
    own.chain([Write::Set(key.clone(), value.clone())]).map(|write| (*stamp, write)).collect()
}

fn read_ledger<'a>(attempts: &'a [Attempt], rows: &[Row]) -> Result<Vec<Commit<'a>>, String> {
    let parse = |(key, value): &Row| {
        let stamp = Versionstamp::from_bytes(key[LEDGER.begin.len()..].try_into().ok()?);
        let number: usize = str::from_utf8(value).ok()?.parse().ok()?;
        Some(Commit {
            stamp,
            attempt: attempts.get(number)?,
            signature: (key.clone(), value.clone()),
        })
    };
    let invented = |(key, value): &Row| format!("nobody wrote {} = {}", show(key), show(value));
    rows.iter().map(|row| parse(row).ok_or_else(|| invented(row))).collect()
}

fn check_outcomes(attempts: &[Attempt], commits: &[Commit]) -> Result<(), String> {
    let mut stamps = BTreeMap::new();
    for Commit { stamp, attempt, .. } in commits {
        if let Some(first) = stamps.insert(attempt.number, *stamp) {
            return Err(format!("P4: {attempt} took effect twice, at {first:?} and {stamp:?}"));
        }
    }
    for attempt in attempts {
        match (attempt.outcome, stamps.get(&attempt.number)) {
            (Outcome::NotSent | Outcome::Refused, None) => {}
            (Outcome::Committed(told), Some(&found)) if told == found => {}
            (Outcome::InDoubt(_), None) => probe("model: an unknown commit took no effect"),
            (Outcome::InDoubt(seen), Some(found)) if found.version > seen => {
                probe("model: an unknown commit took effect");
            }
            (Outcome::Committed(told), None) => {
                return Err(format!("P1: {attempt} was acknowledged at {told:?}, and is lost"));
            }
            (outcome, Some(found)) => {
                return Err(format!("P4: {attempt} is {outcome:?}, but took effect at {found:?}"));
            }
        }
    }
    Ok(())
}

/// Applies the commits in order, and checks each attempt's reads on the way past its read version.
fn replay(attempts: &[Attempt], commits: &[Commit]) -> Result<Store, String> {
    let readers = attempts.iter().filter_map(|attempt| Some((attempt.read_version?, attempt)));
    let mut readers: Vec<(Version, &Attempt)> = readers.collect();
    readers.sort_by_key(|(version, _)| *version);
    let mut readers = readers.into_iter().peekable();
    let mut store = Store::default();
    let mut last_changes = BTreeMap::new();
    let (mut refusals, mut version) = (Refusals::of(attempts), Version(0));
    for commit in commits {
        if std::mem::replace(&mut version, commit.stamp.version) < version {
            refusals.check_until(version, &mut store)?;
        }
        while let Some((_, reader)) = readers.next_if(|(at, _)| *at < commit.stamp.version) {
            check_reads(reader, &mut store)?;
        }
        check_isolation(commit, &last_changes)?;
        if !fits(commit.attempt, &mut store) {
            return Err(format!("P3: {} passed a bound at {:?}", commit.attempt, commit.stamp));
        }
        let mut changed = Undo::new();
        writes(commit).iter().for_each(|(stamp, write)| store.apply(write, *stamp, &mut changed));
        last_changes.extend(changed.into_iter().map(|(key, _)| (key, commit)));
    }
    readers.try_for_each(|(_, reader)| check_reads(reader, &mut store))?;
    refusals.check_until(Version(u64::MAX), &mut store)?;
    Ok(store)
}

/// `store` is the snapshot at the attempt's read version, and is left so.
fn check_reads(attempt: &Attempt, store: &mut Store) -> Result<(), String> {
    const UNREADABLE: Versionstamp = Versionstamp { version: Version(0), index: 0 };
    let mut undo = Undo::new();
    for step in &attempt.steps {
        match step {
            Step::Write(write) => store.apply(write, UNREADABLE, &mut undo),
            Step::Read { query, rows: Some(rows) } => {
                if let Some(difference) = difference(rows, &store.read(query)) {
                    return Err(format!("P2: {attempt} read {query:?}: {difference}"));
                }
            }
            Step::Read { rows: None, .. } | Step::DependOn(_) => {}
        }
    }
    store.roll_back(undo);
    Ok(())
}

fn check_isolation(commit: &Commit, last_changes: &BTreeMap<Key, &Commit>) -> Result<(), String> {
    let Commit { stamp, attempt, .. } = commit;
    let Some(read_version) = attempt.read_version else { return Ok(()) };
    if stamp.version <= read_version {
        return Err(format!("P2: {attempt} committed in its own past, at {stamp:?}"));
    }
    for (at, step) in attempt.steps.iter().enumerate() {
        let Some(range) = dependency(step) else { continue };
        let overwritten = |key: &Key| {
            let earlier = &attempt.steps[..at];
            earlier.iter().any(|step| matches!(step, Step::Write(write) if write.overwrites(key)))
        };
        for (key, change) in last_changes.range(range.begin.clone()..range.end.clone()) {
            if change.stamp.version > read_version && !overwritten(key) {
                let Commit { stamp: changed_at, attempt: changer, .. } = change;
                return Err(format!(
                    "P3: {attempt} read {range} and committed at {stamp:?}, \
                     though {changer} had changed {} at {changed_at:?}",
                    show(key)
                ));
            }
        }
    }
    Ok(())
}

/// The keys on whose values, or absence, a step's result depends.
fn dependency(step: &Step) -> Option<KeyRange> {
    match step {
        Step::DependOn(range) => Some(range.clone()),
        Step::Read { query, rows: Some(rows) } if !query.snapshot => {
            let KeyRange { begin, end } = query.range.clone();
            Some(match rows.last().filter(|_| rows.len() == query.limit) {
                Some((last, _)) if query.reverse => KeyRange::new(last.clone(), end),
                Some((last, _)) => KeyRange::new(begin, key_after(last)),
                None => KeyRange::new(begin, end),
            })
        }
        Step::Read { .. } | Step::Write(_) => None,
    }
}

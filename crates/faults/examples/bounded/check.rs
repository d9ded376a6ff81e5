//! Replays the attempts in the order of their receipts, and holds each against the promises.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_client::MutationKind;

use crate::model::{Attempt, Change, Key, Outcome, Stamp, Step, Value, play, sum};

pub type Receipts = Vec<(Stamp, (u64, u32))>;

/// Each key's writes in order, with whether each had a conflict range.
#[derive(Default)]
pub struct Timeline(BTreeMap<Key, Vec<(Stamp, Value, bool)>>);

impl Timeline {
    pub fn at(&self, key: Key, version: u64) -> Value {
        let writes = self.0.get(&key)?;
        writes[..writes.partition_point(|it| it.0.0 <= version)].last()?.1.clone()
    }

    fn since(&self, key: Key, version: u64) -> &[(Stamp, Value, bool)] {
        let writes = self.0.get(&key).map_or(&[][..], Vec::as_slice);
        &writes[writes.partition_point(|it| it.0.0 <= version)..]
    }
}

#[derive(Default)]
pub struct Report {
    pub counts: BTreeMap<String, u64>,
    pub violations: u64,
}

impl Report {
    fn count(&mut self, name: impl Into<String>, count: u64) {
        *self.counts.entry(name.into()).or_default() += count;
    }

    pub fn require(&mut self, holds: bool, promise: &str, detail: impl FnOnce() -> String) {
        if !holds {
            self.violations += 1;
            self.count(format!("BROKEN: {promise}"), 1);
            if self.violations <= 10 {
                println!("BROKEN: {promise}: {:.1500}", detail());
            }
        }
    }

    pub fn replay(&mut self, attempts: &[Attempt], receipts: &Receipts) -> Timeline {
        let by_id = BTreeMap::<_, _>::from_iter(attempts.iter().map(|it| (it.id, it)));
        let (mut timeline, mut applied) = (Timeline::default(), BTreeSet::new());
        for &(stamp, id) in receipts {
            let attempt = by_id[&id];
            let detail = || format!("{stamp:?} {attempt:?}");
            self.require(applied.insert(id.0), "at most once", detail);
            let may = [Outcome::Unknown, Outcome::Committed(stamp)].contains(&attempt.outcome);
            self.require(may, "no effect without a commit", detail);
            self.count("unknown, and applied", (attempt.outcome == Outcome::Unknown).into());
            let played = play(&attempt.steps, |key| timeline.at(key, u64::MAX));
            self.require(!played.passes_a_bound, "within bounds", detail);
            self.count("bounded adds granted", played.bounds_tried);
            let is_large = attempt.steps.iter().any(|it| matches!(it, Step::Ballast(_)));
            self.count("large commits", is_large.into());
            let is_current = |&key: &Key| {
                timeline.since(key, attempt.read_version.expect("it read")).iter().all(|it| !it.2)
            };
            self.require(played.read.iter().all(is_current), "reads still current", detail);
            for (key, (value, conflicts)) in played.written {
                timeline.0.entry(key).or_default().push((stamp, value, conflicts));
            }
        }
        for attempt in attempts.iter().filter(|it| matches!(it.outcome, Outcome::Committed(_))) {
            self.require(applied.contains(&attempt.id.0), "durable", || format!("{attempt:?}"));
        }
        timeline
    }

    pub fn check_attempts(&mut self, attempts: &[Attempt], timeline: &Timeline) {
        let committed = |it: &Attempt| match it.outcome {
            Outcome::Committed((version, _)) => Some(version),
            _ => None,
        };
        // The newest version that was known by each time, and the oldest that was given out from each time on.
        let mut known = Vec::from_iter(
            attempts.iter().filter_map(|it| Some((it.ended, committed(it).or(it.read_version)?))),
        );
        known.sort_unstable();
        (1..known.len()).for_each(|at| known[at].1 = known[at].1.max(known[at - 1].1));
        let mut later =
            Vec::from_iter(attempts.iter().filter_map(|it| Some((it.began, it.read_version?))));
        later.sort_unstable();
        (1..later.len()).rev().for_each(|at| later[at - 1].1 = later[at - 1].1.min(later[at].1));

        for attempt in attempts {
            let name = match attempt.outcome {
                Outcome::Committed(_) => "Committed".into(),
                ref other => format!("{other:?}"),
            };
            self.count(name, 1);
            let detail = || format!("{attempt:?}");
            let before = known[..known.partition_point(|it| it.0 < attempt.began)].last();
            let first = attempt.read_version.or(committed(attempt));
            let is_fresh = before.zip(first).is_none_or(|(before, first)| before.1 <= first);
            self.require(is_fresh, "real time", || format!("{before:?} {}", detail()));
            let Some(read_version) = attempt.read_version else {
                // It needs none only if its own writes have decided.
                let is_true = || play(&attempt.steps, |_| None).passes_a_bound;
                self.require(
                    attempt.outcome != Outcome::BoundPassed || is_true(),
                    "a refusal is true",
                    detail,
                );
                continue;
            };
            let played = play(&attempt.steps, |key| timeline.at(key, read_version));
            self.count("keys read", attempt.seen.len() as u64);
            self.require(played.seen.starts_with(&attempt.seen), "snapshot", || {
                format!("expected {:?} {}", played.seen, detail())
            });
            if attempt.outcome != Outcome::BoundPassed || played.passes_a_bound {
                continue;
            }
            self.count("refused after the read version", 1);
            let end = later.get(later.partition_point(|it| it.0 <= attempt.ended));
            let is_stale_from = played.read.iter().filter_map(|&key| {
                timeline.since(key, read_version).iter().find(|it| it.2).map(|it| it.0.0 - 1)
            });
            let end = is_stale_from.chain(end.map(|it| it.1)).min().unwrap_or(u64::MAX);
            let mut versions = played.written.keys().flat_map(|&key| {
                timeline
                    .since(key, read_version)
                    .iter()
                    .map(|it| it.0.0)
                    .take_while(|&it| it <= end)
            });
            let is_true = versions.any(|version| {
                play(&attempt.steps, |key| timeline.at(key, version)).passes_a_bound
            });
            self.require(is_true, "a refusal is true", || format!("to {end}: {}", detail()));
        }
    }

    /// The feed must give each version's values, and have every write up to `through`.
    pub fn check_feed(&mut self, changes: &[Change], through: u64, timeline: &Timeline) {
        let (mut state, mut met) = (BTreeMap::<Key, Value>::new(), BTreeSet::new());
        self.count("changes in the feed", changes.len() as u64);
        for commit in changes.chunk_by(|a, b| a.version == b.version) {
            for change in commit {
                for key in change.key..change.end {
                    let value = state.entry(key).or_default();
                    *value = match change.kind {
                        MutationKind::Set => Some(change.operand.clone()),
                        MutationKind::Add => {
                            sum(value, crate::model::number(&Some(change.operand.clone())))
                        }
                        _ => None,
                    };
                }
            }
            let version = commit[0].version;
            for key in commit.iter().flat_map(|it| it.key..it.end) {
                met.insert((key, version));
                let is_right = state[&key] == timeline.at(key, version);
                self.require(is_right, "feed", || format!("key {key} at {version}"));
            }
        }
        for (&key, writes) in &timeline.0 {
            for ((version, _), ..) in writes.iter().filter(|it| it.0.0 <= through) {
                let is_met = met.contains(&(key, *version));
                self.require(is_met, "whole feed", || format!("key {key} at {version}"));
            }
        }
    }
}

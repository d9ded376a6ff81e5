//! Applies the commits to a plain map, and compares each read with the map as of its version.

use std::collections::BTreeMap;

use super::order::Frontier;
use super::{Commit, History, OLD, Report};
use crate::history::{
    Attempt, AttemptId, Key, Promise, Query, Read, ReadVersion, Stamp, Value, Write,
};

/// The last change to a key. Cleared keys stay, since a clear conflicts too.
#[derive(Clone, Copy, Debug)]
struct Change {
    value: Option<Value>,
    stamp: Stamp,
    by: AttemptId,
    /// What is broken if a read misses this change.
    promise: Option<Promise>,
}

#[derive(Default)]
pub(super) struct Model(BTreeMap<Key, Change>);

pub(super) fn check(history: &History, commits: &[Commit], report: &mut Report) {
    let mut readers: Vec<_> = history
        .attempts
        .iter()
        .filter_map(|&attempt| Some((attempt.read_version?, attempt)))
        .collect();
    readers.sort_by_key(|(read_version, _)| read_version.version);

    let mut model = Model::default();
    let mut commits = commits.iter().peekable();
    for (read_version, attempt) in readers {
        while let Some(commit) = commits.next_if(|commit| commit.stamp.0 <= read_version.version) {
            model.commit(commit, report);
        }
        for read in &attempt.reads {
            model.check_read(attempt, read_version, read, report);
        }
    }
    commits.for_each(|commit| model.commit(commit, report));
}

/// An attempt that reads first may fail before it learns its version. What it read must still be
/// one state of the store, and none older than it was owed.
pub(super) fn check_without_versions(
    history: &History,
    commits: &[Commit],
    frontier: &Frontier,
    report: &mut Report,
) {
    let mut readers = history.attempts.clone();
    readers.retain(|attempt| attempt.read_version.is_none() && !attempt.reads.is_empty());
    readers.sort_by_key(|attempt| attempt.began);
    let mut readers = readers.into_iter().peekable();

    let (mut model, mut unexplained) = (Model::default(), Vec::new());
    for commit in [None].into_iter().chain(commits.iter().map(Some)) {
        commit.inspect(|commit| model.apply(commit));
        let reached = commit.map(|commit| commit.stamp);
        while let Some(reader) = readers.next_if(|reader| frontier.owed_at(reader.began) <= reached)
        {
            report.count("attempts compared without a version");
            unexplained.push(reader);
        }
        unexplained
            .retain(|reader| reader.reads.iter().any(|read| read.rows != model.answer(read.query)));
    }
    for Attempt { id, reads, .. } in unexplained {
        report.violate(
            Promise::Snapshots,
            format!("{id} read what the store has not held since it began: {reads:?}"),
        );
    }
}

impl Model {
    fn commit(&mut self, commit: &Commit, report: &mut Report) {
        self.check_conflicts(commit, report);
        self.apply(commit);
    }

    pub(super) fn apply(&mut self, commit: &Commit) {
        self.write(commit, &commit.attempt.writes);
    }

    /// A copy of just the keys that these writes touch.
    pub(super) fn excerpt<'a>(&self, writes: impl Iterator<Item = &'a Write>) -> Model {
        let changes = writes.flat_map(|write| self.0.range(write.keys()));
        Model(changes.map(|(&key, &change)| (key, change)).collect())
    }

    pub(super) fn rows(&self) -> Vec<(Key, Value)> {
        self.0.iter().filter_map(|(&key, change)| Some((key, change.value?))).collect()
    }

    /// Applies `writes` in the name of `commit`.
    pub(super) fn write(&mut self, commit: &Commit, writes: &[Write]) {
        for write in writes {
            match *write {
                Write::Set(key, value) => self.put(commit, key, Some(value), None),
                Write::Clear(key) => self.put(commit, key, None, None),
                Write::SetToStamp(key) => {
                    self.put(
                        commit,
                        key,
                        Some(Value::Stamp(commit.stamp)),
                        Some(Promise::Versionstamps),
                    );
                }
                Write::Add(key, delta) => {
                    let count =
                        if let Some(Value::Counter(count)) = self.get(key) { count } else { 0 };
                    let sum = Value::Counter(count.wrapping_add(delta));
                    self.put(commit, key, Some(sum), Some(Promise::AtomicAdds));
                }
                Write::ClearRange(begin, end) => {
                    let keys: Vec<_> = self.0.range(begin..end).map(|(&key, _)| key).collect();
                    for key in keys {
                        self.put(commit, key, None, Some(Promise::RangeClears));
                    }
                }
            }
        }
    }

    fn get(&self, key: Key) -> Option<Value> {
        self.0.get(&key)?.value
    }

    fn put(&mut self, commit: &Commit, key: Key, value: Option<Value>, promise: Option<Promise>) {
        if self.get(key) != value {
            self.0
                .insert(key, Change { value, stamp: commit.stamp, by: commit.attempt.id, promise });
        }
    }

    fn check_conflicts(&self, Commit { stamp, attempt }: &Commit, report: &mut Report) {
        let Some(ReadVersion { version, .. }) = attempt.read_version else { return };
        let reads = attempt.reads.iter().filter(|read| !read.snapshot);
        let mut changes = reads.flat_map(|read| self.0.range(read.covered()));
        if let Some((key, change)) = changes.find(|(_, change)| change.stamp.0 > version) {
            let text = format!(
                "{} read key {key} at version {version} and committed as {stamp:?}, but {} changed it in {:?}",
                attempt.id, change.by, change.stamp
            );
            report.violate(Promise::Conflicts, text);
        }
    }

    pub(super) fn answer(&self, query: Query) -> Vec<(Key, Value)> {
        match query {
            Query::Get(key) => self.get(key).map(|value| (key, value)).into_iter().collect(),
            Query::Scan { begin, end, limit, reverse } => {
                let rows = self
                    .0
                    .range(begin..end)
                    .filter_map(|(&key, change)| Some((key, change.value?)));
                let limit = limit.unwrap_or(usize::MAX);
                if reverse { rows.rev().take(limit).collect() } else { rows.take(limit).collect() }
            }
        }
    }

    fn check_read(
        &self,
        attempt: &Attempt,
        read_version: ReadVersion,
        read: &Read,
        report: &mut Report,
    ) {
        let is_old = read.asked >= read_version.received + OLD;
        let is_get = matches!(read.query, Query::Get(_));
        report.count(if is_get { "gets compared" } else { "scans compared" });
        if is_old {
            report.count("reads answered after five seconds");
        }
        let expected = self.answer(read.query);
        if read.rows == expected {
            return;
        }

        let same =
            read.rows.iter().zip(&expected).take_while(|(got, expected)| got == expected).count();
        let (got, expected) = (read.rows.get(same), expected.get(same));
        let keys = got.iter().chain(&expected).map(|(key, _)| *key);
        let is_reverse = matches!(read.query, Query::Scan { reverse: true, .. });
        let key = if is_reverse { keys.max() } else { keys.min() }.expect("the answers differ");
        let change = self.0.get(&key);
        let promise = match change.and_then(|change| change.promise) {
            _ if is_old => Promise::OldReads,
            Some(promise) => promise,
            None if is_get || got.map(|row| row.0) == expected.map(|row| row.0) => {
                Promise::Snapshots
            }
            None => Promise::NoPhantoms,
        };
        let text = format!(
            "{} asked {:?} at {} µs, version {}: row {same} is {got:?}, not {expected:?}; key {key} has {change:?}",
            attempt.id, read.query, read.asked, read_version.version
        );
        report.violate(promise, text);
    }
}

//! One copy under way: what is left of its range, and the backlog of mutations to that.

use std::collections::BTreeMap;

use ledgerline_protocol::messages::storage::{Chunk, Fetch};
use ledgerline_protocol::{
    Key, KeyRange, Mutation, MutationKind, MutationsBuilder, Value, Version, atomic,
};

/// A copy may be chasing its range's writes unless it is this many times as fast as they are.
const CHASE_FACTOR: usize = 8;

/// A copy under way.
pub struct Transfer {
    /// The range with which the copy began, which names it.
    pub whole: KeyRange,
    pub rest: KeyRange,
    /// The backlog has every mutation of `rest` after this version, up to the applied one.
    since: Version,
    backlog: Backlog,
    /// How many bytes have come by the stream, and how many in chunks.
    written_bytes: usize,
    copied_bytes: usize,
    pub is_reverse: bool,
}

#[derive(Default)]
struct Backlog {
    mutations: MutationsBuilder,
    versions: Vec<Version>,
}

impl Transfer {
    pub fn new(range: &KeyRange, since: Version) -> Self {
        Self {
            whole: range.clone(),
            rest: range.clone(),
            since,
            backlog: Backlog::default(),
            written_bytes: 0,
            copied_bytes: 0,
            is_reverse: false,
        }
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog.mutations.len() + size_of_val(&self.backlog.versions[..])
    }

    /// A copy could chase keys that are being written in order for ever. So while writes come
    /// quickly it works from both ends, and one of them soon meets the writer.
    pub fn next_fetch(&mut self, bytes_max: u32) -> Fetch {
        let is_chasing = self.written_bytes * CHASE_FACTOR > self.copied_bytes;
        self.is_reverse = is_chasing && !self.is_reverse;
        let (version, reverse) = (self.since, self.is_reverse);
        Fetch { version, range: self.rest.clone(), reverse, bytes_max }
    }

    pub fn on_mutation(&mut self, mutation: Mutation, version: Version) {
        if touches(mutation, &self.rest) {
            self.written_bytes += mutation.key.len() + mutation.operand.len();
            if version > self.since {
                self.backlog.mutations.push(mutation);
                self.backlog.versions.push(version);
            }
        }
    }

    /// Takes `chunk` off one end of the rest. Returns its rows as of the backlog's end.
    pub fn advance(&mut self, Chunk { version, range, rows }: Chunk) -> BTreeMap<Key, Value> {
        assert!(version >= self.since, "a chunk from before the backlog");
        assert!(self.rest.covers(&range), "a chunk beyond its copy");
        if range.begin == self.rest.begin {
            self.rest.begin = range.end.clone();
        } else {
            assert_eq!(range.end, self.rest.end, "a chunk from the middle");
            self.rest.end = range.begin.clone();
        }
        self.since = version;
        self.copied_bytes += rows.rows.iter().map(|row| row.0.len() + row.1.len()).sum::<usize>();
        let mut rows = BTreeMap::from_iter(rows.rows);
        let Backlog { mutations, versions } = std::mem::take(&mut self.backlog);
        for (mutation, at) in mutations.finish().iter().zip(versions) {
            if at > version {
                fold(&mut rows, &range, mutation);
                if touches(mutation, &self.rest) {
                    self.backlog.mutations.push(mutation);
                    self.backlog.versions.push(at);
                }
            }
        }
        rows
    }
}

fn touches(Mutation { kind, key, operand }: Mutation, range: &KeyRange) -> bool {
    match kind {
        MutationKind::ClearRange => *key < *range.end && *range.begin < *operand,
        _ => range.contains(key),
    }
}

fn fold(
    rows: &mut BTreeMap<Key, Value>,
    chunk: &KeyRange,
    Mutation { kind, key, operand }: Mutation,
) {
    if kind == MutationKind::ClearRange {
        let cleared = Key::copy_from_slice(key)..Key::copy_from_slice(operand.max(key));
        rows.extract_if(cleared, |_, _| true).for_each(drop);
    } else if chunk.contains(key) {
        match rows.get_mut(key) {
            Some(old) if atomic::keeps(kind, old, operand) => return,
            Some(old) if kind == MutationKind::AppendIfFits => {
                // Neither conversion copies, once the value has a buffer of its own.
                let mut value = Vec::from(std::mem::take(old));
                value.extend_from_slice(operand);
                *old = value.into();
                return;
            }
            _ => {}
        }
        match atomic::apply(kind, rows.get(key).map(|value| &value[..]), operand) {
            Some(value) => rows.insert(Key::copy_from_slice(key), value.into()),
            None => rows.remove(key),
        };
    }
}

//! What a transaction does, by the documents alone.

use std::collections::BTreeMap;

use ledgerline_client::{MutationKind, Versionstamp};

pub type Key = u16;
pub type Value = Option<Vec<u8>>;
pub type Stamp = (u64, u16);

pub fn stamp(stamp: Versionstamp) -> Stamp {
    (stamp.version.0, stamp.index)
}

#[derive(Clone, Debug)]
pub enum Write {
    Set(Key, Vec<u8>),
    Clear(Key),
    ClearRange(Key, Key),
    Add(Key, i64),
}

#[derive(Clone, Debug)]
pub enum Step {
    Get {
        key: Key,
        snapshot: bool,
    },
    /// Scans the index with a prefetch, and gets those keys.
    Prefetch(Key, Key),
    Scan(Key, Key),
    Write {
        write: Write,
        conflicts: bool,
    },
    Bounded {
        key: Key,
        amount: i64,
        least: i64,
        most: i64,
    },
    /// So many values of 100 kB, elsewhere.
    Ballast(usize),
    Pause(u64),
}

#[derive(Debug, PartialEq)]
pub enum Outcome {
    Committed(Stamp),
    ReadOnly,
    BoundPassed,
    Failed(u32),
    Retried,
    Unknown,
}

#[derive(Debug)]
pub struct Attempt {
    pub id: (u64, u32),
    pub steps: std::sync::Arc<[Step]>,
    /// In microseconds. A retry loop's attempts all begin with the first.
    pub began: u64,
    pub ended: u64,
    pub read_version: Option<u64>,
    /// What each key that the steps read has given, as far as they got.
    pub seen: Vec<Value>,
    pub outcome: Outcome,
}

pub fn number(value: &Value) -> i64 {
    let mut bytes = value.clone().unwrap_or_default();
    bytes.resize(8, 0);
    i64::from_le_bytes(bytes.try_into().expect("eight bytes"))
}

pub fn sum(value: &Value, amount: i64) -> Value {
    Some(number(value).wrapping_add(amount).to_le_bytes().into())
}

/// The result of some steps on one state.
#[derive(Default)]
pub struct Played {
    pub seen: Vec<Value>,
    /// The keys whose stored values were read, other than by a snapshot read or a bound.
    pub read: Vec<Key>,
    /// With whether any write of the key had a conflict range.
    pub written: BTreeMap<Key, (Value, bool)>,
    pub bounds_tried: u64,
    pub passes_a_bound: bool,
}

pub fn play(steps: &[Step], stored: impl Fn(Key) -> Value) -> Played {
    let mut it = Played::default();
    let value =
        |it: &Played, key| it.written.get(&key).map_or_else(|| stored(key), |w| w.0.clone());
    let read = |it: &mut Played, key, conflicts: bool| {
        it.seen.push(value(it, key));
        it.read.extend((conflicts && !it.written.contains_key(&key)).then_some(key));
    };
    let put = |it: &mut Played, key, value, conflicts| {
        let entry = it.written.entry(key).or_default();
        *entry = (value, entry.1 || conflicts);
    };
    for step in steps {
        match *step {
            Step::Get { key, snapshot } => read(&mut it, key, !snapshot),
            Step::Prefetch(begin, end) | Step::Scan(begin, end) => {
                (begin..end).for_each(|key| read(&mut it, key, true))
            }
            Step::Write { ref write, conflicts } => match *write {
                Write::Set(key, ref bytes) => put(&mut it, key, Some(bytes.clone()), conflicts),
                Write::Clear(key) => put(&mut it, key, None, conflicts),
                Write::ClearRange(begin, end) => {
                    (begin..end).for_each(|key| put(&mut it, key, None, conflicts))
                }
                Write::Add(key, amount) => {
                    let result = sum(&value(&it, key), amount);
                    put(&mut it, key, result, conflicts)
                }
            },
            Step::Bounded { key, amount, least, most } => {
                let before = value(&it, key);
                let result = i128::from(number(&before)) + i128::from(amount);
                it.bounds_tried += 1;
                it.passes_a_bound |= result < least.into() || result > most.into();
                put(&mut it, key, sum(&before, amount), true)
            }
            Step::Ballast(_) | Step::Pause(_) => {}
        }
    }
    it
}

/// One mutation of a change feed, with the ends of a range as keys.
pub struct Change {
    pub version: u64,
    pub kind: MutationKind,
    pub key: Key,
    pub end: Key,
    pub operand: Vec<u8>,
}

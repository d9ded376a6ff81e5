//! What clients sent and got back: a file with one JSON [`Event`] a line.

use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// Microseconds since the recording began, on the recorder's monotonic clock.
pub type Micros = u64;
/// Stands for a key in the recording's own key space. Numbers and keys sort alike.
pub type Key = u32;
pub type Version = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Attempt(Attempt),
    Watch(Watch),
    Demand(Demand),
    Steady(Steady),
    /// Every attempt that writes also writes a receipt, under a versionstamped key of its own.
    /// This one was in the store when all else was over.
    Receipt(AttemptId, Stamp),
    /// Every receipt has been read.
    Audited,
    Changes(Changes),
    Restored(Restored),
    SnapshotRead(SnapshotRead),
    Fault(Micros, String),
    /// Something that the harness saw for itself, such as a node's panic.
    Complaint(Promise, String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Durability,
    RealTimeOrder,
    Snapshots,
    NoPhantoms,
    Conflicts,
    RefusedIsAbsent,
    UnknownAtMostOnce,
    RetryExactlyOnce,
    OldReads,
    AtomicAdds,
    RangeClears,
    Versionstamps,
    Watches,
    FailuresSurvivable,
    Progress,
    Healing,
    ChangeFeeds,
    Backups,
    LongReads,
    Zones,
    Monitoring,
}

/// A commit's place in the order: its version, and its index within that version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub Version, pub u16);

/// The number of a transaction, and of its attempt. Only the retry loop makes more than one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttemptId(pub u64, pub u32);

impl fmt::Display for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "attempt [{},{}]", self.0, self.1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// The bytes that this seed and length stand for, every one of them.
    Blob(u32, u32),
    Counter(i64),
    Stamp(Stamp),
    /// Bytes that nobody wrote.
    Garbled,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Write {
    Set(Key, Value),
    SetToStamp(Key),
    Add(Key, i64),
    Clear(Key),
    ClearRange(Key, Key),
}

impl Write {
    pub fn keys(&self) -> Range<Key> {
        match *self {
            Write::Set(key, _)
            | Write::SetToStamp(key)
            | Write::Add(key, _)
            | Write::Clear(key) => key..key + 1,
            Write::ClearRange(begin, end) => begin..end,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    Get(Key),
    Scan { begin: Key, end: Key, limit: Option<usize>, reverse: bool },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub query: Query,
    /// A snapshot read causes no conflicts.
    pub snapshot: bool,
    pub asked: Micros,
    pub rows: Vec<(Key, Value)>,
}

impl Read {
    /// The keys of which the answer says something. A scan that met its limit covers less than it asked for.
    pub fn covered(&self) -> Range<Key> {
        match self.query {
            Query::Get(key) => key..key + 1,
            Query::Scan { begin, end, limit, reverse } => match self.rows.last() {
                Some(&(last, _))
                    if limit == Some(self.rows.len()) && (begin..end).contains(&last) =>
                {
                    if reverse { last..end } else { begin..last + 1 }
                }
                _ => begin..end,
            },
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadVersion {
    pub version: Version,
    pub received: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Stamp),
    ReadOnly,
    /// The client said, with this error code, that nothing was written.
    Refused(i32),
    /// The retry loop went on to another attempt.
    Retried,
    Unknown,
}

/// One try at a transaction: its reads, then its writes, then a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub id: AttemptId,
    /// Which of the connections that are busy throughout it used. None for a lone client's.
    pub connection: Option<usize>,
    /// When the application began the transaction, which for a retry is before the first attempt.
    pub began: Micros,
    /// A blind write asks for none.
    pub read_version: Option<ReadVersion>,
    pub reads: Vec<Read>,
    pub writes: Vec<Write>,
    /// No later than the call to commit, if it came to that.
    pub sent: Option<Micros>,
    pub ended: Micros,
    pub outcome: Outcome,
}

impl Attempt {
    /// Whether its values alone come to more than a megabyte.
    pub fn is_large(&self) -> bool {
        let bytes = |write: &Write| match write {
            Write::Set(_, Value::Blob(_, length)) => u64::from(*length),
            _ => 0,
        };
        self.writes.iter().map(bytes).sum::<u64>() > 1 << 20
    }
}

/// A watch on a key that is absent at first, and is written at most once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Watch {
    pub key: Key,
    pub end: WatchEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WatchEnd {
    Fired(Micros),
    Failed(i32),
    /// We gave up: long after the faults had stopped, or as soon as the write went unacknowledged.
    Waiting,
}

/// A time during which the cluster had to serve every key below `keys`, and perhaps a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Demand {
    pub promise: Promise,
    pub occasion: String,
    pub during: Range<Micros>,
    pub keys: Key,
    pub needs_commit: bool,
}

/// A time during which commits could pause for no longer than `gap_max`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Steady {
    pub occasion: String,
    pub during: Range<Micros>,
    pub gap_max: Micros,
}

/// What a change feed said of the versions above `after`, up to and including `through`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Changes {
    pub after: Version,
    pub through: Version,
    pub commits: Vec<Changed>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Changed {
    pub version: Version,
    pub writes: Vec<Write>,
    pub receipts: Vec<(AttemptId, Stamp)>,
}

/// All that the store held after a restore to this version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restored {
    pub version: Version,
    pub rows: Vec<(Key, Value)>,
    pub receipts: Vec<(AttemptId, Stamp)>,
}

/// A read of a snapshot that was asked for when `began` says, and was given this version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotRead {
    pub began: Micros,
    pub version: Version,
    pub read: Read,
}

pub fn load(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let parse = |(index, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("{}:{}", path.display(), index + 1))
    };
    BufReader::new(file).lines().enumerate().map(parse).collect()
}

//! One transaction on its way through a proxy.

use futures::channel::oneshot;
use ledgerline_host::{
    Host,
    pacing::accounts::{OVERHEAD_BYTES, UNBOUNDED_BYTES},
};
use ledgerline_protocol::{
    CommitId, ConflictRange, ConflictRanges, ConflictRangesBuilder, KEYSPACE_END, Key,
    METADATA_VERSION_KEY, Mutation, MutationKind, Mutations, SYSTEM_BEGIN, Trust, Version,
    Versionstamp,
    bounded::{self, BoundedAdd, KeyDigest},
    limits::{self, TRANSACTION_BYTES_MAX, TRANSACTION_ITEMS_MAX, VALUE_BYTES_MAX},
    messages::proxy::{Commit, CommitOutcome, Priority},
    messages::resolver::Values,
    metrics::Usage,
    share::Check,
    tag::Tag,
};
use ledgerline_rpc::{Prepared, Responder};
use ledgerline_runtime::{ClientId, Instant};
use ring::digest::{SHA256, digest};

use super::{
    probes::{unlisted_writes, within},
    turn_values::values_left,
};

/// Storage takes about eight times as long to look a key up in the engine as to write it.
const LOOKUP_BYTES: usize = 8 * OVERHEAD_BYTES;
/// What a bounded add takes at the sequencer. That keeps an order to a few milliseconds there.
const BOUNDED_ADD_BYTES: usize = 128;

/// A client's commit after every pass over its mutations, so that the thread which orders commits need
/// not touch those.
pub struct Inspected {
    pub commit: Commit,
    /// Or why the commit is invalid.
    pub summary: Result<Summary, String>,
}

#[derive(Default)]
pub struct Summary {
    mutations: usize,
    /// What they cost beyond their bytes.
    cost: usize,
    unbounded_operations: usize,
    clears: usize,
    unlisted: ConflictRanges,
    values: Values,
    /// What precedes the versionstamp in each key that has one.
    stamped_prefixes: Vec<Key>,
    added: ConflictRanges,
    bounded_adds: Vec<BoundedAdd<KeyDigest>>,
}

impl Prepared for Inspected {
    type Request = Commit;

    fn prepare(commit: Commit, trust: Trust) -> Self {
        Self { summary: validate(&commit, trust).map(|()| Summary::of(&commit)), commit }
    }
}

impl Summary {
    fn of(commit: &Commit) -> Self {
        use MutationKind::*;
        let Commit { mutations, writes, bounded_adds, .. } = commit;
        let unlisted = unlisted_writes(mutations, writes, bounded_adds);
        let (added, bounded_adds) =
            (commit.added().collect(), bounded_adds.iter().map(digested).collect());
        let values = values_left(commit);
        let mut summary = Self { unlisted, values, added, bounded_adds, ..Self::default() };
        for Mutation { kind, key, .. } in mutations.iter() {
            summary.mutations += 1;
            summary.cost += OVERHEAD_BYTES + cost_beyond_a_write(kind);
            summary.unbounded_operations +=
                usize::from(cost_beyond_a_write(kind) == UNBOUNDED_BYTES);
            summary.clears += usize::from(matches!(kind, Clear | ClearRange));
            if kind == SetVersionstampedKey {
                let (_, offset) = Mutation::stamp_template(key).expect("it has been validated");
                summary.stamped_prefixes.push(mutations.packed().slice_ref(&key[..offset]));
            }
        }
        summary.stamped_prefixes.sort_unstable();
        summary.stamped_prefixes.dedup();
        summary
    }
}

fn digested(&BoundedAdd { ref key, amount, margin }: &BoundedAdd) -> BoundedAdd<KeyDigest> {
    let key = *digest(&SHA256, key).as_ref().first_chunk().expect("it has 32 bytes");
    BoundedAdd { key, amount, margin }
}

pub(super) struct Transaction {
    /// The attempt and its read version. A fence has neither.
    pub attempt: Option<(CommitId, Version)>,
    pub priority: Priority,
    pub holds_turn: bool,
    /// Its latency steers admission.
    pub is_timed: bool,
    tag: Option<Tag>,
    reads: ConflictRanges,
    writes: ConflictRanges,
    mutations: Mutations,
    summary: Summary,
    /// How many bytes of the mutations have gone ahead in chunks.
    sent_bytes: usize,
    asker: Asker,
    /// If the transaction was held back: dropped when it is answered, which wakes the admission
    /// queue.
    watcher: Option<oneshot::Sender<()>>,
}

enum Asker {
    /// A client, and when its request arrived.
    Client(Responder<Commit>, Instant),
    Proxy(oneshot::Sender<CommitOutcome>),
}

/// An atomic operation reads the key's value, whose size only storage knows, and a range clear has
/// storage look for the keys. Arithmetic cuts a value to its operand's length.
fn cost_beyond_a_write(kind: MutationKind) -> usize {
    use MutationKind::*;
    match kind {
        Set | Clear | SetVersionstampedKey | SetVersionstampedValue => 0,
        AppendIfFits | ByteMax | ByteMin | CompareAndClear => UNBOUNDED_BYTES,
        _ => LOOKUP_BYTES,
    }
}

impl Transaction {
    pub fn of_client(
        commit: Commit,
        mut summary: Summary,
        responder: Responder<Commit>,
        now: Instant,
    ) -> Self {
        let Commit {
            id, priority, holds_turn, tag, read_version, reads, writes, mutations, ..
        } = commit;
        if let Some(rights) = responder.rights() {
            summary.unlisted = within(summary.unlisted, &rights.writable);
        }
        let asker = Asker::Client(responder, now);
        Self {
            attempt: Some((id, read_version)),
            priority,
            holds_turn,
            is_timed: false,
            tag,
            reads,
            writes,
            mutations,
            summary,
            sent_bytes: 0,
            asker,
            watcher: None,
        }
    }

    /// A transaction after whose commit none of `ids` can commit.
    pub fn fence(ids: &[CommitId]) -> (Self, oneshot::Receiver<CommitOutcome>) {
        let keys: Vec<_> = ids.iter().map(|id| id.fence_key()).collect();
        let (sender, outcome) = oneshot::channel();
        let fence = Self {
            attempt: None,
            priority: Priority::System,
            holds_turn: false,
            is_timed: false,
            tag: None,
            reads: ConflictRanges::default(),
            writes: keys.iter().map(|key| ConflictRange::Key(key)).collect(),
            mutations: Mutations::default(),
            summary: Summary::default(),
            sent_bytes: 0,
            asker: Asker::Proxy(sender),
            watcher: None,
        };
        (fence, outcome)
    }

    pub fn bytes(&self) -> usize {
        let ranges = [&self.reads, &self.writes, &self.summary.added].map(|it| it.packed().len());
        let bounded = self.summary.bounded_adds.len() * BOUNDED_ADD_BYTES;
        OVERHEAD_BYTES + ranges.iter().sum::<usize>() + bounded + self.mutation_bytes()
            - self.sent_bytes
    }

    /// What it may cost the cluster, in bytes. Storage takes as long over a key as over hundreds of those.
    pub fn cost(&self) -> usize {
        self.bytes() + self.summary.cost
    }

    pub fn unbounded_operations(&self) -> usize {
        self.summary.unbounded_operations
    }

    pub fn mutation_bytes(&self) -> usize {
        self.mutations.packed().len()
    }

    /// The next chunk, of about `bytes` or so that `total` have gone, and whether it is the last.
    /// Mutations from the first versionstamp on must wait for their batch.
    pub fn send_ahead(&mut self, bytes: usize, total: usize) -> (Mutations, bool) {
        use MutationKind::{SetVersionstampedKey, SetVersionstampedValue};
        let is_stamped =
            |m: Mutation| matches!(m.kind, SetVersionstampedKey | SetVersionstampedValue);
        let unsent = self.mutations.slice(self.sent_bytes..);
        let due = bytes.max(total.saturating_sub(self.sent_bytes)).max(1);
        let stop = unsent.placed().find(|(next, place)| is_stamped(*next) || place.start >= due);
        let (end, is_last) = match stop {
            Some((next, place)) => (place.start, is_stamped(next)),
            None => (unsent.packed().len(), true),
        };
        self.sent_bytes += end;
        (unsent.slice(..end), is_last)
    }

    /// Leaves the `chunk` that [`Self::send_ahead`] gave last to the transaction's own payload.
    pub fn take_back(&mut self, chunk: &Mutations) {
        self.sent_bytes -= chunk.packed().len();
    }

    /// Gives up the chunks that were sent, so that the payload will carry all the mutations.
    pub fn forget_chunks(&mut self) {
        self.sent_bytes = 0;
    }

    pub fn needs_primary(&self) -> bool {
        super::site::needs_primary(&self.mutations, [&self.reads, &self.writes])
    }

    pub fn only_clears(&self) -> bool {
        self.summary.clears == self.summary.mutations
    }

    /// When the client's request arrived. `None` for a transaction that the proxy made itself, or
    /// held back on purpose.
    pub fn arrival(&self) -> Option<Instant> {
        match self.asker {
            Asker::Client(_, arrival) if self.watcher.is_none() => Some(arrival),
            _ => None,
        }
    }

    /// Marks the transaction as held back on purpose. The future ends once it has been answered.
    pub fn hold_back(&mut self) -> impl Future<Output = ()> + use<> {
        let (watcher, told) = oneshot::channel();
        self.watcher = Some(watcher);
        async { _ = told.await }
    }

    /// It counts as arriving `now`, since any wait until then was on purpose.
    pub fn on_admitted(&mut self, now: Instant) {
        if let Asker::Client(responder, arrival) = &mut self.asker {
            let waited = now - std::mem::replace(arrival, now);
            responder.meter().inspect(|meter| meter.on_wait(waited));
        }
    }

    pub fn answer(self, host: &Host, outcome: CommitOutcome) {
        if let (Some(tag), Asker::Client(responder, _)) = (self.tag, &self.asker) {
            let written_bytes = (self.bytes() + self.sent_bytes - OVERHEAD_BYTES) as u64;
            let usage = Usage { written_bytes, ..Usage::of_attempt(&outcome) };
            responder.meter().inspect(|meter| meter.on_tagged(tag, usage));
        }
        match self.asker {
            Asker::Client(responder, arrival) => {
                host.metrics.commits.count(&outcome);
                host.metrics.stages.commit.record(host.runtime.now() - arrival);
                responder.send(&outcome);
            }
            Asker::Proxy(sender) => _ = sender.send(outcome),
        }
    }

    /// The transaction's part of a payload.
    pub fn writes(&self) -> (Option<CommitId>, Mutations) {
        (self.attempt.map(|(id, _)| id), self.mutations.slice(self.sent_bytes..))
    }

    /// All that the resolvers must check, for the transaction at `place` in its payload.
    pub fn check(&self, place: u16) -> Check {
        let mut reads = ConflictRangesBuilder::with_capacity(self.reads.packed().len() + 32);
        reads.extend(&self.reads);
        if let Some((id, _)) = self.attempt {
            reads.push(ConflictRange::Key(&id.fence_key()));
        }
        let ClientId(sender) = match &self.asker {
            Asker::Client(responder, _) => responder.caller().client,
            Asker::Proxy(_) => ClientId::NODES,
        };
        Check {
            place,
            read_version: self.attempt.map(|(_, read_version)| read_version),
            holds_turn: self.holds_turn,
            sender,
            values: self.summary.values.clone(),
            reads: reads.finish(),
            writes: self.writes.clone(),
            unlisted: self.summary.unlisted.clone(),
            added: self.summary.added.clone(),
            reads_meet_unlisted: self.summary.bounded_adds.len() == bounded::KEYS_MAX,
            bounded_adds: self.summary.bounded_adds.clone(),
            stamped_prefixes: self.summary.stamped_prefixes.clone(),
        }
    }
}

/// Checks a commit against the limits and the caller's rights. Our own client does so first, with
/// better errors. Nothing behind a proxy checks again.
pub fn validate(commit: &Commit, trust: Trust) -> Result<(), String> {
    let writable_end = if trust == Trust::Client { SYSTEM_BEGIN } else { KEYSPACE_END };
    let mut bytes = validate_ranges(&commit.reads, KEYSPACE_END)?;
    bytes += validate_ranges(&commit.writes, writable_end)?;
    let adds = &commit.bounded_adds;
    if adds.len() > bounded::KEYS_MAX || !adds.is_sorted_by(|a, b| a.key < b.key) {
        return Err(format!("bounded adds must be in order, and at most {}", bounded::KEYS_MAX));
    }
    for add in adds {
        validate_mutation(Mutation::new(MutationKind::Add, &add.key, b""), writable_end)?;
        bytes += add.key.len();
    }
    for (index, mutation) in commit.mutations.iter().enumerate() {
        if index == TRANSACTION_ITEMS_MAX {
            return Err(format!("a transaction may hold at most {index} mutations"));
        }
        validate_mutation(mutation, writable_end)?;
        bytes += mutation.key.len() + mutation.operand.len();
    }
    if bytes > TRANSACTION_BYTES_MAX {
        return Err(format!("a transaction may hold at most {TRANSACTION_BYTES_MAX} bytes"));
    }
    Ok(())
}

/// Checks conflict ranges, and returns the bytes of their bounds.
///
/// A write conflict range alone makes the readers of its keys abort, so it takes the same rights as
/// a write. Beyond [`KEYSPACE_END`] lie the fences, of which every commit reads one.
fn validate_ranges(ranges: &ConflictRanges, end: &[u8]) -> Result<usize, String> {
    let mut bytes = 0;
    for (index, range) in ranges.iter().enumerate() {
        if index == TRANSACTION_ITEMS_MAX {
            return Err(format!("a transaction may read or write at most {index} conflict ranges"));
        } else if range.reaches(end) && range != ConflictRange::Key(METADATA_VERSION_KEY) {
            return Err(
                "this connection may not have a conflict range over those system keys".into()
            );
        }
        bytes += match range {
            ConflictRange::Key(key) => key.len(),
            ConflictRange::Span { begin, end } => begin.len() + end.len(),
        };
    }
    match ranges.needs_ordering() {
        true => Err("so many conflict ranges must be in order, and must not overlap".into()),
        false => Ok(bytes),
    }
}

fn validate_mutation(mutation: Mutation<'_>, writable_end: &[u8]) -> Result<(), String> {
    let Mutation { kind, key, operand } = mutation;
    const BAD_OFFSET: &str = "a versionstamp's offset is out of bounds";
    let check = |key: &[u8], value: &[u8]| {
        if key.len() > limits::key_bytes_max(key) {
            Err(format!("a key of {} bytes is too long", key.len()))
        } else if value.len() > VALUE_BYTES_MAX {
            Err(format!("a value of {} bytes is too long", value.len()))
        } else if key >= writable_end {
            Err(format!("this connection may not write the key \"{}\"", key.escape_ascii()))
        } else {
            Ok(())
        }
    };
    match kind {
        MutationKind::SetVersionstampedKey => {
            let stamp = Versionstamp { version: Version(0), index: 0 };
            check(&Mutation::stamped(key, stamp).ok_or(BAD_OFFSET)?, operand)
        }
        MutationKind::SetVersionstampedValue if key == METADATA_VERSION_KEY => {
            // Every client may set it, and every client reads it, so it holds nothing of theirs.
            let is_bare_stamp = operand == [0; Versionstamp::BYTES + size_of::<u32>()];
            is_bare_stamp
                .then_some(())
                .ok_or_else(|| "the metadata version may be set only to a versionstamp".into())
        }
        MutationKind::SetVersionstampedValue => {
            check(key, Mutation::stamp_template(operand).ok_or(BAD_OFFSET)?.0)
        }
        MutationKind::ClearRange if key >= operand => Err("a cleared range is empty".into()),
        MutationKind::ClearRange if operand > writable_end => {
            Err("this connection may not clear system keys".into())
        }
        MutationKind::ClearRange if operand.len() > u16::MAX.into() => {
            Err("a cleared range's end is too long".into())
        }
        MutationKind::ClearRange => Ok(()),
        _ => check(key, operand),
    }
}

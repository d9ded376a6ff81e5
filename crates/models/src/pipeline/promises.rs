//! What must hold of the commits in their order, said without any of the resolver's code.

use ledgerline_protocol::{
    ConflictRange, ConflictRanges, KEYSPACE_END, KeyRange, Versionstamp, share::Check,
};

use super::{
    Pipeline,
    state::{Outcome, State},
};

/// A fence is a write, and its attempt a reader. So this also says that no attempt commits after its fence.
pub const SERIAL: &str = "a reader never commits after a write that it has not seen";
pub const ANSWERS: &str =
    "a transaction is in the logs once if its client is told so, and else never";
pub const WINDOW: &str = "a commit comes after its read version, by at most a window";
pub const PROOFS: &str = "no proof hides a write";

/// By first key.
pub struct Sorted(Vec<KeyRange>);

impl Sorted {
    pub fn new(ranges: impl Iterator<Item = KeyRange>) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_by(|a, b| a.begin.cmp(&b.begin));
        Self(ranges)
    }

    pub fn reads(check: &Check) -> Self {
        Self::new(check.reads.iter().map(ConflictRange::to_key_range))
    }

    pub fn meets(&self, other: &Self) -> bool {
        let (mut ours, mut theirs) = (&self.0[..], &other.0[..]);
        while let (Some(a), Some(b)) = (ours.first(), theirs.first()) {
            if a.end <= b.begin {
                ours = &ours[ours.iter().take_while(|it| it.end <= b.begin).count()..];
            } else if b.end <= a.begin {
                theirs = &theirs[theirs.iter().take_while(|it| it.end <= a.begin).count()..];
            } else {
                return true;
            }
        }
        false
    }
}

pub fn writes(check: &Check, stamp: Versionstamp) -> impl Iterator<Item = KeyRange> {
    let stamped = check.stamped_prefixes.iter();
    let stamped = stamped.map(move |it| KeyRange::single(&[&it[..], &stamp.to_bytes()].concat()));
    check.writes.iter().chain(check.added.iter()).map(ConflictRange::to_key_range).chain(stamped)
}

/// The stored keys that a commit changes in `range`.
pub fn changed_in(check: &Check, stamp: Versionstamp, range: &KeyRange) -> ConflictRanges {
    let all = writes(check, stamp).chain(check.unlisted.iter().map(ConflictRange::to_key_range));
    let own = Vec::from_iter(all.filter(|it| it.intersects(range) && it.end <= KEYSPACE_END));
    own.iter().filter_map(|it| ConflictRange::between(&it.begin, &it.end)).collect()
}

pub fn is_serial(model: &Pipeline, state: &State) -> bool {
    let mut before = Vec::<(Versionstamp, Sorted)>::new();
    state.committed.iter().all(|&(stamp, id)| {
        let check = state.transaction(model, id);
        let reads = Sorted::reads(&check);
        let mut unseen =
            before.iter().rev().take_while(|it| check.read_version < Some(it.0.version));
        let is_current = !unseen.any(|(_, writes)| writes.meets(&reads));
        before.push((stamp, Sorted::new(writes(&check, stamp))));
        is_current
    })
}

pub fn answers_are_true(_: &Pipeline, state: &State) -> bool {
    let told = state.outcomes.values().filter(|it| matches!(it, Outcome::Committed(_)));
    let is_told =
        |(stamp, id): &(_, _)| state.outcomes.get(id) == Some(&Outcome::Committed(*stamp));
    state.committed.is_sorted_by(|a, b| a.0 < b.0)
        && state.committed.iter().all(is_told)
        && told.count() == state.committed.len()
}

/// The search for a commit in doubt begins at its read version, and ends once that is too old.
pub fn read_versions_are_in_the_window(model: &Pipeline, state: &State) -> bool {
    state.committed.iter().all(|&(Versionstamp { version, .. }, id)| {
        let window = version.minus(model.window_versions)..version;
        state.transaction(model, id).read_version.is_none_or(|it| window.contains(&it))
    })
}

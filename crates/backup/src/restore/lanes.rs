//! Turning files into *lanes*: lists of transactions for disjoint key ranges. A lane's transactions
//! must commit in order, and different lanes may go side by side.
//!
//! The log is one sequence, but only the order of each key's own mutations matters. So a stretch of
//! it is sorted by key and cut into lanes, which also shows what later mutations have overwritten.

use std::collections::BinaryHeap;

use ledgerline_protocol::{
    KeyRange, Mutation, MutationKind, Mutations, MutationsBuilder, messages::changes::Committed,
};

use super::plan::{Base, Goal};

pub struct Lane {
    pub transactions: Vec<Mutations>,
}

impl Lane {
    pub fn new<'a>(mutations: impl Iterator<Item = Mutation<'a>>, goal: &Goal) -> Self {
        let (mut transactions, mut next) = (Vec::new(), MutationsBuilder::default());
        for mutation in mutations {
            next.push(mutation);
            if next.len() >= goal.sizes.transaction_bytes {
                transactions.push(std::mem::take(&mut next).finish());
            }
        }
        transactions.extend((!next.is_empty()).then(|| next.finish()));
        Self { transactions }
    }
}

/// A mutation's commit, by its number in the stretch, and its offset there. Places sort in the log's order.
type Place = (u32, u32);
type Placed<'a> = (Place, Mutation<'a>);

/// A stretch of the log, in key order. It takes eight bytes for a mutation, beside the files.
#[derive(Default)]
pub struct SortedLog {
    commits: Vec<Mutations>,
    /// The mutations of single keys.
    points: Vec<Place>,
    /// Disjoint range clears, which apply first.
    clears: Mutations,
}

impl SortedLog {
    /// What `files` have that must be replayed onto the range files in `bases`.
    /// Each file comes with the keys that it is for.
    pub fn new(files: &[(KeyRange, Vec<Committed>)], bases: &[Base]) -> Self {
        let (commits, mut points, mut clears) = wanted(files, bases);
        points.sort_unstable_by_key(|place| (at(&commits, place).key, *place));
        clears.sort_unstable_by_key(|(_, clear)| clear.key);
        keep_survivors(&commits, &mut points, &clears);
        Self { commits, points, clears: merged(&clears).into_iter().collect() }
    }

    /// Each lane is built when it is asked for. Workers must cut them alike, whatever their memory.
    pub fn lanes<'a>(&'a self, goal: &'a Goal) -> impl Iterator<Item = Lane> {
        let (mut points, mut clears) = (&self.points[..], self.clears.iter().peekable());
        let (mut begin, at) = (&goal.range.begin[..], |place: &Place| at(&self.commits, place));
        std::iter::from_fn(move || {
            (*begin < *goal.range.end).then(|| {
                // A lane's part is somewhat smaller than a transaction, to leave room for the range clears.
                let bytes = goal.sizes.transaction_bytes / 4 * 3;
                let (own, rest) = split_between_keys(&self.commits, points, bytes);
                let end = rest.first().map_or(&goal.range.end[..], |next| at(next).key);
                while clears.next_if(|clear| clear.operand <= begin).is_some() {}
                let own_clears = clears.clone().take_while(|clear| clear.key < end);
                let own_clears = own_clears.filter_map(|clear| cut(clear, begin, end));
                let lane = Lane::new(own_clears.chain(own.iter().map(at)), goal);
                (begin, points) = (end, rest);
                lane
            })
        })
    }
}

fn at<'a>(commits: &'a [Mutations], &(commit, offset): &Place) -> Mutation<'a> {
    commits[commit as usize].iter_from(offset as usize).next().expect("a place has a mutation")
}

/// The commits, their mutations of single keys, and their range clears. A range file has all up to its own
/// version already, and applying one of those again would repeat an atomic operation.
fn wanted<'a>(
    files: &'a [(KeyRange, Vec<Committed>)],
    bases: &'a [Base],
) -> (Vec<Mutations>, Vec<Place>, Vec<Placed<'a>>) {
    let commits = files.iter().flat_map(|(part, commits)| commits.iter().map(move |it| (part, it)));
    let mutations = (0..).zip(commits.clone()).flat_map(|(number, (part, it))| {
        it.mutations
            .placed()
            .map(move |(one, at)| ((number, at.start as u32), part, it.version, one))
    });
    let (mut points, mut clears) = (Vec::new(), Vec::new());
    for (place, part, version, mutation) in mutations {
        let lacks = |base: &Base| base.file.version < version && version <= base.through;
        let bases = &bases[bases.partition_point(|base| *base.range.end <= *mutation.key)..];
        if mutation.kind == MutationKind::ClearRange {
            let Some(clear) = cut(mutation, &part.begin, &part.end) else { continue };
            let bases = &bases[..bases.partition_point(|base| *base.range.begin < *clear.operand)];
            for run in bases.chunk_by(|a, b| lacks(a) == lacks(b)).filter(|run| lacks(&run[0])) {
                let (begin, end) = (&run[0].range.begin, &run[run.len() - 1].range.end);
                clears.extend(cut(clear, begin, end).map(|clear| (place, clear)));
            }
        } else if let Some(base) = bases.first().filter(|base| base.range.contains(mutation.key))
            && lacks(base)
            && part.contains(mutation.key)
        {
            points.push(place);
        }
    }
    (commits.map(|(_, it)| it.mutations.clone()).collect(), points, clears)
}

fn cut<'a>(clear: Mutation<'a>, begin: &'a [u8], end: &'a [u8]) -> Option<Mutation<'a>> {
    let (key, operand) = (clear.key.max(begin), clear.operand.min(end));
    (key < operand).then_some(Mutation { key, operand, ..clear })
}

/// Leaves out each mutation that a later set, clear or range clear makes pointless. What is left
/// has the same effect after all the range clears as it had among them.
fn keep_survivors(commits: &[Mutations], points: &mut Vec<Place>, clears: &[Placed]) {
    const POINTLESS: Place = (u32::MAX, u32::MAX);
    let mut clears = clears.iter().peekable();
    // The clears that begin at or before the current key, as places and ends, the last on top.
    let mut open = BinaryHeap::new();
    for history in points.chunk_by_mut(|a, b| at(commits, a).key == at(commits, b).key) {
        let key = at(commits, &history[0]).key;
        while let Some((place, clear)) = clears.next_if(|(_, clear)| clear.key <= key) {
            open.push((*place, clear.operand));
        }
        while open.peek().is_some_and(|(_, end)| *end <= key) {
            open.pop();
        }
        let overwrites =
            |it: &Place| matches!(at(commits, it).kind, MutationKind::Set | MutationKind::Clear);
        let overwritten = history.iter().copied().rfind(overwrites);
        let first = overwritten.max(open.peek().map(|(place, _)| *place));
        let pointless = history.partition_point(|place| Some(*place) < first);
        history[..pointless].fill(POINTLESS);
    }
    points.retain(|place| *place != POINTLESS);
}

/// Disjoint clears of the same keys, in order.
fn merged<'a>(clears: &[Placed<'a>]) -> Vec<Mutation<'a>> {
    let mut merged = Vec::<Mutation>::new();
    for &(_, clear) in clears {
        match merged.last_mut() {
            Some(last) if clear.key <= last.operand => {
                last.operand = last.operand.max(clear.operand)
            }
            _ => merged.push(clear),
        }
    }
    merged
}

/// The mutations of the first keys, with about so many bytes, and the rest.
fn split_between_keys<'a>(
    commits: &[Mutations],
    points: &'a [Place],
    bytes: usize,
) -> (&'a [Place], &'a [Place]) {
    let mut taken = 0;
    let is_enough = |pair: &[Place]| {
        let Mutation { key, operand, .. } = at(commits, &pair[0]);
        taken += key.len() + operand.len();
        taken >= bytes && key != at(commits, &pair[1]).key
    };
    points.split_at(points.windows(2).position(is_enough).map_or(points.len(), |last| last + 1))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ledgerline_protocol::{MutationKind::*, Version, atomic};
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;
    use crate::{
        manifest::{BackupId, Object},
        restore::Sizes,
    };

    type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

    fn apply(rows: &mut Rows, mutations: &Mutations) {
        for Mutation { kind, key, operand } in mutations.iter() {
            if kind == ClearRange {
                rows.retain(|row, _| !(key..operand).contains(&&row[..]));
            } else if let Some(value) = atomic::apply(kind, rows.remove(key).as_deref(), operand) {
                rows.insert(key.to_vec(), value);
            }
        }
    }

    proptest! {
        #[test]
        fn range_files_and_lanes_give_the_snapshot(
            log in vec(vec((select(&[Set, Clear, ClearRange, Add, AppendIfFits]), 0..8u8, 0..9u8), 0..4), 30),
            mut versions in vec(0..=30u64, 4),
            (begin, end) in (0..4u8, 4..9u8),
            cut in 1..8u8,
            transaction_bytes in 1..60usize,
        ) {
            let commits = Vec::from_iter(log.iter().zip(1..).map(|(batch, version)| {
                let one = std::slice::from_ref;
                let mutations = batch.iter().map(|it| Mutation::new(it.0, one(&it.1), one(&it.2)));
                Committed { version: Version(version), mutations: mutations.collect() }
            }));
            let snapshot = |version: u64, range: &KeyRange| {
                let mut rows = Rows::new();
                commits[..version as usize].iter().for_each(|it| apply(&mut rows, &it.mutations));
                rows.retain(|key, _| range.contains(key));
                rows
            };
            versions[3] = *versions.iter().max().unwrap();
            let (range, version) = (KeyRange::new(vec![begin], vec![end]), Version(versions[3]));
            let sizes = Sizes { transaction_bytes, ..Sizes::default() };
            let goal = Goal { backup: BackupId(0), range, into_prefix: None, version, snapshot: 0, sizes };
            let bases = Vec::from_iter((0..3).zip(&versions).filter_map(|(third, &version)| {
                let range = KeyRange::new(vec![3 * third], vec![3 * third + 3]);
                let (name, version) = (String::new(), Version(version));
                let file = Object { name, version, bytes: 0, checksum: 0, content_bytes: 0 };
                Some(Base { range: range.intersection(&goal.range)?, file, through: goal.version })
            }));

            let mut rows: Rows =
                bases.iter().flat_map(|base| snapshot(base.file.version.0, &base.range)).collect();
            for stage in commits.chunks(17) {
                let parts = [(0, cut), (cut, 9)].map(|(begin, end)| (KeyRange::new(vec![begin], vec![end]), stage.to_vec()));
                let log = SortedLog::new(&parts, &bases);
                for lane in Vec::from_iter(log.lanes(&goal)).iter().rev() {
                    lane.transactions.iter().for_each(|mutations| apply(&mut rows, mutations));
                }
            }
            prop_assert_eq!(rows, snapshot(version.0, &goal.range));
        }
    }
}

//! One step of the collector: it moves the next live values out of the [sweep](super::sweep)'s victims.
//!
//! A step is planned under the [`Ledger`]'s lock. It then searches the index and copies the values without
//! that lock, while writes go on. It takes the lock again to point the index at the copies, except those of
//! keys that were [`Overwritten`] meanwhile. Victims change only when a step is planned, and no write puts a
//! value in one, so the search misses nothing.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};
use std::path::Path;

use super::appends::{Appends, Head};
use super::claim::Claim;
use super::index::{Changes, Edit, Entry};
use super::resident::Purpose;
use super::room::Room;
use super::store::Disk;
use super::sweep::Sweep;
use super::turn::Turn;
use super::usage::FileUsage;
use super::writer::{Ledger, Overwritten, Writer};
use crate::values::{FileNumber, Pointer, Reads};
use crate::{Direction, Limit, Result, Rows};

/// A step that finds little to move still ends after this many rows.
const STEP_ROWS_MAX: usize = 128_000;
/// A node that is short of memory gives larger buffers back to the kernel, and must fault them in again.
const COPIED_AT_ONCE: Limit = Limit { rows: usize::MAX, bytes: 448 << 10 };
/// Empty files usually wait for the owner's next flush, but not with this share of all value bytes,
/// or with more than the disk has to spare.
const EMPTIED_SHARE_MAX: f64 = 0.04;

pub(super) struct Mover {
    /// Values that have outlived a file are likely to live on, so they are kept apart from new ones.
    head: Option<Head>,
    /// That of the last step, if it has left victims.
    last_room: Option<Room>,
    pub turn: Turn,
    claim: Claim,
}

struct Plan {
    room: Room,
    victims: BTreeSet<FileNumber>,
    /// The victims' live bytes.
    bytes_to_move: u64,
    ahead: Option<Range<Vec<u8>>>,
    appends: Appends,
}

/// The values that a step is to move.
#[derive(Default)]
struct Search {
    keys: Rows,
    pointers: Vec<Pointer>,
    /// Of those keys and values.
    bytes: usize,
    /// The key to go on from in this lap, and the size of all the rows before it.
    next: Option<Vec<u8>>,
    passed_bytes: u64,
}

impl Mover {
    pub fn new(folder: &Path) -> Self {
        Self {
            head: None,
            last_room: None,
            turn: Turn::on_disk_of(folder),
            claim: Claim::default(),
        }
    }

    /// Takes one step of the sweep, unless there is too little garbage, or it is another store's turn.
    /// Returns the size of the live data that it has passed over.
    pub fn step(&mut self, disk: &Disk, writer: &Writer) -> Result<Option<u64>> {
        let Some((plan, search)) = self.begin(disk, writer)? else {
            self.claim.release();
            return Ok(None);
        };
        self.finish(disk, writer, plan, &search).map(|()| Some(search.passed_bytes))
    }

    fn begin(&mut self, disk: &Disk, writer: &Writer) -> Result<Option<(Plan, Search)>> {
        if !disk.room()?.with_claim(self.claim.bytes()).is_scarce() {
            self.turn.end();
        } else if !self.turn.take() {
            return Ok(None);
        }
        // Measured again, since another store may have taken a step before the turn came.
        let room = disk.room()?.with_claim(self.claim.bytes());
        let room = self.last_room.take().map_or(room, |last| room.limited_as(last));
        if let Some(plan) = writer.with_ledger(|ledger| self.plan(disk, ledger, room))? {
            let search = disk.read(|| plan.search(disk))?;
            if self.claim_room(disk, &plan, &search)? {
                return Ok(Some((plan, search)));
            }
            self.head = plan.appends.head;
            writer.with_ledger(|ledger| Ok(ledger.overwritten.take()))?;
        }
        self.turn.end();
        Ok(None)
    }

    /// `None` if there are no victims, old or new.
    fn plan(&mut self, disk: &Disk, ledger: &mut Ledger, room: Room) -> Result<Option<Plan>> {
        let (live, garbage_min) = (ledger.space(disk)?.live, disk.budget.value_file_bytes_min());
        let (Ledger { usage, sweep, head, busy_file, .. }, mut changes) =
            (&mut *ledger, Changes::default());
        Sweep::release_victims(usage, room, &mut changes);
        let files = usage.files.iter_mut().filter(|(number, _)| Some(**number) != *busy_file);
        sweep.choose_victims(files, live, garbage_min, room, &mut changes);
        for head in [head, &mut self.head] {
            head.take_if(|head| usage.is_victim(head.appender.number));
        }
        // The index must hear of released victims before the sweep passes them by.
        if !changes.batch.is_empty() {
            ledger.apply(disk, changes)?;
        }
        let victims = ledger.usage.files.iter().filter(|(_, file)| file.is_victim());
        let bytes_to_move = victims.clone().map(|(_, file)| file.live_bytes()).sum();
        let victims = BTreeSet::from_iter(victims.map(|(number, _)| *number));
        if victims.is_empty() {
            return Ok(None);
        }
        ledger.overwritten = Some(Overwritten::default());
        let ahead = ledger.sweep.ahead(&ledger.usage);
        let appends = ledger.begin_appends(disk, self.head.take());
        Ok(Some(Plan { room, victims, bytes_to_move, ahead, appends }))
    }

    /// Says whether the step may go ahead. Above the reserve, any store can still finish a file.
    fn claim_room(&mut self, disk: &Disk, plan: &Plan, search: &Search) -> Result<bool> {
        if self.turn.is_seen_by_all || !plan.room.is_full() {
            self.claim.release();
            return Ok(true);
        }
        let measure = |_| Ok(disk.room()?.limited_as(plan.room));
        self.claim.cover(disk.folder(), plan.bytes_to_move, search.bytes as u64, measure)
    }

    fn finish(&mut self, disk: &Disk, writer: &Writer, plan: Plan, search: &Search) -> Result<()> {
        let Plan { room, mut appends, .. } = plan;
        let keys = Vec::from_iter(search.keys.iter().map(|(key, _)| key));
        let copies = copy_values(disk, &keys, &search.pointers, &mut appends)?;
        let (has_victims, has_emptied) = writer.with_ledger(|ledger| {
            let overwritten = ledger.overwritten.take().expect("the step was planned");
            let edits = Vec::<Edit>::from_iter(unchanged(&keys, &overwritten).map(|slot| {
                disk.values.cache().relocate(search.pointers[slot], copies[slot]);
                (keys[slot], Some(Entry::Pointer(copies[slot])))
            }));
            let (emptied_before, mut changes) = (ledger.emptied_bytes(), Changes::default());
            ledger.sweep.advance(search.next.clone(), &mut changes);
            ledger.commit(disk, &[], &edits, &appends, changes)?;
            let has_victims = ledger.usage.files.values().any(FileUsage::is_victim);
            Ok((has_victims, ledger.emptied_bytes() > emptied_before))
        })?;
        // A file with a narrow range of keys is emptied in a few steps, rather than in a lap.
        self.head = appends.head.filter(|_| search.next.is_some());
        self.last_room = has_victims.then_some(room);
        if !has_victims {
            self.claim.release();
        }

        writer.remove_flushed_files(disk)?;
        let (emptied_bytes, file_bytes) =
            writer.with_ledger(|it| Ok((it.emptied_bytes(), it.usage.file_bytes())))?;
        let waiting_max = (file_bytes as f64 * EMPTIED_SHARE_MAX) as u64;
        if emptied_bytes > waiting_max.min(room.above_reserve()) {
            writer.make_durable(disk)?;
        }
        if has_emptied {
            self.turn.on_file_freed();
        }
        Ok(())
    }
}

impl Plan {
    fn search(&self, disk: &Disk) -> Result<Search> {
        let mut search = Search::default();
        let Some(Range { start, end }) = &self.ahead else { return Ok(search) };
        let bytes_max = disk.budget.collector_step_bytes().min(self.room.for_one_step());
        let (all, mut passed_rows) = (Limit { rows: usize::MAX, bytes: usize::MAX }, 0);
        disk.resident.scan(
            &disk.db,
            start..end,
            Direction::Forward,
            Purpose::Sweep,
            |key, entry| {
                if search.bytes > bytes_max || passed_rows == STEP_ROWS_MAX {
                    search.next = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                passed_rows += 1;
                search.passed_bytes += key.len() as u64;
                match entry {
                    Entry::Inline(value) => search.passed_bytes += value.len() as u64,
                    Entry::Pointer(pointer) => {
                        search.passed_bytes += pointer.record_bytes();
                        if self.victims.contains(&pointer.file) {
                            _ = search.keys.push(key, &[], all);
                            search.pointers.push(pointer);
                            search.bytes += key.len() + pointer.bytes;
                        }
                    }
                }
                ControlFlow::Continue(())
            },
        )?;
        Ok(search)
    }
}

/// Makes durable copies in the order of the keys, so that neighbours end up side by side.
fn copy_values(
    disk: &Disk,
    keys: &[&[u8]],
    pointers: &[Pointer],
    appends: &mut Appends,
) -> Result<Vec<Pointer>> {
    let (mut values, mut copies) = (Rows::default(), Vec::with_capacity(keys.len()));
    while copies.len() < keys.len() {
        let (keys, pointers) = (&keys[copies.len()..], &pointers[copies.len()..]);
        disk.read(|| {
            let mut reads = Reads::default();
            values.clear();
            _ = keys.iter().zip(pointers).try_for_each(|(key, &pointer)| {
                let file = disk.values.get(pointer.file).expect("a victim is open");
                reads.add(values.len(), key, pointer, file);
                values.push_blank(&[], pointer.bytes, COPIED_AT_ONCE)
            });
            reads.run(|slot, value| values.value_mut(slot).copy_from_slice(value))
        })?;
        for (key, (_, value)) in keys.iter().zip(values.iter()) {
            copies.push(appends.append(disk, key, value)?);
        }
    }
    appends.sync().map(|()| copies)
}

/// The places of those of the sorted `keys` that have not been overwritten.
fn unchanged(keys: &[&[u8]], overwritten: &Overwritten) -> impl Iterator<Item = usize> + use<> {
    let mut is_changed = vec![false; keys.len()];
    for slot in overwritten.keys.iter().flat_map(|(key, _)| keys.binary_search(&key)) {
        is_changed[slot] = true;
    }
    for (begin, end) in overwritten.ranges.iter() {
        let [begin, end] = [begin, end].map(|bound| keys.partition_point(|key| *key < bound));
        is_changed[begin..end].fill(true);
    }
    (0..keys.len()).filter(move |slot| !is_changed[*slot])
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;
    use crate::rocks::store::Condition;
    use crate::rocks::writer::Space;
    use crate::rocks::{budget::Budget, deleter::Deleter, index};
    use crate::{KEY_END, SimpleBatch};

    fn open(path: &Path) -> (Disk, Writer, Mover) {
        let budget = Budget { memory_bytes: 4 << 20, disk_reserve_bytes: 0 };
        let mut options = index::options(budget);
        options.create_if_missing(true);
        let db = rust_rocksdb::DB::open(&options, path).unwrap();
        let disk =
            Disk::new(db, Deleter::start().unwrap(), path, budget, Condition::Sound).unwrap();
        disk.divide_cache(0);
        let writer = Writer::new(Ledger::recover(&disk));
        (disk, writer, Mover::new(path))
    }

    fn left_to_move(ledger: &mut Ledger) -> Result<u64> {
        Ok(ledger.usage.files.values().filter(|it| it.is_victim()).map(FileUsage::live_bytes).sum())
    }

    #[test]
    fn a_step_does_not_bring_back_what_was_overwritten_while_it_copied() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, writer, mut mover) = open(folder.path());
        let key = |row: u32| Vec::from(row.to_be_bytes());
        let write = |clears, rows| writer.write(&disk, &SimpleBatch { clears, rows }, &[]).unwrap();
        write(vec![], (0..3000).map(|row| (key(row), Some(vec![7; 1000]))).collect());
        write(vec![], (0..3000).filter(|row| row % 30 > 3).map(|row| (key(row), None)).collect());

        let (plan, search) = mover.begin(&disk, &writer).unwrap().unwrap();
        assert!(search.keys.len() > 20);
        let groups = || (0..3000).step_by(30);
        let changes =
            groups().flat_map(|row| [(key(row + 1), None), (key(row + 2), Some(vec![8]))]);
        write(groups().map(|row| key(row)..key(row + 1)).collect(), changes.collect());
        mover.finish(&disk, &writer, plan, &search).unwrap();

        let all = Limit { rows: usize::MAX, bytes: usize::MAX };
        let rows = disk.scan(b""..KEY_END, Direction::Forward, all).unwrap();
        let expected = groups().flat_map(|row| [(key(row + 2), 1), (key(row + 3), 1000)]);
        assert!(rows.iter().map(|(key, value)| (key.to_vec(), value.len())).eq(expected));
    }

    /// A lap of a large store takes hours, and a node may restart more often than that.
    #[test]
    fn a_lap_ends_although_the_store_restarts_after_each_step() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, writer, _) = open(folder.path());
        let write = |keys: &mut dyn Iterator<Item = u32>, value: Option<Vec<u8>>| {
            let rows = keys.map(|key| (key.to_be_bytes().into(), value.clone())).collect();
            writer.write(&disk, &SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
        };
        // Each file has keys from all over, and two thirds of them die.
        (0..10).for_each(|first| write(&mut (first..9000).step_by(10), Some(vec![7; 1000])));
        write(&mut (0..9000).filter(|key| key % 3 > 0), None);
        writer.make_durable(&disk).unwrap();
        drop((writer, disk));

        let mut positions = Vec::new();
        while positions.len() < 20 {
            let (disk, writer, mut mover) = open(folder.path());
            let ahead = writer.with_ledger(|it| Ok(it.sweep.ahead(&it.usage))).unwrap();
            positions.extend(ahead.map(|ahead| ahead.start));
            if mover.step(&disk, &writer).unwrap().is_none() {
                let Space { live, used } = writer.with_ledger(|it| it.space(&disk)).unwrap();
                assert!(used < live * 3 / 2 + (1 << 20), "{used} bytes for {live}");
                return assert!(positions[..4].is_sorted_by(|a, b| a < b), "{positions:?}");
            }
            writer.make_durable(&disk).unwrap();
        }
        panic!("the lap never ended");
    }

    #[test]
    fn on_a_full_disk_a_store_whose_turn_may_be_unseen_claims_what_it_has_left_to_move() {
        let folder = tempfile::tempdir().unwrap();
        let (mut disk, writer, mut mover) = open(folder.path());
        let keys = || (0..3000u32).map(|key| Vec::from(key.to_be_bytes()));
        let sets = keys().map(|key| (key, Some(vec![7; 1000]))).collect();
        let clears = keys().step_by(2).map(|key| (key, None)).collect();
        for rows in [sets, clears] {
            writer.write(&disk, &SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
        }
        mover.turn = Turn::at(folder.path());
        disk.budget.disk_reserve_bytes = 8 << 20;
        let mut steps_with_claim = 0;
        loop {
            // So the disk counts as full, however much room it has.
            disk.promised_bytes.store(u64::MAX, Relaxed);
            if mover.step(&disk, &writer).unwrap().is_none() {
                break;
            }
            let (left, claimed) = (writer.with_ledger(left_to_move).unwrap(), mover.claim.bytes());
            let step = disk.room().unwrap().for_one_step() as u64;
            assert!(claimed + step >= left, "claimed {claimed} bytes, with {left} left to move");
            steps_with_claim += usize::from(claimed > 0);
        }
        assert!(steps_with_claim >= 5, "only {steps_with_claim} steps had a claim");
        assert_eq!(mover.claim.bytes(), 0);
    }

    /// Without `fallocate`, all that is claimed again is written again.
    #[test]
    fn a_claim_hands_back_no_more_than_its_step_moves() {
        let folder = tempfile::tempdir().unwrap();
        let (mut disk, writer, mut mover) = open(folder.path());
        let keys = || (0..12_000u32).map(|key| Vec::from(key.to_be_bytes()));
        let sets = keys().map(|key| (key, Some(vec![7; 1000]))).collect();
        let clears = keys().step_by(2).map(|key| (key, None)).collect();
        for rows in [sets, clears] {
            writer.write(&disk, &SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
        }
        mover.turn = Turn::at(folder.path());
        disk.budget.disk_reserve_bytes = 64 << 20;
        let (mut steps, mut claimed_again) = (0, 0);
        loop {
            disk.promised_bytes.store(u64::MAX, Relaxed);
            if mover.step(&disk, &writer).unwrap().is_none() {
                break;
            }
            let left = writer.with_ledger(left_to_move).unwrap();
            (steps, claimed_again) =
                (steps + 1, claimed_again + left.saturating_sub(mover.claim.bytes()));
        }
        assert!(steps >= 10, "only {steps} steps");
        assert!(
            claimed_again < 3_000_000,
            "{claimed_again} bytes were claimed again, to move 6 MB"
        );
    }
}

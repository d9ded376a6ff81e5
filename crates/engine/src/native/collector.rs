//! Emptying the files that have the most garbage.
//!
//! Value files have no keys, so a *lap* picks several victims and finds their live records by walking the index
//! once. That leaves neighbouring rows side by side in the new file. A step reads, appends and syncs without the
//! writer's lock, and takes it only to repoint the rows that have not changed meanwhile.
//!
//! A victim is freed once the walk has passed all keys that it may have. Files of new values have any, so that takes a
//! whole round. While there is room, more victims therefore join as the walk goes on, and it begins again at the first
//! key: files are then freed all the time. Each step counts as freeing its share, and the next waits until writes have
//! made as much new garbage. So the disk gets an even load, and not a lap's worth at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::Receiver;

use rustc_hash::FxHashSet;

use super::census::Census;
use super::change::Change;
use super::flush::Merge;
use super::index::Index;
use super::leaf::{Cursor, Entry};
use super::partition::Partition;
use super::records::Miss;
use super::store::{Claim, Meanwhile, Store};
use super::streams::{Stream, Synced};
use super::upkeep::Upkeep;
use super::usage::FileUsage;
use super::writer::{Record, Writer};
use crate::values::{FileNumber, Pointer, Reads};
use crate::{KEY_END, Limit, Result, Rows};

/// On a disk that is nearly full, a lap begins once there is this much garbage for each live byte.
const GARBAGE_SHARE_MAX_WHEN_SHORT: f64 = 0.05;
/// A lap has at most one in so many of the live bytes left to copy.
const LAP_DIVISOR: u64 = 48;
/// A debt of this fraction of the live bytes is worked off at full speed.
const LUMP_DIVISOR: u64 = 24;
/// With a debt of this fraction, the collector no longer gives way to other users of the disk.
const URGENT_DIVISOR: u64 = 48;
/// A purge rests only after steps of this much together, so that a store with little memory is no slower at it.
const PURGE_BYTES_BETWEEN_RESTS: usize = 4 << 20;

pub struct Collector {
    claim: Claim,
    /// The most that the steps since the last rest have moved.
    unrested_bytes: usize,
    lap: Lap,
    census: Option<Census>,
    /// The greatest key in each file that it has filled since the store was opened.
    last_keys: BTreeMap<FileNumber, Vec<u8>>,
}

#[derive(Default)]
struct Lap {
    /// Whether the last step was put off. The next is not, so that a lap ends without writes too.
    has_rested: bool,
    victims: BTreeSet<FileNumber>,
    terms: BTreeMap<FileNumber, Terms>,
    position: Position,
    /// The memory of the last step. A node near its budget would give it to the kernel, and fault it in again.
    rows: Rows,
}

/// How far a lap has come.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    round: u64,
    key: Vec<u8>,
}

/// A victim, as it was when it joined.
struct Terms {
    /// For each byte to move.
    garbage_share: f64,
    /// No row or run between here and the lap's position is in it.
    joined: Position,
}

impl Terms {
    fn is_passed(&self, Position { round, key }: &Position, last_key: Option<&Vec<u8>>) -> bool {
        // The first round that looks for it from the first key on.
        let whole_round = self.joined.round + u64::from(!self.joined.key.is_empty());
        (*round, key) >= (self.joined.round + 1, &self.joined.key)
            || last_key.is_some_and(|last| (*round, key) > (whole_round, last))
    }
}

impl Lap {
    fn add_victims(&mut self, writer: &mut Writer, free_bytes: u64) {
        let new = writer.choose_victims(free_bytes, self);
        writer.streams.open.retain(|_, appender| !new.contains(&appender.number));
        for number in new {
            let file = writer.files.get_mut(&number).expect("it has just been chosen");
            file.measured_bytes = Some(file.bytes_to_move());
            let garbage_share =
                (file.bytes - file.live_bytes) as f64 / file.bytes_to_move().max(1) as f64;
            self.terms.insert(number, Terms { garbage_share, joined: self.position.clone() });
            self.victims.insert(number);
        }
    }

    /// The victims' garbage, less the share of what is still to be moved. What has been moved is garbage too.
    fn collected_bytes(&self, writer: &Writer) -> u64 {
        let collected = |(number, terms): (_, &Terms)| {
            let file = writer.files.get(number)?;
            let owed = (file.bytes_to_move() as f64 * terms.garbage_share) as u64;
            (file.bytes - file.live_bytes).checked_sub(owed)
        };
        self.terms.iter().filter_map(collected).sum()
    }

    /// Of the runs that must be merged for `partition` to have none in a victim.
    fn run_bytes(&self, partition: &Partition) -> u64 {
        partition.runs[partition.runs_spared(&self.victims)..].iter().map(|run| run.bytes).sum()
    }

    /// The victims that rows can point to. Without any, a lap need not read the index.
    fn value_files(&self, writer: &Writer) -> FxHashSet<FileNumber> {
        let has_runs = |number| writer.files.get(number).is_some_and(|it| it.has_runs);
        self.victims.iter().filter(|it| !has_runs(*it)).copied().collect()
    }

    fn bytes_to_move(&self, writer: &Writer) -> u64 {
        self.victims.iter().filter_map(|it| Some(writer.files.get(it)?.bytes_to_move())).sum()
    }
}

/// What a step has found in the victims.
#[derive(Default)]
struct Found {
    rows: Rows,
    pointers: Vec<Pointer>,
    reads: Reads,
    /// The starts of partitions with a run there.
    partitions: Vec<Vec<u8>>,
    end: Vec<u8>,
}

impl Collector {
    pub fn new(claim: Claim) -> Self {
        let (lap, census, last_keys) = Default::default();
        Self { claim, unrested_bytes: 0, lap, census, last_keys }
    }

    /// Says whether a step was due.
    pub fn step(&mut self, store: &Store, meanwhile: Meanwhile) -> Result<bool> {
        let Some(step_bytes) = self.prepare(store)? else { return self.advance_census(store) };
        let (index, changes) = (&store.index, store.writer.lock().watch());
        let value_files = self.lap.value_files(&store.writer.lock());
        let mut found = super::records::retry(|| self.search(index, &value_files, step_bytes))?;
        let mut moved_bytes = found.reads.bytes() as u64;
        if !found.pointers.is_empty() {
            index.records.read(&std::mem::take(&mut found.reads), |slot, value| {
                found.rows.value_mut(slot).copy_from_slice(value)
            })?;
            let (moved, synced) = store.append(Stream::MovedValues, 0, |appends| {
                let appender = appends.appender()?;
                found.rows.iter().map(|(key, value)| Ok(appender.append(key, value)?)).collect()
            })?;
            let last_key = found.rows.last_key().expect("it has found some");
            for (number, _) in synced.files() {
                let known = self.last_keys.entry(number).or_default();
                *known = last_key.max(known).to_vec();
            }
            meanwhile();
            repoint(store, &found, moved, synced, changes)?;
        }
        if !found.partitions.is_empty() {
            let mut upkeep = Upkeep::begin(store, meanwhile);
            // A flush of a delta comes to nothing if writes overtake it.
            for merge in [Merge::OutOf(&self.lap.victims), Merge::Whole] {
                let mut places =
                    Vec::from_iter(found.partitions.iter().map(|it| index.place_of(it)));
                places.dedup();
                places.retain(|it| self.lap.run_bytes(&upkeep.partition(*it)) > 0);
                if !places.is_empty() {
                    moved_bytes += places
                        .iter()
                        .map(|it| self.lap.run_bytes(&upkeep.partition(*it)))
                        .sum::<u64>();
                    upkeep.flush(&places, merge, usize::MAX)?;
                }
            }
        }
        let mut writer = store.writer.lock();
        for pointer in &found.pointers {
            if let Some(file) = writer.files.get_mut(&pointer.file) {
                let moved_bytes = pointer.record_bytes();
                file.measured_bytes = file.measured_bytes.map(|it| it.saturating_sub(moved_bytes));
            }
        }
        writer.earned_bytes = writer.earned_bytes.saturating_sub(moved_bytes);
        found.rows.clear();
        (self.lap.position.key, self.lap.rows) = (found.end, found.rows);
        if self.lap.position.key == KEY_END {
            self.lap.position = Position { round: self.lap.position.round + 1, key: Vec::new() };
            writer.written.laps += 1;
        }
        self.free_passed_victims(&mut writer);
        writer.collected_bytes = self.lap.collected_bytes(&writer);
        Ok(true)
    }

    fn free_passed_victims(&mut self, writer: &mut Writer) {
        let Lap { victims, terms, position, .. } = &mut self.lap;
        let is_passed =
            |number: &_, it: &mut Terms| it.is_passed(position, self.last_keys.get(number));
        for (number, _) in terms.extract_if(.., is_passed) {
            victims.remove(&number);
            let Some(file) = writer.files.remove(&number) else { continue };
            assert!(!file.has_runs || file.live_bytes == 0, "the lap has missed a run");
            writer.dead_files.insert(number, file.bytes);
        }
        if position.key.is_empty() || victims.is_empty() {
            self.last_keys.retain(|number, _| writer.files.contains_key(number));
        }
        if victims.is_empty() {
            self.lap = Lap::default();
        }
    }

    /// Does a step of a census while there is no lap, and says whether one was due.
    fn advance_census(&mut self, store: &Store) -> Result<bool> {
        if !self.lap.victims.is_empty() || !store.may_collect() {
            return Ok(false);
        }
        let free_bytes = store.folder.free_bytes()?;
        let begin = || Census::begin_if_due(&mut store.writer.lock(), free_bytes);
        let Some(census) = self.census.take().or_else(begin) else { return Ok(false) };
        self.census = census.step(store)?;
        Ok(true)
    }

    /// Begins a lap if one is due, and says how much its next step may move, if that is due.
    fn prepare(&mut self, store: &Store) -> Result<Option<usize>> {
        let may_collect = store.may_collect();
        if may_collect && let Some(step_bytes) = self.step_within_room(store)? {
            let (free_bytes, mut writer) = (store.folder.free_bytes()?, store.writer.lock());
            // A lap must end for a purge to get its victims, and a full disk has only the room that was claimed.
            if writer.purge.is_none()
                && !writer.is_short_of_room(free_bytes)
                && self.lap.bytes_to_move(&writer) < writer.live_bytes() / LAP_DIVISOR / 4 * 3
            {
                self.lap.add_victims(&mut writer, free_bytes);
            }
            // Merges and clears bring garbage in lumps, which are worked off over several writes.
            let tolerated =
                if writer.earned_bytes == 0 { writer.live_bytes() / LUMP_DIVISOR } else { 0 };
            let may_rest = writer.debt_bytes() <= tolerated && !writer.is_short_of_room(free_bytes);
            let is_rest_due =
                writer.purge.is_none() || self.unrested_bytes >= PURGE_BYTES_BETWEEN_RESTS;
            self.lap.has_rested = may_rest && is_rest_due && !self.lap.has_rested;
            self.unrested_bytes =
                if self.lap.has_rested { 0 } else { self.unrested_bytes + step_bytes };
            return Ok((!self.lap.has_rested).then_some(step_bytes));
        }
        // A lap is given up if its victims have died by themselves, or others have taken its room.
        (self.claim)(0, 0)?;
        let ended = std::mem::take(&mut self.lap);
        if may_collect {
            let (free_bytes, mut writer) = (store.folder.free_bytes()?, store.writer.lock());
            writer.collected_bytes = 0;
            writer.written.laps +=
                u64::from(!ended.victims.is_empty() && ended.bytes_to_move(&writer) == 0);
            self.lap.add_victims(&mut writer, free_bytes);
        }
        self.step_within_room(store)
    }

    fn step_within_room(&mut self, store: &Store) -> Result<Option<usize>> {
        if self.lap.victims.is_empty() {
            return Ok(None);
        }
        let (free_bytes, writer) = (store.folder.free_bytes()?, store.writer.lock());
        let to_move = self.lap.bytes_to_move(&writer);
        if to_move == 0 {
            return Ok(None);
        }
        let step_bytes = writer.collector_step_bytes(free_bytes);
        if !writer.is_short_of_room(free_bytes) {
            return Ok((to_move < free_bytes / 4 * 3).then_some(step_bytes));
        }
        drop(writer);
        Ok((self.claim)(to_move, step_bytes as u64)?.then_some(step_bytes))
    }

    fn search(
        &mut self,
        index: &Index,
        value_files: &FxHashSet<FileNumber>,
        step_bytes: usize,
    ) -> std::result::Result<Found, Miss> {
        let (rows, end) = (std::mem::take(&mut self.lap.rows), self.lap.position.key.clone());
        let mut found = Found { rows, end, ..Found::default() };
        let limit = Limit { rows: usize::MAX, bytes: step_bytes };
        let (mut rewritten_bytes, mut searched_bytes) = (0, 0);
        while found.end != KEY_END
            && !found.rows.is_limited()
            && rewritten_bytes.max(searched_bytes / 16) < step_bytes
        {
            let partition = index.partition_of(&found.end);
            let start = std::mem::replace(&mut found.end, partition.range.end.clone());
            if let run_bytes @ 1.. = self.lap.run_bytes(&partition) {
                found.partitions.push(partition.range.start.clone());
                rewritten_bytes += run_bytes as usize;
            }
            if value_files.is_empty() {
                continue;
            }
            searched_bytes += partition.run_bytes() as usize;
            let take = |key: &[u8], pointer: Pointer| {
                found.pointers.push(pointer);
                let flow = found.rows.push_blank(key, pointer.bytes, limit);
                flow.map_break(|()| found.end = [key, &[0]].concat())
            };
            partition.visit_pointers(
                &start,
                &index.records,
                |file| value_files.contains(&file),
                take,
            )?;
        }
        for (slot, ((key, _), pointer)) in found.rows.iter().zip(&found.pointers).enumerate() {
            index.records.want(&mut found.reads, slot, key, *pointer)?;
        }
        Ok(found)
    }
}

impl Store {
    fn may_collect(&self) -> bool {
        let writer = self.writer.lock();
        self.is_sound() && writer.has_checkpoint && writer.failure.is_none()
    }

    /// A purge has no debt that would grow, so a disk that is always slow would put it off for ever.
    pub fn is_collecting_urgent(&self) -> bool {
        let (free_bytes, writer) = (self.folder.free_bytes().unwrap_or(0), self.writer.lock());
        writer.debt_bytes() > writer.live_bytes() / URGENT_DIVISOR
            || writer.purge.is_some()
            || writer.is_short_of_room(free_bytes)
    }
}

impl Writer {
    /// The garbage beyond what is tolerated.
    pub fn debt_bytes(&self) -> u64 {
        self.garbage_beyond(self.budget.garbage_share, self.budget.file_bytes(0), |it| {
            it.live_bytes
        })
        .saturating_sub(self.collected_bytes)
    }

    fn garbage_beyond(
        &self,
        share: f64,
        bytes_min: u64,
        live_in: impl Fn(&FileUsage) -> u64,
    ) -> u64 {
        let (bytes, live) = self
            .files
            .values()
            .fold((0, 0), |(bytes, live), file| (bytes + file.bytes, live + live_in(file)));
        (bytes - live).saturating_sub(bytes_min.max((live as f64 * share) as u64))
    }

    /// On a full disk, steps are small beside its reserve.
    fn collector_step_bytes(&self, free_bytes: u64) -> usize {
        let (usual, small) =
            (self.budget.step_bytes(), self.budget.disk_reserve_bytes as usize / 64);
        if self.is_short_of_room(free_bytes) { small.clamp(1, usual) } else { usual }
    }

    fn choose_victims(&self, free_bytes: u64, lap: &Lap) -> BTreeSet<FileNumber> {
        let debt_bytes = match self.is_short_of_room(free_bytes) {
            true => self.garbage_beyond(
                GARBAGE_SHARE_MAX_WHEN_SHORT,
                self.budget.file_bytes(0) / 16,
                FileUsage::bytes_to_move,
            ),
            false => self.debt_bytes(),
        };
        // Each step pads what it has copied. A victim must have more garbage than that, or laps would never end.
        let padding = |number, live_bytes: u64| {
            let sector = self.index.records.files.get(number).map_or(0, |it| it.file.alignment());
            let steps = live_bytes.div_ceil(self.collector_step_bytes(free_bytes) as u64);
            steps * sector.max(crate::files::BLOCK_BYTES) as u64
        };
        let mut files = Vec::from_iter(self.files.iter().filter(|&(&number, file)| {
            debt_bytes > 0
                && !lap.victims.contains(&number)
                && !self.streams.is_lent(number)
                && (file.live_bytes > 0 || self.streams.is_growing(number))
                && file.bytes - file.bytes_to_move()
                    > (file.bytes / 24).max(padding(number, file.bytes_to_move()))
        }));
        // Recent files are still dying by themselves, so they come last unless they are nearly dead.
        let recent = self.first_recent_file(free_bytes).unwrap_or(FileNumber::MAX);
        files.sort_by_key(|(number, file)| {
            (
                **number >= recent && 4 * file.bytes_to_move() > file.bytes,
                file.bytes_to_move() * 1024 / file.bytes,
            )
        });
        let (lap_bytes, mut moved_bytes, mut victims) =
            (self.live_bytes() / LAP_DIVISOR, lap.bytes_to_move(self), BTreeSet::new());
        for (number, file) in files {
            // Other stores may share the disk, and only the first victim may use its reserve.
            let is_first = victims.is_empty() && lap.victims.is_empty();
            let room = match is_first {
                true => free_bytes / 4 * 3,
                false => {
                    lap_bytes.min(free_bytes.saturating_sub(self.budget.disk_reserve_bytes) / 4)
                }
            };
            if moved_bytes + file.bytes_to_move() <= room {
                moved_bytes += file.bytes_to_move();
                victims.insert(*number);
            } else if !is_first {
                break;
            }
        }
        if !self.is_short_of_room(free_bytes) {
            self.add_stale_victims(&mut victims, lap_bytes.min(free_bytes / 8));
        } else if victims.is_empty() {
            // A purge must not be the reason why commits are refused.
            let room = free_bytes.saturating_sub(self.budget.disk_reserve_bytes);
            victims.extend(self.stale_files().find(|(_, bytes)| *bytes <= room).map(|it| it.0));
        }
        victims
    }
}

/// Points the rows to their `moved` values, except those that have changed since they were found.
fn repoint(
    store: &Store,
    found: &Found,
    moved: Vec<Pointer>,
    synced: Synced,
    changes: Receiver<Record>,
) -> Result<()> {
    let keys = found.rows.iter().map(|(key, _)| key);
    let (mut moves, mut buffer) =
        (Vec::from_iter(keys.zip(found.pointers.iter().zip(moved))), vec![]);
    store.with_journal(|journal| {
        for (_, record) in changes.try_iter() {
            let (change, rows) = Change::decode(&record);
            let mut written = Cursor::new(rows, &[], &mut buffer);
            moves.retain(|&(key, _)| {
                while written.row().is_some_and(|row| row.0 < key) {
                    written.advance();
                }
                written.row().is_none_or(|row| row.0 != key) && !change.clears_key(key)
            });
        }
        let rows = Vec::from_iter(moves.into_iter().map(|(key, (&old, new))| {
            store.index.records.files.cache().relocate(old, new);
            (key, Entry::Pointer(new))
        }));
        store.commit(
            journal,
            &Change { files: synced.files().collect(), ..Change::default() },
            &rows,
            vec![synced],
        )
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::{budget::Budget, index::Scan, twin::setting};
    use super::*;
    use crate::{Direction, SimpleBatch};

    /// A paged-out index cannot count a file's live bytes down to zero.
    #[test]
    fn a_lap_frees_files_before_its_end_although_the_index_is_paged_out() {
        const ROWS: u32 = 60_000;
        let folder = Arc::default();
        let open = || Store::open(setting(&folder, Budget::new(1 << 19, 0)), None).unwrap();
        let (store, mut random, mut model) = (open(), fastrand::Rng::with_seed(1), BTreeMap::new());
        let (mut freed_early, mut freed) = (0, 0);
        for write in 0..2400u32 {
            let mut row = |_| {
                let key = random.u32(..ROWS).to_be_bytes().repeat(8);
                (key, Some(write.to_le_bytes().repeat(100)))
            };
            let rows = BTreeMap::from_iter((0..100).map(&mut row));
            model.extend(rows.clone());
            store.write(&SimpleBatch { clears: Vec::new(), rows }, &[]).unwrap();
            while store.tend(&|| {}) {}
            let victims = || {
                let (lap, writer) = (&store.collector.lock().lap, store.writer.lock());
                let files = lap.victims.iter().filter_map(|it| writer.files.get_key_value(it));
                BTreeMap::from_iter(files.filter(|it| !it.1.has_runs).map(|it| (*it.0, it.1.bytes)))
            };
            while let before = victims()
                && store.collect(&|| {})
            {
                let writer = store.writer.lock();
                let gone = before.iter().filter(|it| !writer.files.contains_key(it.0));
                let bytes = gone.map(|it| it.1).sum::<u64>();
                drop(writer);
                freed += bytes;
                freed_early +=
                    if store.collector.lock().lap.position.key.is_empty() { 0 } else { bytes };
            }
        }
        assert!(freed_early > freed / 3 * 2, "{freed_early} of {freed}");
        store.make_durable().unwrap();
        drop(store);
        let limit = Limit { rows: usize::MAX, bytes: usize::MAX };
        let all = Scan(Vec::new()..KEY_END.into(), Direction::Forward, limit);
        let rows = open().index.answer(&all).unwrap();
        let rows = rows.iter().map(|(key, value)| (key, Some(value)));
        assert!(rows.eq(model.iter().map(|(key, value)| (&key[..], value.as_deref()))));
    }
}

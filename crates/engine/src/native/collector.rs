//! Emptying the files that have the most garbage.
//!
//! Value files have no keys, so a *lap* picks several victims and finds their live records by walking the index
//! once. That leaves neighbouring rows side by side in the new file. A step reads, appends and syncs without the
//! writer's lock, and takes it only to repoint the rows that have not changed meanwhile.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use parking_lot::Mutex;

use super::flush::Merge;
use super::index::Index;
use super::leaf::{self, Entry};
use super::records::{Miss, Reach};
use super::writer::{Change, Stream, Writer};
use crate::values::{Appender, FileNumber, Pointer, Reads};
use crate::{Direction, KEY_END, Limit, Result, Rows};

/// A lap begins once there is this much garbage for each live byte. More would save copying, but with the journal
/// and a lap's copies the files would pass 1.5 times the data.
const GARBAGE_SHARE_MAX: f64 = 0.34;
/// On a disk that is nearly full.
const GARBAGE_SHARE_MAX_WHEN_SHORT: f64 = 0.05;
/// A lap copies at most one in so many of the live bytes.
const LAP_DIVISOR: u64 = 24;

#[derive(Default)]
pub struct Collector {
    victims: BTreeSet<FileNumber>,
    /// No row or run before this key is in a victim.
    position: Vec<u8>,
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
    /// Says whether there was anything to do.
    pub fn step(&mut self, index: &Index, writer: &Mutex<Writer>) -> Result<bool> {
        let Some(step_bytes) = self.prepare(&mut writer.lock())? else { return Ok(false) };
        let mut found = super::records::retry(|| self.search(index, step_bytes))?;
        if !found.pointers.is_empty() {
            index.records.read(&found.reads, |slot, value| {
                found.rows.value_mut(slot).copy_from_slice(value)
            })?;
            let mut appender = writer.lock().lend_appender()?;
            let moved = found.rows.iter().map(|(key, value)| appender.append(key, value));
            let moved = moved
                .collect::<std::io::Result<Vec<_>>>()
                .and_then(|it| appender.sync().map(|_| it));
            let mut writer = writer.lock();
            writer.lent_file = None;
            writer.repoint(&found, &moved?, appender)?;
        }
        let mut writer = writer.lock();
        let mut places = Vec::from_iter(found.partitions.iter().map(|start| index.place_of(start)));
        places.dedup();
        if !places.is_empty() {
            writer.flush(&places, Merge::Whole, usize::MAX)?;
        }
        self.position = found.end;
        if self.position == KEY_END {
            for number in std::mem::take(&mut self.victims) {
                let Some(file) = writer.files.remove(&number) else { continue };
                assert!(!file.has_runs || file.live_bytes == 0, "the lap has missed a run");
                writer.dead_files.insert(number, file.bytes);
            }
        }
        Ok(true)
    }

    /// Begins a lap if one is due, and says how much its next step may move.
    fn prepare(&mut self, writer: &mut Writer) -> Result<Option<usize>> {
        let may_collect = writer.failure.is_none() && writer.is_sound();
        if may_collect && let Some(step_bytes) = self.step_within_room(writer)? {
            return Ok(Some(step_bytes));
        }
        // A lap is given up if its victims have died by themselves, or others have taken its room.
        (writer.setting.claim)(0, 0)?;
        *self = Self::default();
        if may_collect {
            self.victims = writer.choose_victims(writer.setting.folder.free_bytes()?);
            writer.appenders.retain(|_, appender| !self.victims.contains(&appender.number));
        }
        self.step_within_room(writer)
    }

    fn step_within_room(&self, writer: &mut Writer) -> Result<Option<usize>> {
        let live_in = |number| writer.files.get(number).map_or(0, |file| file.live_bytes);
        let (to_move, budget) = (self.victims.iter().map(live_in).sum::<u64>(), writer.budget());
        if to_move == 0 {
            return Ok(None);
        }
        let free_bytes = writer.setting.folder.free_bytes()?;
        if !writer.is_short_of_room(free_bytes) {
            return Ok((to_move < free_bytes / 4 * 3).then_some(budget.step_bytes()));
        }
        let step_bytes = writer.collector_step_bytes(free_bytes);
        Ok((writer.setting.claim)(to_move, step_bytes as u64)?.then_some(step_bytes))
    }

    fn search(&self, index: &Index, step_bytes: usize) -> std::result::Result<Found, Miss> {
        let mut found = Found { end: self.position.clone(), ..Found::default() };
        let limit = Limit { rows: usize::MAX, bytes: step_bytes };
        let in_victim = |entry: Entry| entry.pointer().filter(|it| self.victims.contains(&it.file));
        let (mut rewritten_bytes, mut searched_bytes) = (0, 0);
        while found.end != KEY_END
            && !found.rows.is_limited()
            && rewritten_bytes.max(searched_bytes / 16) < step_bytes
        {
            let partition = index.partition_of(&found.end);
            let start = std::mem::replace(&mut found.end, partition.range.end.clone());
            searched_bytes += partition.run_bytes() as usize;
            if partition.runs.iter().any(|run| self.victims.contains(&run.directory.file)) {
                found.partitions.push(partition.range.start.clone());
                rewritten_bytes += partition.run_bytes() as usize;
            }
            let mut entries = partition.layer.leaves().flat_map(|leaf| leaf::entries(leaf));
            if partition.runs.iter().all(|run| run.value_bytes == 0)
                && !entries.any(|it| in_victim(it).is_some())
            {
                continue;
            }
            _ = partition.scan(
                &start..KEY_END,
                Direction::Forward,
                &index.records,
                Reach::Bulk,
                &mut |key, entry| {
                    let Some(pointer) = in_victim(entry) else { return ControlFlow::Continue(()) };
                    found.pointers.push(pointer);
                    let flow = found.rows.push_blank(key, pointer.bytes, limit);
                    flow.map_break(|()| found.end = [key, &[0]].concat())
                },
            )?;
        }
        for (slot, ((key, _), pointer)) in found.rows.iter().zip(&found.pointers).enumerate() {
            index.records.want(&mut found.reads, slot, key, *pointer)?;
        }
        Ok(found)
    }
}

impl Writer {
    /// The garbage beyond what is tolerated.
    pub fn debt_bytes(&self) -> u64 {
        self.garbage_beyond(GARBAGE_SHARE_MAX, self.budget().file_bytes(0))
    }

    fn garbage_beyond(&self, share: f64, bytes_min: u64) -> u64 {
        let (bytes, live) =
            (self.files.values().map(|file| file.bytes).sum::<u64>(), self.live_bytes());
        (bytes - live).saturating_sub(bytes_min.max((live as f64 * share) as u64))
    }

    /// On a full disk, steps are small beside its reserve.
    fn collector_step_bytes(&self, free_bytes: u64) -> usize {
        let (usual, small) =
            (self.budget().step_bytes(), self.budget().disk_reserve_bytes as usize / 64);
        if self.is_short_of_room(free_bytes) { small.clamp(1, usual) } else { usual }
    }

    fn choose_victims(&self, free_bytes: u64) -> BTreeSet<FileNumber> {
        let debt_bytes = match self.is_short_of_room(free_bytes) {
            true => {
                self.garbage_beyond(GARBAGE_SHARE_MAX_WHEN_SHORT, self.budget().file_bytes(0) / 16)
            }
            false => self.debt_bytes(),
        };
        let is_open = |number| self.appenders.values().any(|it| it.number == number);
        // Each step pads what it has copied. A victim must have more garbage than that, or laps would never end.
        let padding = |number, live_bytes: u64| {
            let sector = self.index.records.files.get(number).map_or(0, |it| it.file.alignment());
            let steps = live_bytes.div_ceil(self.collector_step_bytes(free_bytes) as u64);
            steps * sector.max(crate::files::BLOCK_BYTES) as u64
        };
        let mut files = Vec::from_iter(self.files.iter().filter(|&(&number, file)| {
            debt_bytes > 0
                && (file.live_bytes > 0 || is_open(number))
                && file.bytes - file.live_bytes
                    > (file.bytes / 24).max(padding(number, file.live_bytes))
        }));
        files.sort_by_key(|(_, file)| file.live_bytes * 1024 / file.bytes);
        let (lap_bytes, mut moved_bytes, mut victims) =
            (self.live_bytes() / LAP_DIVISOR, 0, BTreeSet::new());
        for (number, file) in files {
            // Other stores may share the disk, and only the first victim may use its reserve.
            let room = match victims.is_empty() {
                true => free_bytes / 4 * 3,
                false => {
                    lap_bytes.min(free_bytes.saturating_sub(self.budget().disk_reserve_bytes) / 4)
                }
            };
            if moved_bytes + file.live_bytes <= room {
                moved_bytes += file.live_bytes;
                victims.insert(*number);
            } else if !victims.is_empty() {
                break;
            }
        }
        victims
    }

    fn lend_appender(&mut self) -> Result<Appender> {
        self.take_appender(Stream::MovedValues)
            .inspect(|appender| self.lent_file = Some(appender.number))
    }

    fn repoint(&mut self, found: &Found, moved: &[Pointer], appender: Appender) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let (file, mut rows) = (self.return_appender(Stream::MovedValues, appender), Vec::new());
        let records = &self.index.records;
        for ((key, _), (&old, &new)) in found.rows.iter().zip(found.pointers.iter().zip(moved)) {
            if self.index.partition_of(key).get(key, records, Reach::Disk, |it| it.pointer())?
                == Some(old)
            {
                records.files.cache().relocate(old, new);
                rows.push((key, Entry::Pointer(new)));
            }
        }
        self.commit(&Change { file: Some(file), ..Change::default() }, &rows)
    }
}

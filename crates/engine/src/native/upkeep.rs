//! Choosing which partitions to flush, page out or load, so that memory and the journal stay within their bounds.
//!
//! [`Upkeep::tend`] works ahead of need, a step at a time. A write waits only for [`Upkeep::make_room`].

use std::cmp::Reverse;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::MutexGuard;

use super::change::Unflushed;
use super::flush::Merge;
use super::journal::{SEGMENTS, Sequence};
use super::memory::{Memory, loaded_bytes};
use super::partition::Partition;
use super::store::{Condition, Meanwhile, Store};
use super::writer::Writer;
use crate::Result;

/// Loading so many bytes costs about what one read of a paged-out partition does.
const BYTES_LOADED_FOR_A_READ: usize = 2048;
/// All heat is halved once the partitions have this much on average.
const HEAT_MEAN_MAX: u64 = 2048;
/// A write pays for a look at so many partitions. So a large store is surveyed only once in several writes.
const SURVEYED_FOR_A_WRITE: usize = 256;
/// Spare files are given back once so many steps have found no work since the last file was begun.
const IDLE_STEPS_WITH_SPARES: u32 = 16;
/// The old index is released only at a checkpoint.
const CONVERSION_STEPS_IN_A_CHECKPOINT: u32 = 16;
/// While upkeep is behind the writes, so many steps share a sync.
const STEPS_IN_A_HURRY: usize = 4;
/// A scan skips so many rows at little cost, so they are not worth a merge.
const DELETED_ROWS_MIN: u64 = 64;

/// What upkeep remembers between its steps.
#[derive(Default)]
pub struct Progress {
    /// The journal's last record at the last step, and at the last that found nothing to do anywhere.
    tended: Sequence,
    surveyed: Sequence,
    /// The number for the next file, and how many steps have found no work since it changed.
    next_file: u64,
    idle_steps: u32,
    conversion_steps: u32,
}

/// One step, which has the writer's lock except while it waits for the disk.
pub struct Upkeep<'a> {
    pub store: &'a Store,
    meanwhile: Meanwhile<'a>,
    writer: MutexGuard<'a, Writer>,
    progress: MutexGuard<'a, Progress>,
    /// Whether the disk is known to have room for larger flushes.
    may_hurry: bool,
}

impl Deref for Upkeep<'_> {
    type Target = Writer;

    fn deref(&self) -> &Writer {
        &self.writer
    }
}

impl DerefMut for Upkeep<'_> {
    fn deref_mut(&mut self) -> &mut Writer {
        &mut self.writer
    }
}

impl Writer {
    /// Whether a write need not wait for upkeep. It may run ahead by as much as fits in memory, now and in a replay,
    /// if the disk has room. So a burst's flushes go on beside it, and each has more rows to write.
    pub fn may_write(&self, free_bytes: u64, condition: Condition) -> bool {
        let journal_bytes_max =
            (2 * self.journal_bytes_max()).min(self.budget.journal_bytes_max(u64::MAX));
        let may_run_ahead = condition == Condition::Sound
            && !self.is_short_of_room(free_bytes.saturating_sub(journal_bytes_max));
        self.is_within_bounds()
            || (may_run_ahead
                && self.has_checkpoint
                && self.fits_in_memory()
                && self.journal.bytes() <= journal_bytes_max
                && self.largest_bytes <= STEPS_IN_A_HURRY * self.budget.step_bytes())
    }

    fn is_within_bounds(&self) -> bool {
        self.has_checkpoint
            && self.fits_in_memory()
            && self.journal.bytes() <= self.journal_bytes_max()
            && self.largest_bytes == 0
    }

    /// Gives the cache the memory that the layers leave.
    pub fn fit_caches(&self) {
        let files = &self.index.records.files;
        files.cache().set_capacity(self.budget.kept_bytes().saturating_sub(self.memory.used));
        let is_direct = self.live_bytes() > self.budget.buffered_value_bytes_max();
        files.set_direct_except(is_direct, |it| self.files.get(&it).is_some_and(|it| it.has_runs));
    }

    /// A flush leaves garbage, and the collector needs room to free that.
    pub fn has_room_to_flush(&self, free_bytes: u64) -> bool {
        free_bytes > 4 * self.budget.step_bytes() as u64 + self.budget.disk_reserve_bytes / 2
    }

    pub fn is_short_of_room(&self, free_bytes: u64) -> bool {
        free_bytes < 2 * self.budget.disk_reserve_bytes
    }
}

impl<'a> Upkeep<'a> {
    pub fn begin(store: &'a Store, meanwhile: Meanwhile<'a>) -> Self {
        let progress = store.upkeep.lock();
        Self { store, meanwhile, writer: store.writer.lock(), progress, may_hurry: false }
    }

    pub fn unlocked<T>(&mut self, wait: impl FnOnce(&Store) -> T) -> T {
        MutexGuard::unlocked_fair(&mut self.writer, || {
            let outcome = wait(self.store);
            (self.meanwhile)();
            outcome
        })
    }

    /// Does one step that a write must wait for, and says whether there was any.
    pub fn make_room(&mut self) -> Result<bool> {
        self.check()?;
        if !self.has_checkpoint {
            return self.checkpoint().map(|()| true);
        }
        // On a full disk the journal may pass its bound, since shortening it first takes more room than it frees.
        let free_bytes = self.store.folder.free_bytes()?;
        let has_room = self.has_room_to_flush(free_bytes);
        self.may_hurry = self.has_room_to_flush(free_bytes / STEPS_IN_A_HURRY as u64);
        let journal_bytes = self.journal_bytes_max() * if has_room { 1 } else { 2 };
        // The last of the room is for the journal, so that a clear can still be written.
        let may_flush =
            self.has_room_to_flush(free_bytes.saturating_add(self.budget.disk_reserve_bytes / 4));
        let may_shorten = may_flush || self.bytes_to_shorten(journal_bytes) <= free_bytes / 4;
        Ok(self.shrink_layers(self.memory_limit())?
            || (may_shorten && self.shorten_journal(journal_bytes)?)
            || (may_flush && self.split_large()?))
    }

    /// Shrinks the layers after the budget has fallen, and says whether it had to. They were cut for the larger budget,
    /// so this also leaves room for the run and the new layer that a step makes of the largest.
    pub fn give_back_memory(&mut self) -> Result<bool> {
        let mut has_worked = false;
        while self.store.is_sound()
            && self.failure.is_none()
            && self.has_room_to_flush(self.store.folder.free_bytes()?)
        {
            let largest = self.index.partitions.read().iter().map(|it| it.layer.bytes()).max();
            if !self.shrink_layers(self.memory_limit().saturating_sub(2 * largest.unwrap_or(0)))? {
                break;
            }
            has_worked = true;
        }
        self.fit_caches();
        Ok(has_worked)
    }

    /// About how much must be flushed to bring the journal within `bytes_max`.
    fn bytes_to_shorten(&self, bytes_max: u64) -> u64 {
        let kept = self.journal.first_within(bytes_max);
        let places = self.ranked(|_, unflushed| unflushed.since.filter(|since| *since < kept));
        places.iter().map(|place| self.partition(*place).layer.bytes() as u64).sum()
    }

    /// Does one step of upkeep, and says whether there was any.
    pub fn tend(&mut self) -> Result<bool> {
        if !self.store.is_sound() || self.failure.is_some() {
            return Ok(false);
        }
        let free_bytes = self.store.folder.free_bytes()?;
        let (has_room, is_short) =
            (self.has_room_to_flush(free_bytes), self.is_short_of_room(free_bytes));
        self.may_hurry = self.has_room_to_flush(free_bytes / STEPS_IN_A_HURRY as u64);
        let journal_bytes = self.journal_bytes_max() / SEGMENTS * (SEGMENTS - 1);
        let reserve_bytes = self.budget.disk_reserve_bytes;
        let journal_bytes = if free_bytes < reserve_bytes {
            journal_bytes.min(reserve_bytes / 16)
        } else {
            journal_bytes
        };
        let may_survey = self.is_survey_due() || is_short;
        let has_worked = self.remove_dead_files(free_bytes)?
            || self.remove_a_spare(is_short)?
            || (is_short && self.close_a_reused_file()?)
            || (may_survey && self.drop_cleared_rows(free_bytes)?)
            || (has_room
                && (self.shrink_layers(self.memory_limit() / 32 * 31)?
                    || self.shorten_journal(journal_bytes)?
                    || self.split_large()?
                    || self.advance_purge()?
                    || (may_survey && !is_short && self.flush_ahead()?)))
            || (may_survey && self.convert(free_bytes)?)
            || (may_survey && self.load_hottest(has_room)?);
        if may_survey && !has_worked {
            self.progress.surveyed = self.journal.last;
        }
        self.progress.idle_steps = self.progress.idle_steps.saturating_add((!has_worked).into());
        self.fit_caches();
        Ok(has_worked)
    }

    /// Makes the flushes so far durable, and gives up the files that they have made needless.
    pub fn checkpoint(&mut self) -> Result<()> {
        let checkpoint = self.draft_checkpoint();
        let dead = Vec::from_iter(self.dead_files.keys().copied());
        self.written.checkpoints += self.unlocked(|store| {
            store.with_journal(|journal| Ok(journal.sync()?))?;
            let bytes = checkpoint.write(&*store.folder)?;
            if store.is_sound() {
                let mut old = store.index.records.unconverted.write();
                old.release_before(checkpoint.converted_before())?;
            }
            let mut journal = store.journal.lock();
            let dropped = journal.drop_before(checkpoint.first_needed(), &store.free);
            store.writer.lock().journal.clone_from(&journal.extent);
            Result::Ok(dropped.map(|()| bytes)?)
        })?;
        self.has_checkpoint = true;
        for number in dead {
            self.dead_files.remove(&number);
            self.writer.streams.spares.push_back(self.store.index.records.files.retire(number));
        }
        Ok(())
    }

    /// Rewrites the next partitions that need the [old index](super::old_index), if the disk has room beside its
    /// reserve for the whole conversion. Says whether it has done anything.
    pub fn convert(&mut self, free_bytes: u64) -> Result<bool> {
        let old = self.store.index.records.unconverted.read();
        let Some(releasable) = old.index.as_ref().map(|it| it.releasable_bytes()) else {
            return Ok(false);
        };
        drop(old);
        let places = self.ranked(|it, _| it.needs_old_index().then_some(()));
        let bytes = places.iter().map(|it| loaded_bytes(&self.partition(*it)) as u64).sum::<u64>();
        let spare_bytes = free_bytes.saturating_sub(self.budget.disk_reserve_bytes / 2);
        let has_room =
            self.has_room_to_flush(spare_bytes.saturating_sub(bytes.saturating_sub(releasable)));
        let steps = &mut self.progress.conversion_steps;
        if has_room && !places.is_empty() && *steps < CONVERSION_STEPS_IN_A_CHECKPOINT {
            *steps += 1;
            self.flush(&places, Merge::Whole, self.budget.step_bytes())?;
        } else if places.is_empty() || *steps > 0 {
            *steps = 0;
            self.checkpoint()?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Whether to look at every partition: if no write has come since the last step, or enough have to pay for it.
    fn is_survey_due(&mut self) -> bool {
        let (last, count) = (self.journal.last, self.unflushed.len());
        if cfg!(test) {
            assert_eq!(self.memory, self.memory_of(0..count), "a change was not counted");
        }
        std::mem::replace(&mut self.progress.tended, last) == last
            || (last - self.progress.surveyed) as usize * SURVEYED_FOR_A_WRITE >= count
    }

    /// Writes at random change every partition, so all would fall due together at the journal's bound. This
    /// flushes the oldest as late as lets the rest follow at an even rate, which keeps step with the writes.
    fn flush_ahead(&mut self) -> Result<bool> {
        let due_bytes = self.journal_bytes_max() / SEGMENTS * (SEGMENTS - 2);
        let oldest = self.ranked(|_, unflushed| unflushed.since);
        let work = |place: &usize| self.unflushed_bytes(*place) as f64;
        let rate = (1.25 * oldest.iter().map(work).sum::<f64>() / due_bytes as f64).max(1.0);
        let mut work_before = 0.0;
        let late = oldest.iter().position(|place| {
            let since = self.unflushed[*place].since.expect("it has a rank");
            let left_bytes = due_bytes as f64 - self.journal.bytes_from(since) as f64;
            let is_late = work_before > rate * left_bytes;
            work_before += work(place);
            is_late
        });
        match late.and_then(|rank| self.unflushed[oldest[rank]].since) {
            Some(since) => self.flush_before(since + 1),
            None => Ok(false),
        }
    }

    /// Keeps about as many as a lap of the collector frees, while files are being filled and there is room.
    fn remove_a_spare(&mut self, is_short: bool) -> Result<bool> {
        if std::mem::replace(&mut self.progress.next_file, self.writer.next_file) != self.next_file
        {
            self.progress.idle_steps = 0;
        }
        let is_wanted = !is_short && self.progress.idle_steps < IDLE_STEPS_WITH_SPARES;
        if is_wanted && self.streams.spares.len() <= self.files.len() / 12 {
            return Ok(false);
        }
        let Some(spare) = self.streams.spares.pop_back() else { return Ok(false) };
        self.unlocked(|store| store.index.records.files.remove_retired(spare).map(&store.free))?;
        Ok(true)
    }

    /// A growing file keeps all blocks of the spare that it was made from, and on a full disk no writes come to fill them.
    fn close_a_reused_file(&mut self) -> Result<bool> {
        let reused = self.streams.open.extract_if(.., |_, it| it.has_unused_blocks()).next();
        let Some((_, appender)) = reused else { return Ok(false) };
        self.unlocked(|_| appender.finish())?;
        Ok(true)
    }

    /// Flushes the largest deltas, or pages out the coldest resident partition while those are too small to be
    /// worth a write.
    pub fn shrink_layers(&mut self, limit: usize) -> Result<bool> {
        let Memory { used, deltas, .. } = self.memory;
        if used <= limit {
            return Ok(false);
        }
        let coldest = self.coldest_first();
        let must_flush = deltas > limit / 4 * 3 || coldest.is_empty();
        let largest = self.ranked(|it, _| {
            let bytes = it.layer.bytes() as u64;
            (!it.is_resident && bytes > 0 && (must_flush || 4 * bytes > it.run_bytes()))
                .then_some(Reverse(bytes))
        });
        Ok(self.flush_some(&largest)? || self.evict(&coldest)?)
    }

    pub fn split_large(&mut self) -> Result<bool> {
        if self.largest_bytes == 0 {
            return Ok(false);
        }
        let has_worked =
            self.flush_some(&self.ranked(|it, _| self.large_bytes(it).map(Reverse)))?;
        self.largest_bytes = self.largest_of(0..self.unflushed.len());
        Ok(has_worked)
    }

    /// Flushes some of the partitions that were changed before `kept`, oldest first.
    pub fn flush_before(&mut self, kept: u64) -> Result<bool> {
        self.flush_some(&self.ranked(|_, unflushed| unflushed.since.filter(|since| *since < kept)))
    }

    fn shorten_journal(&mut self, bytes_max: u64) -> Result<bool> {
        if self.journal.bytes() <= bytes_max {
            return Ok(false);
        }
        if !self.flush_before(self.journal.first_within(bytes_max))? {
            self.checkpoint()?;
        }
        Ok(true)
    }

    fn remove_dead_files(&mut self, free_bytes: u64) -> Result<bool> {
        let Writer { files, streams, dead_files, .. } = &mut *self.writer;
        let dead =
            files.extract_if(.., |number, it| it.live_bytes == 0 && !streams.is_growing(*number));
        dead_files.extend(dead.map(|(number, file)| (number, file.bytes)));
        // A checkpoint costs about a hundred bytes for each partition, and should free far more.
        let is_worthwhile =
            self.dead_files.values().sum::<u64>() >= 2000 * self.unflushed.len() as u64;
        let files_min = if self.is_in_a_hurry() { STEPS_IN_A_HURRY } else { 1 };
        let is_due = (self.is_short_of_room(free_bytes) && !self.dead_files.is_empty())
            || (is_worthwhile && self.dead_files.len() >= files_min);
        if is_due {
            self.checkpoint()?;
        }
        Ok(is_due)
    }

    /// Rewrites partitions whose runs are mostly garbage, without waiting for more writes to them. On a full disk,
    /// where no more writes come, a little garbage is enough.
    fn drop_cleared_rows(&mut self, free_bytes: u64) -> Result<bool> {
        let is_short = self.is_short_of_room(free_bytes);
        let slack = self.partition_bytes() as u64 / 4;
        let places = self.ranked(|it, unflushed| {
            let (layer_bytes, clears) = (it.layer.bytes() as u64, it.layer.clears());
            let left_bytes = if it.is_resident {
                let tolerated = if is_short { layer_bytes / 16 } else { layer_bytes + slack };
                (it.run_bytes() > layer_bytes + tolerated).then_some(layer_bytes)?
            } else if clears.first() == Some(&it.range) {
                layer_bytes
            } else {
                let deleted_rows = unflushed.deleted_rows
                    + it.runs.iter().map(|run| run.deleted_rows).sum::<u64>();
                let has_deletes = deleted_rows > 0 || !clears.is_empty();
                let is_half_deleted = !it.needs_old_index()
                    && deleted_rows > DELETED_ROWS_MIN.max(it.runs[0].rows / 2);
                let is_due =
                    is_half_deleted || it.is_sparse.load(Relaxed) || (is_short && has_deletes);
                is_due.then(|| it.run_bytes() + layer_bytes)?
            };
            (2 * left_bytes <= free_bytes).then_some(left_bytes)
        });
        // A flushed partition's run can be larger than its layer, by the fences of long keys.
        let is_stale = |place: &usize| {
            self.unflushed[*place].since.is_some() || self.partition(*place).runs.len() > 1
        };
        let places = Vec::from_iter(places.into_iter().filter(is_stale));
        if !places.is_empty() {
            self.flush(&places, Merge::Whole, if is_short { 0 } else { self.budget.step_bytes() })?;
        }
        Ok(!places.is_empty())
    }

    /// Loads everything if it fits, and otherwise a partition whose reads have cost as much as loading it will.
    fn load_hottest(&mut self, may_evict: bool) -> Result<bool> {
        self.cool();
        let (Memory { used, paged_out, .. }, limit) = (self.memory, self.memory_limit());
        let room = (limit - limit / 16).saturating_sub(used);
        let hottest = self.ranked(|it, _| {
            let (heat, bytes) = (it.heat.load(Relaxed), loaded_bytes(it));
            let is_earned = heat > (bytes / BYTES_LOADED_FOR_A_READ) as u64 && bytes < limit / 4;
            (!it.is_resident && (paged_out <= room || is_earned)).then_some(Reverse(heat))
        });
        let Some(&place) = hottest.first() else { return Ok(false) };
        if loaded_bytes(&self.partition(place)) <= room {
            return self.load(place).map(|()| true);
        }
        let heat = |place: usize| self.partition(place).heat.load(Relaxed);
        match self.coldest_first().first() {
            Some(&coldest) if may_evict && 4 * heat(coldest) < heat(place) => {
                self.evict(&[coldest])
            }
            _ => Ok(false),
        }
    }

    /// Pages out the first of `places`. If that takes a flush, the next ones share its sync.
    fn evict(&mut self, places: &[usize]) -> Result<bool> {
        match places.first() {
            Some(&place) if self.unflushed[place].is_known() => self.page_out(place),
            Some(_) => {
                let changed = places.iter().take_while(|it| !self.unflushed[**it].is_known());
                self.flush(&places[..changed.count()], Merge::AndPageOut, self.budget.step_bytes())?
            }
            None => return Ok(false),
        }
        Ok(true)
    }

    fn coldest_first(&self) -> Vec<usize> {
        self.ranked(|it, unflushed| {
            (it.is_resident && it.layer.bytes() > 0)
                .then(|| (it.heat.load(Relaxed), unflushed.since))
        })
    }

    fn flush_some(&mut self, places: &[usize]) -> Result<bool> {
        if !places.is_empty() {
            let steps = if self.is_in_a_hurry() { STEPS_IN_A_HURRY } else { 1 };
            self.flush(places, Merge::AsNeeded, steps * self.budget.step_bytes())?;
        }
        Ok(!places.is_empty())
    }

    fn is_in_a_hurry(&self) -> bool {
        self.may_hurry
            && (self.journal.bytes() > self.journal_bytes_max() || !self.fits_in_memory())
    }

    fn cool(&self) {
        let partitions = self.index.partitions.read();
        let heats = || partitions.iter().map(|partition| &partition.heat);
        if heats().map(|heat| heat.load(Relaxed)).sum::<u64>()
            > HEAT_MEAN_MAX * partitions.len() as u64
        {
            heats().for_each(|heat| heat.store(heat.load(Relaxed) / 2, Relaxed));
        }
    }

    /// The places of the partitions that have a rank, lowest first.
    fn ranked<R: Ord>(&self, rank: impl Fn(&Partition, &Unflushed) -> Option<R>) -> Vec<usize> {
        let partitions = self.index.partitions.read();
        let all = partitions.iter().zip(&self.unflushed).enumerate();
        let mut ranked =
            Vec::from_iter(all.filter_map(|(place, (it, own))| Some((rank(it, own)?, place))));
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, place)| place).collect()
    }
}

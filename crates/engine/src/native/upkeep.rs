//! Choosing which partitions to flush, page out or load, so that memory and the journal stay within their bounds.
//!
//! [`Writer::tend`] works ahead of need, a step at a time. A write waits only for [`Writer::make_room`].

use std::cmp::Reverse;
use std::sync::atomic::Ordering::Relaxed;

use super::flush::Merge;
use super::memory::{Memory, loaded_bytes};
use super::partition::Partition;
use super::writer::{JOURNAL_SEGMENTS, Unflushed, Writer};
use crate::Result;

/// Loading so many bytes costs about what one read of a paged-out partition does.
const BYTES_LOADED_FOR_A_READ: usize = 2048;
/// All heat is halved once the partitions have this much on average.
const HEAT_MEAN_MAX: u64 = 2048;
/// A write pays for a look at so many partitions. So a large store is surveyed only once in several writes.
const SURVEYED_FOR_A_WRITE: usize = 256;

impl Writer {
    pub fn make_room(&mut self) -> Result<()> {
        while self.shrink_layers()?
            || self.shorten_journal(self.journal_bytes_for_a_write()?)?
            || self.split_large()?
        {}
        Ok(())
    }

    /// Does one step of upkeep, and says whether there was any.
    pub fn tend(&mut self) -> Result<bool> {
        if !self.is_sound() {
            return Ok(false);
        }
        let free_bytes = self.setting.folder.free_bytes()?;
        let has_room = self.has_room_to_flush(free_bytes);
        let journal_bytes = self.journal_bytes_max() / JOURNAL_SEGMENTS * (JOURNAL_SEGMENTS - 1);
        let reserve_bytes = self.budget().disk_reserve_bytes;
        let journal_bytes = if free_bytes < reserve_bytes {
            journal_bytes.min(reserve_bytes / 16)
        } else {
            journal_bytes
        };
        let may_survey = self.is_survey_due() || self.is_short_of_room(free_bytes);
        let has_worked = self.remove_dead_files(free_bytes)?
            || (may_survey && self.drop_cleared_rows(free_bytes)?)
            || (has_room
                && (self.shrink_layers()?
                    || self.shorten_journal(journal_bytes)?
                    || self.split_large()?))
            || (may_survey && self.load_hottest(has_room)?);
        if may_survey && !has_worked {
            self.surveyed = self.journal.last();
        }
        self.fit_caches();
        Ok(has_worked)
    }

    /// Whether to look at every partition: if no write has come since the last step, or enough have to pay for it.
    fn is_survey_due(&mut self) -> bool {
        let (last, count) = (self.journal.last(), self.unflushed.len());
        if cfg!(test) {
            assert_eq!(self.memory, self.memory_of(0..count), "a change was not counted");
        }
        std::mem::replace(&mut self.tended, last) == last
            || (last - self.surveyed) as usize * SURVEYED_FOR_A_WRITE >= count
    }

    /// Gives the cache the memory that the layers leave.
    pub fn fit_caches(&self) {
        let files = &self.index.records.files;
        files.cache().set_capacity(self.budget().kept_bytes().saturating_sub(self.memory.used));
        let is_direct = self.live_bytes() > self.budget().buffered_value_bytes_max();
        if is_direct != files.is_direct() {
            files.set_direct(is_direct);
            self.files.keys().for_each(|number| self.choose_access(*number));
        }
    }

    /// A flush leaves garbage, and the collector needs room to free that.
    pub fn has_room_to_flush(&self, free_bytes: u64) -> bool {
        free_bytes > 4 * self.budget().step_bytes() as u64 + self.budget().disk_reserve_bytes / 2
    }

    /// On a full disk the journal may pass its bound, since shortening it first takes more room than it frees.
    fn journal_bytes_for_a_write(&self) -> Result<u64> {
        let bound = self.journal_bytes_max();
        let must_wait = self.journal.bytes() > bound
            && !self.has_room_to_flush(self.setting.folder.free_bytes()?);
        Ok(if must_wait { 2 * bound } else { bound })
    }

    pub fn is_short_of_room(&self, free_bytes: u64) -> bool {
        free_bytes < 2 * self.budget().disk_reserve_bytes
    }

    /// Flushes the largest deltas, or pages out the coldest resident partition while those are too small to be
    /// worth a write.
    pub fn shrink_layers(&mut self) -> Result<bool> {
        let (Memory { used, deltas, .. }, limit) = (self.memory, self.memory_limit());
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
        self.may_have_large = self.may_have_large
            && self.flush_some(&self.ranked(|it, _| self.is_large(it).then_some(())))?;
        Ok(self.may_have_large)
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
        let open =
            Vec::from_iter(self.appenders.values().map(|it| it.number).chain(self.lent_file));
        let dead = self
            .files
            .extract_if(.., |number, file| file.live_bytes == 0 && !open.contains(number));
        self.dead_files.extend(dead.map(|(number, file)| (number, file.bytes)));
        // A checkpoint costs about a hundred bytes for each partition, and should free far more.
        let is_due = !self.dead_files.is_empty()
            && (self.is_short_of_room(free_bytes)
                || self.dead_files.values().sum::<u64>() >= 2000 * self.unflushed.len() as u64);
        if is_due {
            self.checkpoint()?;
        }
        Ok(is_due)
    }

    /// Rewrites partitions whose runs are mostly garbage, without waiting for more writes to them. On a full disk,
    /// where no more writes come, a little garbage is enough.
    fn drop_cleared_rows(&mut self, free_bytes: u64) -> Result<bool> {
        let is_short = self.is_short_of_room(free_bytes);
        let slack = self.budget().partition_bytes() as u64 / 4;
        let places = self.ranked(|it, unflushed| {
            let (layer_bytes, clears) = (it.layer.bytes() as u64, it.layer.clears());
            let left_bytes = if it.is_resident {
                let tolerated = if is_short { layer_bytes / 16 } else { layer_bytes + slack };
                (it.run_bytes() > layer_bytes + tolerated).then_some(layer_bytes)?
            } else if clears.first() == Some(&it.range) {
                layer_bytes
            } else {
                let has_deletes = unflushed.has_tombstones
                    || !clears.is_empty()
                    || it.runs.iter().any(|run| run.deleted_rows > 0);
                (is_short && has_deletes).then(|| it.run_bytes() + layer_bytes)?
            };
            (2 * left_bytes <= free_bytes).then_some(left_bytes)
        });
        // A flushed partition's run can be larger than its layer, by the fences of long keys.
        let is_stale = |place: &usize| {
            self.unflushed[*place].since.is_some() || self.partition(*place).runs.len() > 1
        };
        let places = Vec::from_iter(places.into_iter().filter(is_stale));
        if !places.is_empty() {
            self.flush(
                &places,
                Merge::Whole,
                if is_short { 0 } else { self.budget().step_bytes() },
            )?;
        }
        Ok(!places.is_empty())
    }

    /// Loads everything if it fits, and otherwise a partition whose reads have cost as much as loading it will.
    fn load_hottest(&mut self, may_evict: bool) -> Result<bool> {
        self.cool();
        let (Memory { used, paged_out, .. }, limit) = (self.memory, self.memory_limit());
        let room = (limit - limit / 32).saturating_sub(used);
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

    /// Pages out the first of `places`, or flushes it so that the next step can.
    fn evict(&mut self, places: &[usize]) -> Result<bool> {
        match places.first() {
            Some(&place) if self.unflushed[place].since.is_none() => self.page_out(place),
            Some(&place) => _ = self.flush_some(&[place])?,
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
            self.flush(places, Merge::AsNeeded, self.budget().step_bytes())?;
        }
        Ok(!places.is_empty())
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

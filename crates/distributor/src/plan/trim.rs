//! The trim point: the last batch that no storage server will ask the logs for again.
//!
//! Every owner and every destination holds it back, a dead one too. While a dead owner is in the
//! map its shards have only two durable copies, and the logs are the third of all that is new.
//! It stops counting when its shards have been given to others, which repair sees to, or when an
//! operator has declared it lost. An owner's position says nothing of a shard that it lacks, so the
//! trim point stays while any shard is [stranded](super::stranded).
//!
//! A batch above the trim point may deliver chunks from below it. So logs are told of an earlier
//! batch, from before any such chunked commit can have begun. It is earlier still if a hold asks for that.
//!
//! Which batch is how old is known from samples of the watermark. They are stored now and then, or a
//! distributor would have to last for the whole retention before it could trim anything. Stale ones
//! are still true, and only make the logs keep more. Those that are missing can be read from the logs.

use std::collections::VecDeque;

use ledgerline_host::cursor::LEAP_MIN;
use ledgerline_protocol::{
    BatchId, BatchNumber, Version,
    limits::VERSIONS_PER_SECOND,
    stored::{self, Stored},
    version_line::versions_in,
};
use ledgerline_runtime::Instant;
use serde::{Deserialize, Serialize};

use super::Planner;

/// The trim point moves in about this many steps for each span of the retention.
const STEPS: u64 = 30;
/// Each step of the trim point costs a commit. So in an idle cluster a step waits for this many
/// batches, or for the time of this many steps.
const STEP_BATCHES_MIN: u64 = 20;
const IDLE_STEPS: u64 = 5;
/// While the trim point is held back, expired samples beyond this many are thinned out.
const SAMPLES_MAX: usize = 1024;
/// So many samples are stored at most. Those that are closest to their neighbours are left out.
const SAMPLES_STORED_MAX: usize = 64;
/// So many of the oldest samples are never left out. They tell what logs may have forgotten, which
/// nothing else does after a power cut.
const OLDEST_KEPT: usize = 8;
/// Reports of the watermark can be late, so it may make up for this much time at once without a leap.
const CATCHING_UP_MAX: u64 = VERSIONS_PER_SECOND;

/// What a [`Retention`] leaves for the next distributor.
pub struct Samples {
    pub watermark: BatchId,
    /// Oldest first, each with the version at which it expires.
    pub batches: Vec<(BatchId, Version)>,
}

impl Samples {
    pub const KEY: &[u8] = b"\xff/trim-samples";
}

/// Finds the newest batch that clients have no more questions about.
pub struct Retention {
    versions: u64,
    watermark: BatchId,
    /// Batch ids that are one step apart, and all still within the retention. With each is the
    /// version at which it expires.
    samples: VecDeque<(BatchId, Version)>,
    expired: BatchNumber,
    /// The samples that have expired, from the last that logs may forget.
    batch_ids: VecDeque<BatchId>,
    /// The cluster's version when the trim point last moved.
    trimmed_at: Version,
    /// Likewise, when the samples were last stored.
    stored_at: Version,
    /// Holds keep every batch above this in the logs.
    held_above: Version,
    /// When the watermark was last reported, and how far it could have gone on then without a leap.
    reported: Option<(Instant, u64)>,
}

impl Retention {
    pub fn new(versions: u64) -> Self {
        let (watermark, expired, batch_ids, trimmed_at, stored_at) = Default::default();
        let (samples, held_above) = (VecDeque::new(), Version(u64::MAX));
        Self {
            versions,
            watermark,
            samples,
            expired,
            batch_ids,
            trimmed_at,
            stored_at,
            held_above,
            reported: None,
        }
    }

    pub fn version(&self) -> Version {
        self.watermark.version
    }

    /// Versions count only as far as time has passed, since imports can make any number of short leaps.
    pub fn on_report(&mut self, watermark: BatchId, now: Instant) {
        let step = watermark.version.since(self.version());
        let allowed =
            self.reported.map_or(u64::MAX, |(then, spare)| spare + versions_in(now - then));
        if step <= LEAP_MIN {
            self.postpone(step.saturating_sub(allowed));
        }
        self.reported = Some((now, allowed.saturating_sub(step).min(CATCHING_UP_MAX)));
        self.on_watermark(watermark);
    }

    fn postpone(&mut self, versions: u64) {
        self.samples.iter_mut().for_each(|(_, expiry)| *expiry = expiry.plus(versions));
    }

    fn on_watermark(&mut self, watermark: BatchId) {
        let step = watermark.version.since(self.version());
        if step > LEAP_MIN {
            self.postpone(step);
        }
        self.watermark = self.watermark.max(watermark);
        let present = self.version();
        if self.samples.back().is_none_or(|(last, _)| self.is_steps_past(1, last.version)) {
            self.samples.push_back((self.watermark, present.plus(self.versions)));
        }
        while let Some((batch_id, _)) = self.samples.pop_front_if(|(_, expiry)| *expiry <= present)
        {
            self.expired = batch_id.number;
            self.batch_ids.push_back(batch_id);
        }
        if self.batch_ids.len() > SAMPLES_MAX {
            let later = self.batch_ids.split_off(OLDEST_KEPT);
            self.batch_ids.extend(later.into_iter().step_by(2));
        }
    }

    fn to_store(&self) -> Samples {
        let expired = self.batch_ids.iter().map(|&batch_id| (batch_id, Version(0)));
        let mut batches = Vec::from_iter(expired.chain(self.samples.iter().copied()));
        while batches.len() > SAMPLES_STORED_MAX {
            let gap = |&at: &usize| batches[at + 1].0.version.since(batches[at - 1].0.version);
            let closest = (OLDEST_KEPT..batches.len() - 1).min_by_key(gap);
            batches.remove(closest.expect("there are many"));
        }
        Samples { watermark: self.watermark, batches }
    }

    /// A batch that is more than `margin` versions before all that are above `trim`, or held.
    fn well_before(&self, trim: BatchNumber, margin: u64) -> BatchNumber {
        let is_needed =
            |batch_id: &&BatchId| batch_id.number > trim || batch_id.version > self.held_above;
        let mut batch_ids = self.batch_ids.iter().rev().skip_while(is_needed).peekable();
        let Some(&&last) = batch_ids.peek() else { return BatchNumber(0) };
        let before = batch_ids.find(|batch_id| last.version.since(batch_id.version) >= margin);
        before.map_or(BatchNumber(0), |batch_id| batch_id.number)
    }

    fn is_steps_past(&self, steps: u64, version: Version) -> bool {
        self.version().since(version) > steps * self.versions / STEPS
    }
}

impl Planner {
    /// Goes on from an earlier distributor's samples. If those are so old that the versions may have
    /// leapt since, the time between does not count.
    ///
    /// If the trim point has passed them all, a release that stores none has trimmed since. The logs
    /// would seem to keep every batch from there on, and that could break a hold.
    pub fn restore_samples(&mut self, Samples { watermark, batches }: Samples) {
        if watermark.number < self.committed.trim {
            return;
        }
        let retention = &mut self.retention;
        (retention.watermark, retention.stored_at) = (watermark, watermark.version);
        retention.samples = batches.into();
    }

    pub fn on_holds(&mut self, floor: Version) {
        self.retention.held_above = floor;
    }

    /// Logs must keep the batches above this number, and those above this version.
    pub fn needed_above(&self) -> (BatchNumber, Version) {
        (self.committed.trim, self.retention.held_above)
    }

    /// Takes two batches that were read from the logs in the place of all samples up to the later one,
    /// which must not be above the trim point.
    pub fn on_samples_found(&mut self, [earlier, later]: [BatchId; 2]) {
        assert!(earlier < later, "samples must be in order");
        assert!(later.number <= self.committed.trim, "a sample has not expired");
        let Retention { batch_ids, samples, .. } = &mut self.retention;
        samples.retain(|(batch_id, _)| *batch_id > later);
        batch_ids.retain(|batch_id| *batch_id > later);
        batch_ids.push_front(later);
        batch_ids.push_front(earlier);
    }

    /// No sample is kept from before what logs may forget, so they keep about all that is above this.
    pub fn oldest_sample(&self) -> BatchNumber {
        let Retention { batch_ids, samples, watermark, .. } = &self.retention;
        batch_ids.front().or(samples.front().map(|it| &it.0)).unwrap_or(watermark).number
    }

    pub(super) fn advance_trim(&mut self) {
        // Samples are not stored either: their commits would use up the logs' last room.
        if self.is_holding_back() {
            return;
        }
        let trim = self.durable_everywhere().min(self.retention.expired);
        let steps = if trim < self.map.trim().plus(STEP_BATCHES_MIN) { IDLE_STEPS } else { 1 };
        if trim > self.map.trim() && self.retention.is_steps_past(steps, self.retention.trimmed_at)
        {
            self.retention.trimmed_at = self.retention.version();
            self.map.set_trim(trim);
            let forgettable = self.forgettable();
            self.retention.batch_ids.retain(|batch_id| batch_id.number >= forgettable);
        }
        // A step that is still to be taken will cost a commit anyway, which the samples can share.
        if trim <= self.map.trim()
            && self.retention.is_steps_past(IDLE_STEPS, self.retention.stored_at)
        {
            self.retention.stored_at = self.retention.version();
            let samples = stored::encode(&self.retention.to_store());
            self.map.write(Samples::KEY.into(), Some(samples.into()));
        }
    }

    /// The last batch that logs may forget.
    pub(super) fn forgettable(&self) -> BatchNumber {
        let trim = self.committed.trim;
        let forgettable = self.retention.well_before(trim, self.settings.chunked_versions_max());
        assert!(forgettable <= trim, "logs would forget what storage may still ask for");
        forgettable
    }

    /// The last batch that every owner and destination is known to have made durable.
    fn durable_everywhere(&self) -> BatchNumber {
        let durable = self.map.shares().keys().map(|&node| self.roster.server(node).durable());
        durable.min().flatten().unwrap_or_default()
    }
}

#[derive(Serialize, Deserialize)]
pub struct SamplesLayout {
    /// A number and a version.
    watermark: (u64, u64),
    batches: Vec<((u64, u64), u64)>,
}

impl Stored for Samples {
    const NAME: &'static str = "trim-samples";
    const VERSION: u8 = 1;
    type Layout = SamplesLayout;

    fn to_layout(&self) -> SamplesLayout {
        let pair = |batch_id: BatchId| (batch_id.number.0, batch_id.version.0);
        let batches = self.batches.iter().map(|&(id, expiry)| (pair(id), expiry.0)).collect();
        SamplesLayout { watermark: pair(self.watermark), batches }
    }

    fn from_layout(SamplesLayout { watermark, batches }: SamplesLayout) -> Option<Self> {
        let id =
            |(number, version)| BatchId { number: BatchNumber(number), version: Version(version) };
        let batches = batches.into_iter().map(|(pair, expiry)| (id(pair), Version(expiry)));
        Some(Self { watermark: id(watermark), batches: batches.collect() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledgerline_host::Settings;

    #[test]
    fn a_batch_expires_on_time_under_any_number_of_distributors_and_across_a_leap() {
        let new = || Planner::new(&Settings::default(), 0, BatchNumber(0), Instant::default());
        let mut planner = new();
        for second in 1..300 {
            if second % 3 == 0 {
                let samples = planner.retention.to_store();
                assert!(samples.batches.len() <= SAMPLES_STORED_MAX);
                planner = new();
                planner.restore_samples(samples);
            }
            let leap = if second >= 150 { 1000 } else { 0 };
            let version = Version((second + leap) * VERSIONS_PER_SECOND);
            planner.retention.on_watermark(BatchId { number: BatchNumber(second), version });
            let age = second - planner.retention.expired.0;
            assert!((second.min(30)..45).contains(&age), "{age} s at {second}");
        }
    }

    #[test]
    fn the_next_distributor_knows_what_logs_have_forgotten_however_old_the_hold() {
        let mut retention = Retention::new(300);
        let batch_id =
            |number| BatchId { number: BatchNumber(number), version: Version(11 * number) };
        retention.held_above = batch_id(2).version;
        (1..5000).for_each(|newest| retention.on_watermark(batch_id(newest)));
        let mut next = Retention { held_above: retention.held_above, ..Retention::new(300) };
        next.samples = retention.to_store().batches.into();
        next.on_watermark(batch_id(5000));
        assert_eq!(next.well_before(BatchNumber(4000), 10), BatchNumber(1));
    }

    #[test]
    fn logs_keep_a_margin_before_the_trim_point_however_long_it_is_held_back() {
        let mut retention = Retention::new(300);
        let batch_id =
            |number| BatchId { number: BatchNumber(number), version: Version(10 * number) };
        assert_eq!(retention.well_before(BatchNumber(50), 100), BatchNumber(0), "none is known");
        for newest in 1..5000 {
            retention.on_watermark(batch_id(newest));
            for trim in [newest / 2, newest.saturating_sub(30)] {
                let forgettable = retention.well_before(BatchNumber(trim), 100).0;
                assert!(forgettable <= trim.saturating_sub(10), "{forgettable} for {trim}");
            }
        }
        assert!(retention.well_before(BatchNumber(4960), 100) > BatchNumber(4940));
    }
}

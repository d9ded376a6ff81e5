//! Reading the clock against the versions, for restores to a time.
//!
//! The readings must go on while the store is away, and outlive this node, or nobody could tell later
//! when in that stretch the versions stood still. So they wait in a system key until a stored
//! manifest has them. Each transaction gives one reading, and keeps the one before.
//!
//! A leap of the versions looks like time that has passed if the time of day jumps as far. So a
//! reading is marked unless this process has seen that there was no leap since its last one.

use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    time::Duration,
};

use ledgerline_backup::{
    Error, Result, job,
    manifest::{ClockReading, Entry, Manifest, Page},
};
use ledgerline_host::cursor::{LEAP_MIN, Leaps};
use ledgerline_protocol::{Version, stored};
use ledgerline_runtime::Instant;

use super::{Backup, time_of_day::TimeOfDay};

/// A [`Page`] with only readings of the clock.
const READINGS_KEY: &[u8] = b"\xff/backup/clock";
/// The readings in a window of versions. That makes four a second.
const READINGS_PER_WINDOW: u64 = 20;
/// With so many waiting, the newest replaces the one before, which leaves a longer stretch in doubt.
const READINGS_MAX: usize = 1000;
/// Versions may outrun the monotonic clock by this much without a leap.
const DRIFT_MAX: Duration = Duration::from_millis(100);
/// A guess assumes that its commit reached the sequencer at once. If a read version takes longer than
/// this, every commit may be late by as much, and two guesses would agree on a wrong time.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(200);
/// A standby gets each version later than it was committed. Beyond this lag it takes no readings, and the times
/// in that stretch follow from those on both sides of it, or are in doubt. A stopped site takes none at all.
const STANDBY_LAG_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Readings {
    /// Those that a stored manifest may lack, oldest first.
    waiting: RefCell<Vec<ClockReading>>,
    /// The newest reading, if its commit was slow. The versions may have stood still during that, and
    /// then its time is too early. So it counts only once the next one agrees.
    guess: Cell<Option<ClockReading>>,
    /// The version of the last reading that counted, and when its commit was sent.
    counted: Cell<Option<(Version, Instant)>>,
    /// The version of the newest reading in a stored manifest.
    stored: Cell<Version>,
    time_of_day: TimeOfDay,
}

impl Readings {
    pub async fn keep_reading(&self, backup: &Backup) -> Infallible {
        let host = &backup.host;
        let interval = Duration::from_micros(host.settings.window_versions / READINGS_PER_WINDOW);
        loop {
            // A node that is cut off from the controller may have been replaced without knowing.
            host.controller.wait_until(Option::is_some).await;
            let began = host.runtime.now();
            self.time_of_day.vote(host).await;
            let pause = interval.saturating_sub(host.runtime.now() - began);
            if let Err(error) = self.read(backup).await {
                tracing::debug!(%error, "the backup could not read the clock");
            }
            host.runtime.sleep(pause).await;
        }
    }

    async fn read(&self, backup: &Backup) -> Result<()> {
        let (runtime, last) = (&backup.host.runtime, self.waiting.borrow().last().copied());
        let commit = backup.database.try_run(async |tx| {
            let asked = runtime.now();
            tx.read_version().await?;
            let is_near = runtime.now() - asked <= ROUND_TRIP_MAX;
            let page = tx.get(READINGS_KEY).await?.map(|page| stored::decode(&page)).transpose()?;
            let entries = page.map_or(Vec::new(), |Page(entries)| entries);
            let mut waiting = Vec::from_iter(entries.iter().filter_map(Entry::reading));
            self.waiting.borrow().iter().for_each(|own| append(&mut waiting, *own));
            waiting.retain(|reading| reading.version > self.stored.get());
            let page = Page(waiting.iter().copied().map(Entry::Clock).collect());
            tx.set(READINGS_KEY, stored::encode(&page));
            Ok::<_, Error>((waiting, self.time_of_day.now(runtime), runtime.now(), is_near, tx))
        });
        let (mut waiting, sent, sent_at, is_near, tx) = commit.await?;
        let version = tx.committed().expect("it wrote something").version;
        let answered = self.time_of_day.now(runtime);
        let lag = job::standby_lag(&backup.database).await;
        if lag.is_none_or(|lag| lag > STANDBY_LAG_MAX) {
            self.guess.take();
            self.waiting.replace(waiting);
            return Ok(());
        }
        let (follows_leap, guess) =
            (self.may_have_leapt(backup, version).await?, self.guess.take());
        // A primary that has been replaced still commits its own keys, while the other site serves.
        if !backup.host.confirm_site().await {
            self.waiting.replace(waiting);
            return Ok(());
        }
        let reading = ClockReading::of_commit(version, sent, answered, guess.or(last));
        if let Some(guess) = guess.filter(|guess| guess.agrees_with(reading)) {
            append(&mut waiting, ClockReading { follows_leap, ..guess });
        }
        if reading.is_guess(answered) {
            self.guess.set(is_near.then_some(reading));
        } else {
            append(&mut waiting, ClockReading { follows_leap, ..reading });
            self.counted.set(Some((version, sent_at)));
        }
        self.waiting.replace(waiting);
        Ok(())
    }

    /// Whether there may be a leap between the last reading that counted and `present`. The monotonic
    /// clock shows leaps of any size. The cluster's record has the large ones, should that clock jump too.
    async fn may_have_leapt(&self, backup: &Backup, present: Version) -> Result<bool> {
        let Some((last, then)) = self.counted.get() else { return Ok(true) };
        if present.time_since(last) > backup.host.runtime.now() - then + DRIFT_MAX {
            return Ok(true);
        }
        let leaps = backup.database.run(async |tx| Leaps::read(&tx).await);
        Ok(present.since(last) > LEAP_MIN && leaps.await?.skipped.iter().any(|(_, to)| *to > last))
    }

    pub fn add_to(&self, manifest: &mut Manifest) {
        self.waiting.borrow().iter().for_each(|reading| manifest.add_clock(*reading));
    }

    pub fn on_stored(&self, manifest: &Manifest) {
        self.stored.set(manifest.clock.map_or(Version(0), |(newest, _)| newest.version));
    }
}

/// Adds a reading. Of those that agree, only the first and the last stay.
fn append(readings: &mut Vec<ClockReading>, new: ClockReading) {
    let is_full = readings.len() >= READINGS_MAX;
    match &mut readings[..] {
        [.., last] if new.version <= last.version => {}
        [.., last] if is_full => {
            *last = ClockReading { follows_leap: last.follows_leap || new.follows_leap, ..new }
        }
        [.., first, last] if first.is_continued_by(*last) && first.is_continued_by(new) => {
            *last = new
        }
        _ => readings.push(new),
    }
}

//! Reading the clock against the versions, for restores to a time.
//!
//! The readings must go on while the store is away, and outlive this node, or nobody could tell later
//! when in that stretch the versions stood still. So they wait in a system key until a stored
//! manifest has them. Each transaction gives one reading, and keeps the one before.

use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    time::Duration,
};

use ledgerline_backup::{
    Error, Result,
    manifest::{ClockReading, Entry, Manifest, Page},
};
use ledgerline_protocol::{Version, stored};

use super::Backup;

/// A [`Page`] with only readings of the clock.
const READINGS_KEY: &[u8] = b"\xff/backup/clock";
/// The readings in a window of versions. That makes four a second.
const READINGS_PER_WINDOW: u64 = 20;
/// With so many waiting, the newest replaces the one before, which leaves a longer stretch in doubt.
const READINGS_MAX: usize = 1000;

#[derive(Default)]
pub struct Readings {
    /// Those that a stored manifest may lack, oldest first.
    waiting: RefCell<Vec<ClockReading>>,
    /// The newest reading, if its commit was slow. The versions may have stood still during that, and
    /// then its time is too early. So it counts only once the next one agrees.
    guess: Cell<Option<ClockReading>>,
    /// The version of the newest reading in a stored manifest.
    stored: Cell<Version>,
}

impl Readings {
    pub async fn keep_reading(&self, backup: &Backup) -> Infallible {
        let host = &backup.host;
        let interval = Duration::from_micros(host.settings.window_versions / READINGS_PER_WINDOW);
        loop {
            // A node that is cut off from the controller may have been replaced without knowing.
            host.controller.wait_until(Option::is_some).await;
            if let Err(error) = self.read(backup).await {
                tracing::debug!(%error, "the backup could not read the clock");
            }
            host.runtime.sleep(interval).await;
        }
    }

    async fn read(&self, backup: &Backup) -> Result<()> {
        let (runtime, last) = (&backup.host.runtime, self.waiting.borrow().last().copied());
        let commit = backup.database.try_run(async |tx| {
            let page = tx.get(READINGS_KEY).await?.map(|page| stored::decode(&page)).transpose()?;
            let entries = page.map_or(Vec::new(), |Page(entries)| entries);
            let mut waiting = Vec::from_iter(entries.iter().filter_map(Entry::reading));
            last.into_iter().for_each(|last| append(&mut waiting, last));
            waiting.retain(|reading| reading.version > self.stored.get());
            let page = Page(waiting.iter().copied().map(Entry::Clock).collect());
            tx.set(READINGS_KEY, stored::encode(&page));
            Ok::<_, Error>((waiting, runtime.unix_time(), tx))
        });
        let (mut waiting, sent, tx) = commit.await?;
        let version = tx.committed().expect("it wrote something").version;
        let (answered, guess) = (runtime.unix_time(), self.guess.take());
        let reading = ClockReading::of_commit(version, sent, answered, guess.or(last));
        if let Some(guess) = guess.filter(|guess| guess.agrees_with(reading)) {
            append(&mut waiting, guess);
        }
        if reading.is_guess(answered) {
            self.guess.set(Some(reading));
        } else {
            append(&mut waiting, reading);
        }
        self.waiting.replace(waiting);
        Ok(())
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
        [.., first, last] if is_full || (first.agrees_with(*last) && first.agrees_with(new)) => {
            *last = new
        }
        _ => readings.push(new),
    }
}

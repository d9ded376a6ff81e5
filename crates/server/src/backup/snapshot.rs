//! Having all keys read into range files, snapshot after snapshot, slowly enough not to disturb
//! applications.
//!
//! Several workers each copy a *piece* of the keys, and take the next when they are done. Their files
//! join the manifest in key order, so one key says how far an unfinished snapshot has got.

use std::{cell::RefCell, collections::BTreeMap, convert::Infallible, time::Duration};

use futures::{TryStreamExt, stream};
use ledgerline_backup::{Error, Result, manifest::Object};
use ledgerline_protocol::{
    Key, KeyRange, Version,
    messages::backup::{Task, TaskReport},
};
use ledgerline_runtime::race;

use super::{session::Session, workers::Placement};

/// A restore replays the log since its snapshot. A new snapshot is due when that log is this many
/// times the size of the last, and this many files long.
const LOG_RATIO_MAX: u64 = 2;
const LOG_FILES_MIN: u64 = 32;
/// What one worker should read, and the least default rate.
const WORKER_BYTES_PER_SECOND: u64 = 32_000_000;
/// The default rate takes this long. A snapshot gives way to applications until it is [`SLACK`] behind
/// that, which leaves an hour of half a day for failures.
const DURATION: Duration = Duration::from_hours(9);
const SLACK: Duration = Duration::from_hours(2);
/// Each worker gets at least this many pieces, so that all end at about the same time.
const PIECES_PER_WORKER: u64 = 8;
const SHARDS_CUT_AT_ONCE: usize = 16;
/// No piece is begun while this many files wait for an earlier one.
const FILES_WAITING_MAX: usize = 16_384;

struct Snapshot<'a> {
    session: &'a Session<'a>,
    data_bytes: u64,
    workers: u64,
    bytes_per_second: u64,
    /// The files that the manifest cannot take yet, by their first keys, with their ends.
    waiting: RefCell<BTreeMap<Key, (Key, Object)>>,
}

impl Session<'_> {
    pub async fn take_snapshots(&self) -> Result<Infallible> {
        loop {
            self.ticks.wait_until(|_| self.is_snapshot_due()).await;
            let snapshot = self.plan_snapshot().await;
            let is_outgrown = async {
                loop {
                    self.backup.host.runtime.sleep(super::window(&self.backup.host)).await;
                    let fresh = self.plan_snapshot().await;
                    let is_too_slow = snapshot.bytes_per_second < fresh.bytes_per_second / 10 * 9;
                    if is_too_slow || 2 * snapshot.workers <= fresh.workers {
                        return Ok(());
                    }
                }
            };
            race(snapshot.take(), is_outgrown).await?;
        }
    }

    /// The pace for the rest of a snapshot, by the cluster's present size.
    async fn plan_snapshot(&self) -> Snapshot<'_> {
        self.workers.survey().await;
        let (schedule, data_bytes) = (self.job.schedule, self.workers.data_bytes());
        let rate = schedule.snapshot_bytes_per_second.map_or(default_rate(data_bytes), u64::from);
        let workers =
            schedule.workers.map_or(rate.div_ceil(WORKER_BYTES_PER_SECOND), |it| it.get().into());
        // Each piece costs some round trips, so little data is read sooner as one.
        let workers = workers.min(data_bytes / self.backup.file_bytes() as u64).max(1);
        let (workers, waiting) = (workers.min(self.workers.available() as u64), RefCell::default());
        Snapshot { session: self, data_bytes, workers, bytes_per_second: rate, waiting }
    }

    /// The time that the log covers from `version` on.
    fn logged_since(&self, version: Version) -> Duration {
        let end = self.manifest.borrow().logged_through.unwrap_or_default();
        let status = self.backup.status.borrow();
        status.as_ref().map_or(Duration::ZERO, |(it, _)| it.leaps.time_between(version, end))
    }

    fn is_snapshot_due(&self) -> bool {
        let manifest = self.manifest.borrow();
        let Some(last) = manifest.current_snapshot() else { return true };
        let age = self.logged_since(last.first);
        let log_bytes_max =
            (LOG_RATIO_MAX * last.bytes).max(LOG_FILES_MIN * self.backup.file_bytes() as u64);
        manifest.unfinished.is_some()
            || age >= self.job.schedule.snapshot_interval
            || manifest.logged_bytes - last.logged_bytes >= log_bytes_max
    }
}

fn default_rate(data_bytes: u64) -> u64 {
    (data_bytes / DURATION.as_secs()).max(WORKER_BYTES_PER_SECOND)
}

impl Snapshot<'_> {
    async fn take(&self) -> Result<()> {
        let rest = KeyRange::new(self.session.manifest.borrow().next_key(), KeyRange::USER.end);
        let pieces = stream::try_unfold(rest, async |rest| {
            if rest.is_empty() {
                return Ok::<_, Error>(None);
            }
            let pieces = self.first_pieces(&rest).await?;
            let begin = pieces.last().map_or(rest.begin, |last| last.end.clone());
            Ok(Some((stream::iter(pieces.into_iter().map(Ok)), KeyRange::new(begin, rest.end))))
        });
        let copy = |piece| self.copy_piece(piece);
        pieces.try_flatten().try_for_each_concurrent(self.workers as usize, copy).await
    }

    /// Cuts the start of `rest` into pieces, none of which is larger than a shard.
    async fn first_pieces(&self, rest: &KeyRange) -> Result<Vec<KeyRange>> {
        if self.workers == 1 {
            return Ok(vec![rest.clone()]);
        }
        let backup = self.session.backup;
        let bytes =
            (self.data_bytes / (PIECES_PER_WORKER * self.workers)).max(backup.file_bytes() as u64);
        let cuts = backup.database.run(async |tx| {
            let shards = tx.first_locations(rest.clone(), SHARDS_CUT_AT_ONCE).await?;
            let end = shards.last().map_or(&rest.end, |last| (&last.range.end).min(&rest.end));
            tx.split_points(KeyRange::new(rest.begin.clone(), end.clone()), bytes).await
        });
        let mut cuts = cuts.await?;
        cuts.sort();
        cuts.dedup();
        Ok(cuts.windows(2).map(|pair| KeyRange::new(pair[0].clone(), pair[1].clone())).collect())
    }

    async fn copy_piece(&self, mut rest: KeyRange) -> Result<()> {
        let Session { ticks, workers, manifest, .. } = self.session;
        let has_room = || self.waiting.borrow().len() < FILES_WAITING_MAX;
        ticks.wait_until(|_| has_room() || manifest.borrow().next_key() == rest.begin).await;
        let (bytes_per_second, mut failures) = (self.bytes_per_second / self.workers, 0);
        while !rest.is_empty() {
            workers.survey().await;
            let is_own = self.workers == 1 || failures >= 2;
            let placement = if is_own { Placement::OwnNode } else { Placement::AnyNode };
            let (range, yields) = (rest.clone(), self.is_on_time());
            let task = |writer| Task::CopyRows { writer, range, bytes_per_second, yields };
            let mut task = self.session.start_task(placement, task);
            while !rest.is_empty() && (!yields || self.is_on_time()) {
                match task.next().await {
                    Ok(TaskReport::Copied { end, file }) => {
                        assert!(rest.begin < end && end <= rest.end, "a file outside its piece");
                        self.add(std::mem::replace(&mut rest.begin, end.clone()), end, file);
                        failures = 0;
                    }
                    Ok(_) => {}
                    Err(failure) => {
                        workers.on_failure(failure)?;
                        failures += 1;
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    fn add(&self, begin: Key, end: Key, file: Object) {
        let (mut manifest, mut waiting) =
            (self.session.manifest.borrow_mut(), self.waiting.borrow_mut());
        waiting.insert(begin, (end, file));
        while let Some((begin, (end, file))) = waiting.remove_entry(&manifest.next_key()) {
            manifest.add_range(begin, end, file);
        }
    }

    fn is_on_time(&self) -> bool {
        let manifest = self.session.manifest.borrow();
        let Some((begun, _)) = &manifest.unfinished else { return true };
        let done = (begun.bytes as f64 / self.data_bytes.max(1) as f64).min(1.0);
        let age = self.session.logged_since(begun.first);
        age <= DURATION.mul_f64(done) + SLACK
    }
}

//! Having the commit stream copied into log files, in *parts*: key ranges that each have a worker.
//!
//! All parts end a file at the same batch, every two seconds of versions, which ends a *round*. The
//! manifest takes only whole rounds. So it never has one part's commits without another's, and after
//! any round the parts can be cut anew, or given to other nodes. After a surge, one part could take many seconds to
//! finish a round. So that round is begun again with better parts. A part that is late goes on at another node.

use std::{cell::RefCell, collections::VecDeque, future::pending};

use futures::{FutureExt, future::try_join_all};
use ledgerline_backup::{Result, manifest::LogFile, parts::cut_evenly};
use ledgerline_protocol::{
    Key, KeyRange, Version,
    messages::backup::{Task, TaskReport},
};
use ledgerline_runtime::{Signal, probe, provoke, race};

use super::{
    session::{IDLE_TICKS, Session},
    worker::ends_round,
    workers::{Failure, Placement, Running},
};

const TICKS_PER_ROUND: u32 = 2;
/// A part should fill about this many files in a round: 23 MB/s with 2 GiB of memory, and at most
/// 64 MB/s. Its worker is then mostly idle, and catches up quickly.
const FILES_PER_ROUND: u64 = 8;
/// A round may be begun again once a part has filled so many, and twice as many after each time in a row.
const OUTGROWN_FILES: usize = 2 * FILES_PER_ROUND as usize;
/// A load that outgrows one part may be about to grow tenfold, and a part that falls behind costs the logs
/// much. So it gets at least a worker for each so many nodes.
const NODES_FOR_EACH_PART: usize = 4;
/// Parts are cut by the traffic of this many rounds, and then kept for as long.
const ROUNDS_MEASURED: usize = 3;
/// The backup counts commits as lost once the logs have yielded nothing for this multiple of
/// `replace_after`.
const STALL_WAITS: u32 = 2;
const PATIENCE_TICKS_MAX: u32 = 64;

enum Interruption {
    /// The next commits are lost.
    Gap,
    Failed(Failure),
    /// The round is to be begun again, with these parts.
    Outgrown(Vec<KeyRange>),
}

struct Part<'a> {
    range: &'a KeyRange,
    task: Running<'a>,
    /// How long its rounds may take beyond the others'.
    patience_ticks: u32,
}

/// What one part has copied in one round.
#[derive(Default)]
struct Round {
    through: Version,
    files: Vec<LogFile>,
    /// Keys that were written, each with the bytes that it stands for.
    sample: Vec<(Key, u64)>,
}

impl Session<'_> {
    /// Copies the commits that the manifest lacks. Returns `Ok` only when the next ones are lost,
    /// which leaves a gap.
    pub async fn copy_log(&self) -> Result<()> {
        let (mut parts, mut last_failed_at) = (vec![KeyRange::USER], None);
        let mut files_max = OUTGROWN_FILES;
        loop {
            match self.copy_parts(&parts, &mut files_max).await {
                Ok(better) => parts = better,
                Err(Interruption::Outgrown(better)) => {
                    probe("backup: began a round again, with other parts");
                    (parts, files_max) = (better, files_max.saturating_mul(2));
                }
                Err(Interruption::Gap) => return Ok(()),
                Err(Interruption::Failed(failure)) => {
                    self.workers.on_failure(failure)?;
                    // Two failures at one version suggest that the logs or the store are at fault.
                    // Only the leader's own node judges that.
                    let reached = self.manifest.borrow().logged_through;
                    if std::mem::replace(&mut last_failed_at, reached) == reached {
                        parts = vec![KeyRange::USER];
                    }
                }
            }
        }
    }

    /// Copies round after round, until other parts would be better.
    async fn copy_parts(
        &self,
        parts: &[KeyRange],
        files_max: &mut usize,
    ) -> Result<Vec<KeyRange>, Interruption> {
        let mut after = self.manifest.borrow().logged_through.expect("the log has begun");
        let placement = if parts.len() == 1 { Placement::OwnNode } else { Placement::AnyNode };
        let mut tasks = Vec::from_iter(parts.iter().map(|range| Part {
            range,
            task: self.start_part(placement, range, after),
            patience_ticks: 1,
        }));
        let mut samples = VecDeque::new();
        loop {
            let begun = |_| RefCell::new(Round { through: after, ..Round::default() });
            let (rounds, most_files) = (Vec::from_iter(parts.iter().map(begun)), Signal::new(0));
            let unfinished = Signal::new(parts.len());
            let read = tasks.iter_mut().zip(&rounds).map(async |(part, round)| {
                let others = unfinished.wait_until(|left| 2 * left <= parts.len());
                self.read_in_time(part, round, &most_files, others).await?;
                unfinished.update(|left| *left -= 1);
                Ok(())
            });
            let outgrown = async {
                let is_provoked =
                    *files_max == OUTGROWN_FILES && provoke("backup: took a part for outgrown");
                let files_max = if is_provoked { 1 } else { *files_max };
                most_files.wait_until(|files| *files >= files_max).await;
                let sample =
                    rounds.iter().flat_map(|it| self.foresee(&it.borrow(), after)).collect();
                let Some(better) = self.better_parts(parts, &VecDeque::from([sample])).await else {
                    return pending().await;
                };
                // With no other part to match, a round may end with any file.
                if let [only] = &rounds[..] {
                    let Round { through, files, .. } = only.take();
                    self.manifest.borrow_mut().add_log(after, through, files);
                }
                Err(Interruption::Outgrown(better))
            };
            race(try_join_all(read), outgrown).await?;
            *files_max = OUTGROWN_FILES;
            let rounds = Vec::from_iter(rounds.into_iter().map(RefCell::into_inner));
            let (mut files, mut sample) = (Vec::new(), Vec::new());
            let through = rounds[0].through;
            for round in rounds {
                assert_eq!(round.through, through, "parts must end a round at the same batch");
                files.extend(round.files);
                sample.extend(round.sample);
            }
            self.manifest.borrow_mut().add_log(after, through, files);
            after = through;
            samples.truncate(ROUNDS_MEASURED - 1);
            samples.push_front(sample);
            if (parts.len() == 1 || samples.len() == ROUNDS_MEASURED)
                && let Some(better) = self.better_parts(parts, &samples).await
            {
                probe("backup: cut its log into other parts");
                return Ok(better);
            }
        }
    }

    fn start_part(&self, placement: Placement, range: &KeyRange, after: Version) -> Running<'_> {
        let (range, round_versions) = (range.clone(), self.round_versions());
        self.start_task(placement, |writer| Task::CopyLog { writer, range, after, round_versions })
    }

    /// The whole backup is as far behind as its slowest worker. So if the round has not ended soon after it has for half of
    /// the `others`, another node takes over from the last file, and a third if that is late too.
    /// Should the part itself be too large, that grows rare.
    async fn read_in_time<'a>(
        &'a self,
        Part { range, task, patience_ticks }: &mut Part<'a>,
        round: &RefCell<Round>,
        most_files: &Signal<usize>,
        others: impl Future<Output = ()>,
    ) -> Result<(), Interruption> {
        let wait = |ticks: u32| self.backup.host.runtime.sleep(self.backup.tick() * ticks);
        let late = async {
            others.await;
            if !provoke("backup: took a worker for late") {
                wait(*patience_ticks).await;
            }
            None
        };
        let read = race(self.read_round(task, range, round, most_files).map(Some), late).await;
        if let Some(outcome) = read {
            *patience_ticks = patience_ticks.div_ceil(2);
            return outcome;
        }
        loop {
            probe("backup: gave a late part to another node");
            self.workers.on_late(task);
            *patience_ticks = PATIENCE_TICKS_MAX.min(4 * *patience_ticks);
            *task = self.start_part(Placement::AnyNode, range, round.borrow().through);
            let read = self.read_round(task, range, round, most_files).map(Some);
            // A round that no node ends in time must still end.
            let late = async {
                if *patience_ticks == PATIENCE_TICKS_MAX {
                    pending::<()>().await;
                }
                wait(*patience_ticks).await;
                None
            };
            if let Some(outcome) = race(read, late).await {
                return outcome;
            }
        }
    }

    fn round_versions(&self) -> u64 {
        (self.backup.tick() * TICKS_PER_ROUND).as_micros() as u64
    }

    /// The sample that a `round` which began `after` a version would have at its end, at its rate so far.
    fn foresee(&self, round: &Round, after: Version) -> Vec<(Key, u64)> {
        let times = (self.round_versions() / round.through.since(after).max(1)).max(1);
        round.sample.iter().map(|(key, bytes)| (key.clone(), bytes.saturating_mul(times))).collect()
    }

    async fn read_round(
        &self,
        task: &mut Running<'_>,
        range: &KeyRange,
        round: &RefCell<Round>,
        most_files: &Signal<usize>,
    ) -> Result<(), Interruption> {
        let limit = STALL_WAITS * self.settings().replace_after;
        let ticks_max = limit.div_duration_f64(self.backup.tick()).ceil() as u64 + IDLE_TICKS;
        let (after, mut fed_at) = (round.borrow().through, self.ticks.get());
        while !ends_round(after, round.borrow().through, self.round_versions()) {
            match task.next().await.map_err(Interruption::Failed)? {
                TaskReport::Logged { through, file, sample } => {
                    let round = &mut *round.borrow_mut();
                    let after = std::mem::replace(&mut round.through, through);
                    if let Some(file) = file {
                        let bytes = file.content_bytes / sample.len().max(1) as u64;
                        round.sample.extend(sample.into_iter().map(|key| (key, bytes)));
                        round.files.push(LogFile { after, range: range.clone(), file });
                        most_files.update(|most| *most = round.files.len().max(*most));
                    }
                }
                TaskReport::Trimmed => return Err(Interruption::Gap),
                // The cluster has committed all this while, so every log that had them has lost its disk.
                TaskReport::Alive { is_starved: true } if self.ticks.get() > fed_at + ticks_max => {
                    probe("backup: gave up waiting for the logs");
                    return Err(Interruption::Gap);
                }
                TaskReport::Alive { is_starved: true } => continue,
                _ => {}
            }
            fed_at = self.ticks.get();
        }
        Ok(())
    }

    /// Other parts, if the traffic in the `samples` of the last rounds is worth the change.
    async fn better_parts(
        &self,
        parts: &[KeyRange],
        samples: &VecDeque<Vec<(Key, u64)>>,
    ) -> Option<Vec<KeyRange>> {
        let sample = Vec::from_iter(samples.iter().flatten().cloned());
        let bytes: u64 = sample.iter().map(|(_, bytes)| bytes).sum();
        let part_bytes = FILES_PER_ROUND * (self.backup.file_bytes() * samples.len()) as u64;
        let needed_for = |bytes: u64| match self.job.schedule.workers {
            Some(count) => count.get() as usize,
            None if bytes <= part_bytes => 1,
            None => (bytes.div_ceil(part_bytes) as usize)
                .max(self.workers.available() / NODES_FOR_EACH_PART),
        };
        let is_provoked = provoke("backup: cuts its log anew");
        if needed_for(bytes) == 1 && parts.len() == 1 && !is_provoked {
            return None;
        }
        self.workers.survey().await;
        let needed = needed_for(bytes) + 2 * usize::from(is_provoked);
        let heaviest = |parts: &[KeyRange]| {
            let mut loads = vec![0; parts.len()];
            for (key, bytes) in &sample {
                loads[parts.partition_point(|part| part.begin <= key) - 1] += bytes;
            }
            loads.into_iter().max().unwrap_or(0)
        };
        let better =
            cut_evenly(&KeyRange::USER, sample.clone(), needed.min(self.workers.available()));
        // With a margin, since the nodes that are available come and go.
        let most = needed_for(2 * bytes) * 5 / 4;
        let are_too_many = parts.len() > most.min(self.workers.available());
        let is_worth_it = 3 * heaviest(&better) < 2 * heaviest(parts);
        Some(better)
            .filter(|better| (are_too_many || is_worth_it || is_provoked) && better != parts)
    }
}

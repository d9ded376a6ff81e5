//! Fetching committed batches from a team: those that are damaged here, and those that the controller wants
//! another copy of (`controller/src/short_teams.rs`). They are written like any others.
//!
//! No recovery can be misled by such a copy:
//!
//! - Only a batch that is known to be committed is fetched: up to the log's own filed mark, or to the chosen end of a
//!   retired generation. A generation has one batch of each number, so any copy is the right one.
//! - So the tail of a seal reply never gains a batch, and its watermark stays one that was committed.
//! - A log joins only a retired team, whose end is chosen, and its stripe is sealed from the start. It never
//!   acknowledges a batch, confirms a read version, or claims to have run without a break.
//! - Until its team names it, it is [not taken for a member](super::unnamed) that has moved.

use std::{cell::Cell, ops::RangeInclusive, rc::Rc, time::Duration};

use futures::channel::oneshot;
use ledgerline_protocol::{
    BatchNumber, LogSet, Process,
    messages::log::{Batch, FetchRun, Fill, Marks, Memory, Stripe},
};

use ledgerline_rpc::Peer;

use super::{
    Log, UPKEEP_INTERVAL, Waiter,
    frame::Frame,
    id_of,
    replica::Replica,
    runs::{self, RUN_BYTES, weight},
};

/// A log stops filling a stripe when it has not been asked to for this long.
const FILL_FOR: Duration = Duration::from_secs(5);
const BYTES_PER_SECOND: u64 = 32 << 20;
/// After so many runs, the other stripes have their turn.
const RUNS_IN_A_ROW_MAX: usize = 64;

impl Log {
    /// `None` if the log cannot take the stripe.
    pub(super) fn on_fill(&self, Fill { generation, team }: Fill) -> Option<()> {
        let cluster_state = self.host.cluster_state().filter(|_| self.has_room_for_copies())?;
        let logs = cluster_state.retired.iter().find(|logs| logs.generation == generation)?;
        let stripe = Stripe::all_of(logs).find(|stripe| stripe.team() == team)?;
        let until = self.host.runtime.now() + FILL_FOR;
        if let Some(replica) = self.replica_for(generation, team) {
            replica.fill_until.set(until);
            return Some(());
        }
        // It takes one new stripe at a time, after those of its own teams.
        let (others, named) =
            (self.replicas_of(generation), Vec::from_iter(self.teams_named_in(logs)));
        let teams = others.iter().map(|other| other.stripe.team());
        (named.contains(&team) || teams.eq(named)).then_some(())?;
        others.iter().for_each(|other| other.fill_until.set(until));
        for other in &others {
            self.is_whole(other, other.committed_end(&cluster_state)?).then_some(())?;
        }
        let replica = Replica::new(stripe, Memory::FromDisk, None, false);
        replica.fill_until.set(until);
        self.unnamed.insert(generation, Some(team).filter(|_| !others.is_empty()));
        self.replicas.borrow_mut().insert((generation, team), replica);
        Some(())
    }

    pub(super) fn teams_named_in(&self, logs: &LogSet) -> impl Iterator<Item = usize> {
        let own = &self.host.info.process;
        let is_own = |log: &Process| log.address == own.address && log.machine == own.machine;
        (0..logs.teams.len()).filter(move |&team| logs.teams[team].iter().any(is_own))
    }

    fn has_room_for_copies(&self) -> bool {
        self.disk_health.error().is_none()
            && self.host.settings.has_room_for_copies(self.disk.free_bytes())
    }

    pub(super) async fn repair(self: Rc<Self>) {
        loop {
            let mut has_copied = false;
            let replicas = Vec::from_iter(self.replicas.borrow().values().cloned());
            for replica in replicas {
                let copied = Cell::new(0);
                self.repair_stripe(&replica, &copied).await;
                has_copied |= copied.get() > 0;
            }
            if !has_copied {
                self.host.runtime.tick(UPKEEP_INTERVAL).await;
            }
        }
    }

    /// Ends when nothing is left that can be had now, or after [`RUNS_IN_A_ROW_MAX`] have been `copied`.
    async fn repair_stripe(&self, replica: &Replica, copied: &Cell<usize>) -> Option<()> {
        let (runtime, mut from) = (&self.host.runtime, BatchNumber(0));
        self.next_lack(replica, from)?;
        let mut teammates = self.teammates(replica)?;
        while copied.get() < RUNS_IN_A_ROW_MAX && !teammates.is_empty() {
            let (lack, began) = (self.next_lack(replica, from)?, runtime.now());
            let run = self.fetch_run(replica, &lack, &mut teammates).await;
            let bytes = run.iter().map(weight).sum::<usize>() as u64;
            from = run.last().map_or(*lack.end(), |batch| batch.batch_id.number).next();
            if !run.is_empty() {
                self.write_copies(replica, run).await?;
                copied.update(|copied| copied + 1);
            }
            let nanos = bytes.max(RUN_BYTES as u64 / 8) * 1_000_000_000 / BYTES_PER_SECOND;
            runtime.sleep((began + Duration::from_nanos(nanos)) - runtime.now()).await;
        }
        Some(())
    }

    /// The next run of committed batches that the log should fetch.
    fn next_lack(
        &self,
        replica: &Replica,
        from: BatchNumber,
    ) -> Option<RangeInclusive<BatchNumber>> {
        let cluster_state = self.host.cluster_state()?;
        let end = replica.committed_end(&cluster_state)?;
        let (coverage, from) = (replica.coverage.borrow(), from.max(self.trim.get().next()));
        let is_filling = self.host.runtime.now() < replica.fill_until.get();
        let gap = coverage.next_gap(from, end).filter(|_| is_filling);
        let first =
            gap.into_iter().chain(coverage.next_damage(from, end)).min_by_key(|it| *it.start());
        first.filter(|_| self.has_room_for_copies())
    }

    /// In the order in which to ask them.
    fn teammates(&self, replica: &Replica) -> Option<Vec<Peer>> {
        let (cluster_state, stripe) = (self.host.cluster_state()?, replica.stripe);
        let logs = cluster_state.log_sets().find(|logs| logs.generation == stripe.generation)?;
        let mut team =
            Vec::from_iter(logs.teams.get(stripe.team())?.iter().map(|it| it.address.clone()));
        let first = self.host.runtime.random_below(team.len());
        team.rotate_left(first);
        team.retain(|address| address != self.host.address());
        let suspects = self.host.directives.get().suspects;
        team.sort_by_key(|address| suspects.iter().any(|suspect| suspect.address == *address));
        Some(team.iter().map(|it| self.host.rpc.separate().peer(it).in_background()).collect())
    }

    /// The beginning of `lack`, from the first teammate that has it. Those that do not answer are struck off.
    async fn fetch_run(
        &self,
        replica: &Replica,
        lack: &RangeInclusive<BatchNumber>,
        teammates: &mut Vec<Peer>,
    ) -> Vec<Batch> {
        let (stripe, first, last) = (replica.stripe, *lack.start(), *lack.end());
        let request = FetchRun { generation: stripe.generation, team: stripe.team(), first, last };
        let is_as_asked = |run: &[Batch]| {
            let numbers = (first.0..=last.0).step_by(stripe.stride.get() as usize).take(run.len());
            run.iter().map(|batch| batch.batch_id.number.0).eq(numbers)
        };
        let mut place = 0;
        while let Some(teammate) = teammates.get(place) {
            match runs::fetch(&self.host.runtime, teammate, &request).await {
                Some(run) if run.is_empty() => place += 1,
                Some(run) if is_as_asked(&run) => return run,
                _ => _ = teammates.remove(place),
            }
        }
        Vec::new()
    }

    /// Ends once the batches are durable. Only then does the log count them as its own.
    async fn write_copies(&self, replica: &Replica, run: Vec<Batch>) -> Option<()> {
        self.unnamed.save(&*self.disk, id_of(replica.stripe)).await.ok()?;
        let mut last_written = None;
        for batch in run {
            replica.agrees_with(batch.batch_id).then_some(())?;
            replica.raise(Marks::at(batch.batch_id));
            let (watermark, batch) = (replica.filed.get(), Some(Rc::new(batch)));
            let frame = Frame { stripe: replica.stripe, watermark, batch };
            let (sender, written) = oneshot::channel();
            self.queue(frame, None, Waiter::Copy(sender));
            last_written = Some(written);
        }
        last_written?.await.ok()?.ok()
    }
}

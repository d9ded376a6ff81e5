//! Finding out, without a pause in commits, whether a node would do for a role.
//!
//! Its heartbeats prove only one link. In a trial it calls every node that it would work with, and
//! each of them calls it. That uses the very connections that the roles will, so it also waits out
//! any that are still backing off after a partition.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use futures::future::{join_all, try_join_all};
use ledgerline_protocol::{Address, Process, messages::control::Reach};
use ledgerline_runtime::probe;

use super::{
    Controller,
    probation::Charge,
    roster::{Health, Member},
};

const TRIALS_EVERY: Duration = Duration::from_millis(250);
const TRIALS_AT_ONCE: usize = 16;
const RETRIAL_AFTER: Duration = Duration::from_secs(1);

impl Controller {
    /// Ends the probations of the nodes that are well again.
    pub(super) async fn hold_trials(self: Rc<Self>) {
        let runtime = &self.host.runtime;
        loop {
            runtime.sleep(TRIALS_EVERY).await;
            let due = self.due_for_trial();
            // Of two that cannot reach each other, only the first must be pardoned.
            let trials = (0..due.len()).map(|place| self.try_links(&due[place], &due[..place]));
            let verdicts = join_all(trials).await;
            let now = runtime.now();
            for (node, is_well) in due.iter().zip(verdicts) {
                let retrial = now + RETRIAL_AFTER.mul_f64(0.5 + runtime.random_fraction());
                self.roster.update(|roster| match is_well {
                    true => roster.probations.pardon(node, now),
                    false => roster.probations.adjourn(node, retrial),
                });
                probe(match is_well {
                    true => "controller: a node passed its trial",
                    false => "controller: a node failed its trial",
                });
                self.stir();
            }
        }
    }

    /// Those that have waited longest, with the least blamed first.
    fn due_for_trial(&self) -> Vec<Address> {
        self.roster.read(|roster| {
            let is_ready = |member: &Member| member.is_up() && !member.is_starved();
            let due = roster.probations.due(self.host.runtime.now());
            let mut due: Vec<_> =
                due.filter(|(node, _)| roster.get(node).is_some_and(is_ready)).collect();
            due.sort_by_key(|&(_, since)| since);
            due.truncate(TRIALS_AT_ONCE);
            due.sort_by_key(|(node, _)| roster.probations.blame_of(node));
            due.into_iter().map(|(node, _)| node.clone()).collect()
        })
    }

    /// Whether `node` can talk, both ways, with the pipeline as it is and may soon be, and
    /// `others`.
    async fn try_links(&self, node: &Address, others: &[Address]) -> bool {
        let record = self.record();
        let next = self.placement(&record);
        let pipeline = record.pipeline().chain(next.iter().flat_map(|next| next.processes()));
        let peers: BTreeSet<_> = pipeline.map(|process| &process.address).chain(others).collect();

        let outward = self.reach(node, peers.iter().copied().cloned().collect());
        let inward = peers.iter().map(|peer| self.reach(peer, vec![node.clone()]));
        let all = try_join_all(inward.chain([outward]));
        matches!(self.host.runtime.timeout(self.failure_timeout(), all).await, Ok(Ok(_)))
    }

    async fn reach(&self, from: &Address, to: Vec<Address>) -> Result<(), ()> {
        (self.host.rpc.call(from, &Reach(to)).await == Ok(true)).then_some(()).ok_or(())
    }

    /// Finds out whether a recovery on account of `accused` was needless.
    pub(super) fn review(self: &Rc<Self>, accused: Process, accuser: Option<Address>) {
        let this = self.clone();
        let limit = self.patience.borrow_mut().note_alarm(self.host.runtime.now());
        self.tasks.spawn(async move {
            let (runtime, node) = (&this.host.runtime, &accused.address);
            let cleared = async {
                this.roster.wait_until(|roster| roster.health(&accused) == Health::Up).await;
                while let Some(accuser) = &accuser
                    && this.reach(accuser, vec![node.clone()]).await.is_err()
                {
                    runtime.sleep(TRIALS_EVERY).await;
                }
            };
            if runtime.patiently(limit, cleared).await.is_ok() {
                probe("controller: a false alarm");
                this.roster.update(|it| it.probations.charge(node, Charge::Slow, runtime.now()));
                this.patience.borrow_mut().note_false_alarm(runtime.now());
            }
        });
    }
}

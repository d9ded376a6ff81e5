//! An order log: it makes the sequencer's cuts durable, and tells the proxies and the other logs.
//!
//! A cut's payloads are on three disks before it is made, so it is committed once three order logs have it and all
//! before it. It is kept until its batches are filed.

use ledgerline_protocol::{
    BatchId, LogSet,
    messages::log::{Advance, Decision, FollowSynced, GetLastCut, KeepCut, LogError},
};
use ledgerline_rpc::{Feed, Peer, Responder, StreamClosed};
use ledgerline_runtime::{provoke, race};

use super::{Log, replica::Replica};

/// A log with more than this unread is passed nothing more.
const UNSENT_BYTES_MAX: usize = 256 << 10;

impl Log {
    /// Each log of the other teams hears from one order log. Should that fail it, it still hears from the sequencer.
    pub(super) fn find_listeners(&self, replica: &Replica, logs: &LogSet) {
        let own = logs.order_team().map_or(&[][..], |team| &logs.teams[team]);
        let Some(place) = own.iter().position(|log| *log == self.host.info.process) else { return };
        let listeners = logs.batch_teams().iter().map(|team| {
            let members = team.iter().skip(place).step_by(own.len());
            members.map(|log| self.host.rpc.peer(&log.address)).collect()
        });
        replica.cuts.listeners.replace(listeners.collect());
    }

    pub(super) fn pass_on(&self, replica: &Replica, decisions: &[Decision]) {
        let (generation, marks) = (replica.stripe.generation, replica.marks());
        for (team, listeners) in replica.cuts.listeners.borrow().iter().enumerate() {
            let is_own =
                |it: &&Decision| it.batch_id.number.0 % replica.stripe.stride == team as u64;
            let decision = decisions.iter().find(is_own).cloned();
            let listeners = listeners.iter().filter(|log| {
                log.unsent_bytes() < UNSENT_BYTES_MAX && !provoke("log: did not pass on a cut")
            });
            Peer::notify(listeners, &Advance { generation, marks, decision });
        }
    }

    pub(super) fn on_cut(&self, cut: KeepCut, reply: Responder<KeepCut>) {
        let replica = match self.unsealed(cut.generation) {
            Ok(replica) => replica,
            Err(error) => return reply.send(&Err(error)),
        };
        replica.raise(cut.marks);
        self.pass_on(&replica, &cut.decisions);
        let Some(place) = replica.cuts.keep(cut.decisions, replica.filed.get()) else {
            return reply.send(&Err(LogError::Skipped));
        };
        let synced = self.synced(place);
        self.tasks.spawn(async move { reply.send(&synced.await) });
    }

    pub(super) fn last_cut(&self, ask: GetLastCut) -> Result<BatchId, LogError> {
        let replica = self.unsealed(ask.generation)?;
        Ok(replica.cuts.last_synced.get().max(replica.watermark.get()))
    }

    pub(super) async fn feed_synced(
        &self,
        request: FollowSynced,
        feed: Feed<FollowSynced>,
    ) -> Result<(), StreamClosed> {
        let Ok(replica) = self.unsealed(request.generation) else { return Ok(()) };
        let through = || replica.cuts.synced_through(replica.watermark.get());
        loop {
            let sent = through();
            feed.send(&sent).await?;
            let synced = replica.cuts.last_synced.wait_until(|_| through() > sent);
            feed.while_open(race(synced, replica.watermark.wait_until(|it| *it > sent))).await?;
        }
    }
}

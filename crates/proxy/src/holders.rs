//! Sending a payload whole to its team of logs, and learning that three hold it.
//!
//! Only then may it be ordered, since everything after it would wait. But a proxy that is alone, and shares the
//! sequencer's process, cannot stall by itself, and its payloads reach the logs ahead of the decisions. It does not ask.
//!
//! With an order team, a log answers once it has synced the payload, and the commit rests on that word.

use std::time::Duration;

use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use ledgerline_host::memory::Share;
use ledgerline_protocol::{
    limits::COPIES,
    messages::log::{ConfirmStaged, Label, Stage},
};
use ledgerline_rpc::Peer;
use ledgerline_runtime::{probe, provoke, race};

use super::{Proxy, outcome::Unordered, queue::Queue};

/// The oldest payload that waits for its logs is given up after this many failure timeouts, and more if it is large.
const TIMEOUTS_MAX: usize = 2;
/// A payload gets one more failure timeout for each this many of its bytes.
const BYTES_FOR_EACH_TIMEOUT: usize = 2 << 20;
/// A proxy whose payloads queue up blames no log until it has committed none for this long.
const BACKLOG_PAUSE_MAX: Duration = Duration::from_millis(1500);

/// Which members of a team have a payload. Each set has a bit for each member.
pub(super) struct Holders {
    team: usize,
    sequence: u64,
    sure: u8,
    /// Those that have been asked, and have not answered.
    silent: u8,
    replies: FuturesUnordered<LocalBoxFuture<'static, (usize, bool)>>,
}

impl Holders {
    pub fn known(team: usize, sequence: u64, members: impl Iterator<Item = usize>) -> Self {
        let sure = members.map(|member| 1 << member).sum();
        Self { team, sequence, sure, silent: 0, replies: FuturesUnordered::new() }
    }

    fn on_reply(&mut self, (member, is_held): (usize, bool)) {
        self.silent &= !(1 << member);
        self.sure |= u8::from(is_held) << member;
    }

    fn take_replies(&mut self) {
        while let Some(Some(reply)) = self.replies.next().now_or_never() {
            self.on_reply(reply);
        }
    }
}

fn are_enough(members: u8) -> bool {
    members.count_ones() as usize >= COPIES
}

impl Proxy {
    /// A fourth log that has far more unread than is in flight is behind the three that commit. It
    /// goes without, so that it cannot fill this node's memory.
    pub(super) fn stage(&self, team: usize, stage: Stage) -> Holders {
        let (logs, Label { generation, id, .. }) = (&self.log_teams[team], stage.label);
        let slack = self.host.settings.memory(Share::CommitQueue) / 2;
        let unsent_max = self.queue.read(Queue::bytes_in_flight) + slack;
        let is_behind =
            |log: &Peer| log.unsent_bytes() > unsent_max || provoke("proxy: left out a log");
        let left_out = logs.iter().position(|log| logs.len() > COPIES && is_behind(log));
        left_out.inspect(|_| probe("proxy: left out a log that was far behind"));
        let members = (0..logs.len()).filter(|member| Some(*member) != left_out);
        Peer::notify(members.clone().map(|member| &logs[member]), &stage);

        let mut holders = Holders::known(team, id.sequence, members.clone());
        if !self.is_lone() || self.order_team.is_some() {
            holders.silent = std::mem::take(&mut holders.sure);
            holders.replies.extend(members.map(|member| {
                let reply = logs[member].call(&ConfirmStaged { generation, id });
                reply.map(move |reply| (member, matches!(reply, Ok(Ok(()))))).boxed_local()
            }));
        }
        holders
    }

    /// Ends once three logs have the payload, which is of so many `bytes`.
    pub(super) async fn await_holders(
        &self,
        holders: &mut Holders,
        bytes: usize,
    ) -> Result<(), Unordered> {
        if are_enough(holders.sure) {
            return Ok(());
        }
        let (runtime, sequence, began) =
            (&self.host.runtime, holders.sequence, self.host.runtime.now());
        self.awaiting_holders.borrow_mut().insert(sequence, holders.team);
        let answered = async {
            while !are_enough(holders.sure) && are_enough(holders.sure | holders.silent) {
                let reply = holders.replies.next().await.expect("one is silent");
                holders.on_reply(reply);
            }
        };
        // The others queue behind the oldest.
        let late = async {
            let mut timeouts = 0;
            while timeouts < TIMEOUTS_MAX + bytes / BYTES_FOR_EACH_TIMEOUT {
                let is_oldest = self.awaiting_holders.borrow().keys().next() == Some(&sequence);
                runtime.sleep_patiently(self.host.timeouts(1.0)).await;
                timeouts += usize::from(is_oldest);
            }
        };
        race(answered, race(late, self.failed.wait_until(|failed| *failed))).await;
        self.awaiting_holders.borrow_mut().remove(&sequence);
        if are_enough(holders.sure) {
            self.host.metrics.stages.hold.record(runtime.now() - began);
            return Ok(());
        }
        probe("proxy: gave up on a payload that too few logs had");
        let (log, now) =
            (&self.log_teams[holders.team][holders.sure.trailing_ones() as usize], runtime.now());
        // If the links are broken and not just full, a later payload will show that.
        let is_backlog = self.queue.read(Queue::payloads_in_flight) > 1
            && now - self.last_committed.get() < BACKLOG_PAUSE_MAX;
        if !is_backlog && !self.host.rpc.has_awaited_handshake(log.address(), now - began) {
            self.fail(log, "gets no payloads, as log".into());
        }
        Err(Unordered::Never)
    }

    /// Those that have the payload, and without an order team a fourth that had the last one in time.
    ///
    /// Payloads share a batch only if the same three hold them all. If each named just its first three, few would. Should
    /// the fourth fail the proxy now, the batch still has three logs unless another log fails another proxy too.
    pub(super) fn likely_holders(&self, holders: &mut Holders) -> u8 {
        holders.take_replies();
        let punctual =
            if self.order_team.is_some() { 0 } else { self.punctual_logs[holders.team].get() };
        holders.sure | holders.silent & punctual
    }

    /// The payload has been settled.
    pub(super) fn note_punctual(&self, mut holders: Holders) {
        holders.take_replies();
        self.punctual_logs[holders.team].set(holders.sure);
    }
}

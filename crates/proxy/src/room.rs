//! Taking [room](ledgerline_host::payload_room) for a payload.

use std::{future::pending, time::Duration};

use futures::future::join_all;
use ledgerline_host::payload_room::{
    BYTES_PER_SECOND_MIN, PARTS_OF_A_PROXY_MAX, PayloadRoom, RECALL_INTERVAL,
};
use ledgerline_protocol::{
    BatchNumber,
    messages::{
        log::{PayloadId, Settled},
        sequencer::BorrowRoom,
    },
};
use ledgerline_rpc::{Peer, Replies};
use ledgerline_runtime::{Signal, probe, provoke, race};
use tokio::sync::OwnedSemaphorePermit;

use super::{Proxy, outcome::Unordered};

/// A payload waits for room for this part of the window. If each waited until it was nearly too old,
/// none in a long line would commit.
const WAIT_DIVISOR: u32 = 4;

/// Dropping it gives it back.
pub(super) enum Room {
    Unlimited,
    Own { used: Signal<usize>, bytes: usize },
    Borrowed { loan: Replies<()>, _turn: OwnedSemaphorePermit, logs: Vec<Peer>, settled: Settled },
}

impl Drop for Room {
    fn drop(&mut self) {
        if let Self::Own { used, bytes } = self {
            used.update(|used| *used -= *bytes);
        }
    }
}

impl Room {
    /// Names the `connections` that carry the payload. Over any other, word that it is settled could overtake it.
    pub fn settle_over(&mut self, connections: impl Iterator<Item = Peer>) {
        if let Self::Borrowed { logs, .. } = self {
            *logs = connections.collect();
        }
    }

    /// A log that has missed the batch would otherwise keep the payload until this proxy sent another.
    /// It is in no batch above `last`.
    pub fn on_settled(&self, last: BatchNumber) {
        if let Self::Borrowed { logs, settled, .. } = self {
            Peer::notify(logs, &Settled { last, ..*settled });
        }
    }

    /// Ends when the sequencer next recalls the loan, if this is one.
    pub async fn recalled(&mut self) {
        let Self::Borrowed { loan, .. } = self else { return pending().await };
        if loan.next().await.is_err() {
            pending().await
        }
    }
}

impl Proxy {
    /// The room that can be had without waiting.
    pub(super) fn take_room(&self, bytes: usize) -> Option<Room> {
        if self.routes.proxies.get() == 1 {
            return Some(Room::Unlimited);
        }
        let fits = self.fits_own_room(self.own_room_used.get(), bytes);
        (fits && !provoke("proxy: had no room of its own")).then(|| self.take_own_room(bytes))
    }

    /// Takes a loan or the proxy's own room, whichever comes first.
    pub(super) async fn await_room(
        &self,
        (id, team): (PayloadId, usize),
        bytes: usize,
        time_left: Duration,
    ) -> Result<Room, Unordered> {
        let generation = self.id();
        let is_own_possible = !provoke("proxy: waited only for a loan");
        let own = async {
            let fits = |used: &usize| is_own_possible && self.fits_own_room(*used, bytes);
            self.own_room_used.wait_until(fits).await;
            Ok(self.take_own_room(bytes))
        };
        let borrowed = async {
            let parts = PayloadRoom::known_to(&self.host).parts_for(bytes);
            let turn = self.borrowable.clone().acquire_many_owned(parts.min(PARTS_OF_A_PROXY_MAX));
            let turn = turn.await.expect("it is never closed");
            let borrow = |bytes| {
                self.sequencer.stream(&BorrowRoom {
                    generation,
                    proxy: self.host.info.process.clone(),
                    bytes,
                })
            };
            let mut loan = borrow(bytes);
            let recall = async {
                self.host.runtime.sleep(RECALL_INTERVAL).await;
                let recall = || borrow(0);
                let _recall = (!self.is_slow.get()).then(recall);
                pending().await
            };
            if let Err(error) = race(loan.next(), recall).await {
                self.fail(&self.sequencer, format!("{error}, as sequencer"));
                return Err(Unordered::Never);
            }
            probe("proxy: borrowed room for a payload");
            let (logs, settled) =
                (self.log_teams[team].to_vec(), Settled { generation, id, last: BatchNumber(0) });
            Ok(Room::Borrowed { loan, _turn: turn, logs, settled })
        };
        let failed = async {
            self.failed.wait_until(|failed| *failed).await;
            Err(Unordered::Never)
        };
        let wait_max = Duration::from_micros(self.host.settings.window_versions) / WAIT_DIVISOR;
        let room = race(failed, race(own, borrowed));
        let late = if time_left < wait_max { Unordered::TooSlow } else { Unordered::NoRoom };
        self.host.runtime.timeout(wait_max.min(time_left), room).await.unwrap_or(Err(late))
    }

    /// For a payload that will not be ordered, and of which no more is sent. The logs should drop what they
    /// have before another takes its place, and on a slow link the word takes a while to reach them.
    pub(super) async fn give_up_room(&self, room: Room) {
        room.on_settled(BatchNumber(0));
        if let Room::Borrowed { logs, .. } = &room {
            let heard = join_all(logs.iter().map(Peer::ping));
            _ = self.host.runtime.timeout(self.host.timeouts(1.0), heard).await;
        }
    }

    /// A payload that may have had loans recalled must prove quicker than those, even if it is too small to trickle
    /// for long. Otherwise a series of such payloads would keep out all large ones on a narrow network.
    pub(super) fn on_recaller_committed(&self, bytes: usize, time: Duration) {
        let is_slow = (bytes as f64) < time.as_secs_f64() * BYTES_PER_SECOND_MIN;
        if !is_slow || time >= RECALL_INTERVAL {
            self.is_slow.set(is_slow);
        }
    }

    fn fits_own_room(&self, used: usize, bytes: usize) -> bool {
        used + bytes <= PayloadRoom::known_to(&self.host).own_bytes(self.routes.proxies.get())
    }

    fn take_own_room(&self, bytes: usize) -> Room {
        self.own_room_used.update(|used| *used += bytes);
        Room::Own { used: self.own_room_used.clone(), bytes }
    }
}

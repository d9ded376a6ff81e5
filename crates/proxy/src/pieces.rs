//! Sending a large payload to its logs, a piece at a time.
//!
//! Ten megabytes for four logs take seconds on a narrow network. Sent at once, they would hold up all
//! else on those connections, and fill the queues that heartbeats pass through, so that every detector
//! of failures would go off. So the pieces go over paced connections of their own, and the payload is
//! ordered only once three logs have it all. Until then it has no number, so nothing waits for it, and it
//! can be given up without a recovery.
//!
//! If that takes long, the log that has least is left to wait, so that the proxy's link carries three copies.

use std::{
    cell::{Cell, OnceCell},
    iter::from_fn,
    rc::Rc,
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_host::{
    health::timing::{OUTLIER_FACTOR, TIMEOUTS_NONCRITICAL},
    link_speed::{PIECE_BYTES, send_pieces},
    payload_room::BYTES_PER_SECOND_MIN,
};
use ledgerline_protocol::{
    codec,
    limits::COPIES,
    messages::log::{Payload, Stage, StagePiece, StagedChunk},
};
use ledgerline_runtime::{Instant, Signal, probe, provoke, race};

use super::{Proxy, outcome::Unordered, room::Room};

/// A transaction or a chunk with more bytes of mutations than this makes its payload go in pieces.
const WHOLE_BYTES_MAX: usize = 512 << 10;
/// The pace is known only after this long. A payload that needs no longer to finish keeps its loan.
const PACE_TIME: Duration = Duration::from_millis(250);

/// A payload on its way. Dropping it stops the pieces for a log that is behind the others.
pub(super) struct Transfer {
    team: usize,
    began: Instant,
    state: Signal<State>,
    bytes: usize,
    /// About how much each member of the team has.
    delivered_bytes: Rc<[Cell<usize>]>,
}

impl Transfer {
    pub fn stop(&self) {
        self.state.update(|state| state.is_over = true);
    }

    /// What three logs have.
    fn progress_bytes(&self) -> usize {
        let mut delivered = Vec::from_iter(self.delivered_bytes.iter().map(Cell::get));
        delivered.sort_unstable();
        delivered[delivered.len() - COPIES].min(self.bytes)
    }

    /// `None` if it is too early to tell.
    fn trickles(&self, now: Instant) -> Option<bool> {
        let time = now - self.began;
        let is_slow = (self.progress_bytes() as f64) < time.as_secs_f64() * BYTES_PER_SECOND_MIN;
        (!is_slow || time >= PACE_TIME).then_some(is_slow)
    }

    fn is_nearly_done(&self, now: Instant) -> bool {
        let (done, time) = (self.progress_bytes(), now - self.began);
        (self.bytes - done) as f64 * time.div_duration_f64(PACE_TIME) <= done as f64
    }
}

#[derive(Default)]
struct State {
    /// The members of the team that have it all, and since when.
    holders: Vec<(usize, Instant)>,
    failures: Vec<(usize, String)>,
    is_over: bool,
}

impl State {
    fn has_any_ended(&self) -> bool {
        self.is_over || self.holders.len() + self.failures.len() > 0
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Proxy {
    /// Begins to send the payload, if it should go in pieces.
    pub(super) fn stage_in_pieces(self: &Rc<Self>, team: usize, stage: &Stage) -> Option<Transfer> {
        let piece_bytes = match has_large_part(&stage.payload) {
            true => PIECE_BYTES,
            false if provoke("proxy: sent a small payload in pieces") => {
                stage.payload.bytes() / 3 + 16
            }
            false => return None,
        };
        let bytes = Bytes::from(codec::encode(&stage.payload));
        let pieces = Rc::from_iter((0..bytes.len()).step_by(piece_bytes).map(|offset| {
            let end = bytes.len().min(offset + piece_bytes);
            let (is_last, bytes) = (end == bytes.len(), bytes.slice(offset..end));
            StagePiece { label: stage.label, offset, is_last, bytes }
        }));
        let (state, spare) = (Signal::<State>::default(), Rc::new(OnceCell::new()));
        let (began, total_bytes) = (self.host.runtime.now(), bytes.len());
        let delivered_bytes = Rc::from_iter(self.log_teams[team].iter().map(|_| Cell::new(0)));
        for member in 0..self.log_teams[team].len() {
            let (this, pieces, state) = (self.clone(), Rc::<[_]>::clone(&pieces), state.clone());
            let (delivered_bytes, spare) = (Rc::<[_]>::clone(&delivered_bytes), spare.clone());
            self.tasks.spawn(async move {
                // One payload at a time: if they shared a narrow link, all might be too late.
                let (log, line) = &this.transfer_lines[team][member];
                let turn = async { Some(line.lock().await) };
                let over = async {
                    state.wait_until(|state| state.is_over).await;
                    None
                };
                let Some(_turn) = race(over, turn).await else { return };
                let unsent = pieces.iter().take_while(|_| !state.read(|state| state.is_over));
                let mut unsent = unsent.inspect(|piece| this.link_test.on_sent(piece.bytes.len()));
                let on_reply = |reply| {
                    delivered_bytes[member].update(|bytes| bytes + piece_bytes);
                    reply
                };
                let is_spare = || {
                    let last =
                        (0..delivered_bytes.len()).min_by_key(|it| delivered_bytes[*it].get());
                    delivered_bytes.len() > COPIES
                        && this.host.runtime.now() - began > PACE_TIME
                        && *spare.get_or_init(|| last) == Some(member)
                };
                let send = async {
                    let urgent = from_fn(|| if is_spare() { None } else { unsent.next() });
                    send_pieces(&this.host, log, urgent, on_reply).await?;
                    if delivered_bytes[member].get() < total_bytes {
                        state.wait_until(State::has_any_ended).await;
                    }
                    send_pieces(&this.host, log, unsent, on_reply).await
                };
                let outcome = send.await;
                state.update(|state| match outcome {
                    Ok(()) => state.holders.push((member, this.host.runtime.now())),
                    Err(error) => state.failures.push((member, error)),
                });
            });
        }
        Some(Transfer { team, began, state, bytes: total_bytes, delivered_bytes })
    }

    /// Ends with the members that have the payload once those are three, after `limit`, or if it trickles while its `room` is recalled.
    pub(super) async fn await_transfer(
        self: &Rc<Self>,
        transfer @ Transfer { team, began, state, .. }: &Transfer,
        room: &mut Room,
        limit: Duration,
    ) -> Result<Vec<usize>, Unordered> {
        let (runtime, logs) = (&self.host.runtime, &self.log_teams[*team]);
        let is_decided =
            |it: &State| it.holders.len() >= COPIES || logs.len() - it.failures.len() < COPIES;
        let decided = race(state.wait_until(is_decided), self.failed.wait_until(|it| *it));
        let must_yield = async {
            loop {
                room.recalled().await;
                let now = runtime.now();
                if transfer.trickles(now) == Some(true) && !transfer.is_nearly_done(now) {
                    break true;
                }
            }
        };
        let must_yield = runtime.timeout(limit, race(decided.map(|_| false), must_yield)).await;
        self.is_slow.update(|before| transfer.trickles(runtime.now()).unwrap_or(before));
        if matches!(must_yield, Ok(true)) {
            probe("proxy: gave up a loan that was recalled");
            // Its clients then prefer another proxy.
            return Err(Unordered::Never);
        }
        let (holders, failures) = state.read(|it| (it.holders.clone(), it.failures.clone()));
        let (member, symptom) = match holders[..] {
            _ if self.failed.get() => return Err(Unordered::Never),
            _ if holders.len() >= COPIES => return Ok(holders.iter().map(|it| it.0).collect()),
            _ if logs.len() - failures.len() < COPIES => failures[0].clone(),
            [(first, _), (second, at)]
                if runtime.now() - *began
                    > (at - *began) * OUTLIER_FACTOR + self.host.timeouts(TIMEOUTS_NONCRITICAL) =>
            {
                let lacking = (0..logs.len()).find(|it| ![first, second].contains(it));
                (lacking.expect("a team has three logs"), "takes payloads too slowly".into())
            }
            // All logs are slow, so no recovery would find better ones. But another proxy might be quicker.
            _ => {
                probe("proxy: gave up on a payload that took too long to send");
                let (this, logs) =
                    (self.clone(), Vec::from_iter(logs.iter().map(|it| it.address().clone())));
                self.tasks.spawn(async move { this.link_test.run(&this.host, logs).await });
                return Err(Unordered::TooSlow);
            }
        };
        self.fail(&logs[member], format!("{symptom}, as log"));
        Err(Unordered::Never)
    }
}

fn has_large_part(payload: &Payload) -> bool {
    let chunk = match &payload.chunked_commit {
        Some(StagedChunk::Chunk { mutations, .. }) => Some(mutations),
        _ => None,
    };
    let mut parts = payload.transactions.iter().map(|(_, mutations)| mutations).chain(chunk);
    parts.any(|mutations| mutations.packed().len() > WHOLE_BYTES_MAX)
}

//! Finding out whether a node's own link is narrow.
//!
//! A proxy that is too slow with a large commit cannot tell whether its own link is at fault, or the whole network,
//! where a recovery would be in vain. So it has another node send a sample to its logs, and then sends one itself.
//! Only if it takes several times as long, with little else to carry, does it report a narrow link.

use std::{
    cell::Cell, collections::VecDeque, fmt::Display, iter::repeat_n, pin::pin, time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_protocol::{
    Address,
    limits::{COPIES, LOG_TEAM_SIZE},
    messages::{
        Call,
        control::{Padding, TimeSample},
    },
};
use ledgerline_rpc::Peer;
use ledgerline_runtime::{Instant, probe};

use crate::Host;

pub const PIECE_BYTES: usize = 64 << 10;

/// A fifth of the largest commit.
const SAMPLE_BYTES: usize = 2 << 20;
/// A node that needs longer for the sample would hardly serve the largest commit either.
const SAMPLE_TIME_MAX: Duration = Duration::from_millis(750);
/// A link is narrow if the sample takes this many times as long as from another node, and so many failure timeouts.
const NARROW_FACTOR: u32 = 4;
const NARROW_TIMEOUTS: f32 = 2.0;
/// One of the nodes that are asked may be in trouble too.
const NODES_ASKED: usize = 2;
/// So long passes between tests.
const REST: Duration = Duration::from_secs(3);
/// Only a proxy tests its link, so the verdict must outlast the role.
const REPORTED_FOR: Duration = Duration::from_secs(15);

/// Sends each of `pieces` once the connection has credit for it, until a reply fails the `check`.
/// If `to` cannot be dialled, they go on the node's usual connection, as few at a time as the least window allows.
pub async fn send_pieces<'a, R: Call + 'a, E: Display>(
    host: &Host,
    to: &Peer,
    mut pieces: impl Iterator<Item = &'a R>,
    check: impl Fn(R::Reply) -> Result<(), E>,
) -> Result<(), String> {
    let fallback = to.connect_or_fall_back(&host.rpc).await;
    let send = |piece| match &fallback {
        Some(usual) => usual.call(piece),
        None => to.bulk_call(piece),
    };
    let mut in_flight = VecDeque::new();
    loop {
        // The window grows only while a piece waits for it.
        let credit = (to.window_bytes() / PIECE_BYTES + 1).saturating_sub(in_flight.len());
        in_flight.extend(pieces.by_ref().take(credit).map(send));
        let Some(reply) = in_flight.pop_front() else { return Ok(()) };
        check(reply.await.map_err(|it| it.to_string())?).map_err(|it| it.to_string())?;
    }
}

pub async fn on_time_sample(host: &Host, TimeSample { logs }: TimeSample) -> Option<Duration> {
    (logs.len() <= LOG_TEAM_SIZE).then_some(())?;
    host.runtime.timeout(SAMPLE_TIME_MAX, time_sample(host, &logs)).await.ok()?
}

/// How long it takes until three of `logs` have a sample. `None` if too many fail.
async fn time_sample(host: &Host, logs: &[Address]) -> Option<Duration> {
    let (began, piece) = (host.runtime.now(), Padding(vec![0; PIECE_BYTES].into()));
    let send = async |log| {
        let pieces = repeat_n(&piece, SAMPLE_BYTES / PIECE_BYTES);
        send_pieces(host, &host.rpc.separate().peer(log), pieces, Ok::<_, String>).await.ok()
    };
    let sent = pin!(FuturesUnordered::from_iter(logs.iter().map(send)).filter_map(async |it| it));
    (sent.take(COPIES).count().await == COPIES).then(|| host.runtime.now() - began)
}

/// A proxy's test of its own link.
#[derive(Default)]
pub struct LinkTest {
    /// Of payloads, to the logs.
    sent_bytes: Cell<usize>,
    is_running: Cell<bool>,
    rests_until: Cell<Instant>,
}

impl LinkTest {
    pub fn on_sent(&self, bytes: usize) {
        self.sent_bytes.update(|sent| sent.wrapping_add(bytes));
    }

    /// Reads count too. Otherwise a client could fill the link with them, and so have the proxy replaced.
    fn carried_bytes(&self, host: &Host) -> usize {
        self.sent_bytes.get().wrapping_add(host.intake.carried_bytes())
    }

    /// Does nothing during another test, or just after one.
    pub async fn run(&self, host: &Host, logs: Vec<Address>) {
        if host.runtime.now() >= self.rests_until.get() && !self.is_running.replace(true) {
            if self.is_narrow(host, logs).await {
                probe("proxy: found its own link narrow");
                host.link_narrow_until.set(host.runtime.now() + REPORTED_FOR);
            }
            self.rests_until.set(host.runtime.now() + REST);
            self.is_running.set(false);
        }
    }

    async fn is_narrow(&self, host: &Host, logs: Vec<Address>) -> bool {
        let Some(others_time) = time_from_another(host, &logs).await else { return false };
        let limit = (others_time * NARROW_FACTOR).max(host.timeouts(NARROW_TIMEOUTS));
        let carried_before = self.carried_bytes(host);
        if host.runtime.timeout(limit, time_sample(host, &logs)).await.is_ok() {
            return false;
        }
        // Any other node would be as busy with this work.
        let carried = self.carried_bytes(host).wrapping_sub(carried_before);
        let busy = others_time.mul_f64(carried as f64 / (COPIES * SAMPLE_BYTES) as f64);
        busy.max(host.present_stall.get()) < limit / NARROW_FACTOR
    }
}

async fn time_from_another(host: &Host, logs: &[Address]) -> Option<Duration> {
    let mut others = Vec::from_iter(logs.iter().filter(|log| *log != host.address()));
    let first = host.runtime.random_below(others.len());
    others.rotate_left(first);
    for other in others.into_iter().take(NODES_ASKED) {
        let reply = host.bypass.call(other, &TimeSample { logs: logs.to_vec() });
        if let Ok(Ok(Some(time))) = host.runtime.timeout(2 * SAMPLE_TIME_MAX, reply).await {
            return Some(time);
        }
    }
    None
}

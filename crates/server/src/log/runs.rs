//! Handing a run of batches to another log, a piece at a time.
//!
//! One batch may have ten megabytes, which take seconds on a narrow network. Sent at once, they would hold up
//! commits and heartbeats, and outlast any timeout. So the log that copies asks for one piece after another, each
//! only as large as passes in a moment. The source keeps the encoded run meanwhile. If it has to make it anew, it may
//! come out differently, so every piece has the checksum of the whole.

use std::{cell::RefCell, rc::Rc, time::Duration};

use bytes::Bytes;
use ledgerline_protocol::{
    codec,
    messages::log::{Batch, FetchRun, Run, RunPiece},
};
use ledgerline_rpc::{Peer, Responder};
use ledgerline_runtime::{Instant, Runtime, provoke};
use tokio::sync::Mutex;

use super::Log;
use crate::{memory::Share, pause_if_large};

/// A run ends with the batch that passes this size.
pub const RUN_BYTES: usize = 512 << 10;
/// What a batch counts toward that, beyond its mutations and ids.
const BATCH_OVERHEAD_BYTES: usize = 1024;
/// As much as a frame may have.
const ENCODED_BYTES_MAX: usize = 64 << 20;
/// With this much kept, or half of the log's share, a source begins no further run. Its teammates are asked, or it is
/// again later. What is kept is taken from the cache of batches.
const KEPT_BYTES_MAX: usize = 16 << 20;
const PIECE_BYTES_MIN: usize = 16 << 10;
const PIECE_BYTES_MAX: usize = 1 << 20;
/// A piece that takes this much longer than a ping, and a quarter more, is too large.
const QUEUEING_MAX: Duration = Duration::from_millis(10);
/// The link is left idle for this multiple of a piece's time, up to the limit. A log whose commits mostly
/// waited behind pieces would be replaced as slow.
const PAUSE_FACTOR: f32 = 1.5;
const PAUSE_MAX: Duration = Duration::from_millis(50);
const PIECE_TIMEOUT: Duration = Duration::from_secs(5);

pub fn weight(batch: &Batch) -> usize {
    batch.bytes() + size_of_val(&batch.commits[..]) + BATCH_OVERHEAD_BYTES
}

#[derive(Default)]
pub struct KeptRuns {
    /// Those of which a source has sent some pieces, each with when it was last asked for.
    runs: RefCell<Vec<(Run, Encoded, Instant)>>,
    /// One run is made at a time, since its size is not known before.
    encoding: Mutex<()>,
}

#[derive(Clone)]
struct Encoded {
    bytes: Bytes,
    checksum: u64,
}

impl KeptRuns {
    pub fn forget_abandoned(&self, now: Instant) {
        self.runs.borrow_mut().retain(|(_, _, asked)| now - *asked < PIECE_TIMEOUT);
    }

    fn take(&self, run: Run) -> Option<Encoded> {
        let mut kept = self.runs.borrow_mut();
        let place = kept.iter().position(|(other, ..)| *other == run)?;
        Some(kept.swap_remove(place).1)
    }

    pub fn bytes(&self) -> usize {
        self.runs.borrow().iter().map(|(_, it, _)| it.bytes.len()).sum()
    }
}

impl Log {
    pub(super) async fn hand_over_run(self: Rc<Self>, ask: FetchRun, reply: Responder<FetchRun>) {
        reply.send(&self.piece(ask).await);
    }

    async fn piece(&self, FetchRun { run, offset, bytes_max }: FetchRun) -> Option<RunPiece> {
        let (kept, runtime) = (&self.kept_runs, &self.host.runtime);
        kept.forget_abandoned(runtime.now());
        let encoded = match kept.take(run) {
            Some(encoded) => encoded,
            None => {
                let _turn = kept.encoding.lock().await;
                let room = KEPT_BYTES_MAX.min(self.host.settings.memory(Share::LogCache) / 2);
                match kept.take(run) {
                    Some(encoded) => encoded,
                    None if kept.bytes() < room => self.encode_run(run).await?,
                    None => return None,
                }
            }
        };
        let (len, checksum) = (encoded.bytes.len(), encoded.checksum);
        let end = len.min(offset.saturating_add(bytes_max.min(PIECE_BYTES_MAX)));
        let bytes = (offset < end).then(|| encoded.bytes.slice(offset..end))?;
        if end < len && !provoke("log: forgot a run between its pieces") {
            kept.runs.borrow_mut().push((run, encoded, runtime.now()));
            self.shrink_cache();
        }
        Some(RunPiece { checksum, is_last: end == len, bytes })
    }

    async fn encode_run(&self, Run { generation, team, first, last }: Run) -> Option<Encoded> {
        let replica = self.replica_for(generation, team)?;
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let mut number = replica.stripe.number_from(first);
        while number <= last
            && bytes < RUN_BYTES
            && let Some(batch) = replica.batch(number).await
        {
            bytes += weight(&batch);
            batches.push(Batch::clone(&batch));
            number = number.plus(replica.stripe.stride.get());
        }
        batches.first()?;
        pause_if_large(bytes).await;
        let bytes = Bytes::from(codec::encode(&batches));
        Some(Encoded { checksum: codec::checksum(&bytes), bytes })
    }
}

/// Fetches runs from one source, and remembers how large a piece its link carries.
pub struct RunFetcher {
    source: Peer,
    piece_bytes: usize,
    round_trip: Duration,
    /// What the last full piece from the source's memory took beyond the round trip.
    piece_time: Duration,
}

impl RunFetcher {
    pub fn new(source: Peer) -> Self {
        let (round_trip, piece_time) = Default::default();
        Self { source, piece_bytes: PIECE_BYTES_MIN, round_trip, piece_time }
    }

    /// Empty if the source cannot give the run now, and `None` if it does not answer, or not properly.
    pub async fn fetch(&mut self, runtime: &Runtime, run: Run) -> Option<Vec<Batch>> {
        let mut encoded = Vec::new();
        while encoded.len() < ENCODED_BYTES_MAX {
            let piece = runtime.timeout(PIECE_TIMEOUT, self.piece(runtime, run, encoded.len()));
            let Some(piece) = piece.await.ok()?? else { return Some(Vec::new()) };
            encoded.extend_from_slice(&piece.bytes);
            if piece.is_last {
                (codec::checksum(&encoded) == piece.checksum).then_some(())?;
                pause_if_large(encoded.len()).await;
                return codec::decode(&encoded).ok();
            }
        }
        None
    }

    async fn piece(
        &mut self,
        runtime: &Runtime,
        run: Run,
        offset: usize,
    ) -> Option<Option<RunPiece>> {
        let (bytes_max, asked) = (self.piece_bytes, runtime.now());
        let piece = self.source.call(&FetchRun { run, offset, bytes_max }).await.ok()?;
        let took = runtime.now() - asked;
        let is_slow_beside = |round_trip| took > round_trip + round_trip / 4 + QUEUEING_MAX;
        self.round_trip = self.round_trip.min(took);
        if is_slow_beside(self.round_trip) {
            // Smaller pieces would not help against distance, or the queues of others.
            self.source.ping().await.ok()?;
            self.round_trip = runtime.now() - (asked + took);
        }
        let is_full = piece.as_ref().is_some_and(|piece| !piece.is_last);
        if is_slow_beside(self.round_trip) {
            self.piece_bytes = (bytes_max / 2).max(PIECE_BYTES_MIN);
        } else if is_full {
            self.piece_bytes = (bytes_max * 2).min(PIECE_BYTES_MAX);
        }
        let time = took.saturating_sub(self.round_trip);
        // The first piece also waits for the source's disk.
        if is_full && offset > 0 {
            self.piece_time = time;
        }
        runtime.sleep(time.min(self.piece_time).mul_f32(PAUSE_FACTOR).min(PAUSE_MAX)).await;
        Some(piece)
    }
}

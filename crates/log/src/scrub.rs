//! Reading back what the log keeps, so that damage is found while other copies are left.
//!
//! A *pass* reads each batch of one stripe that is only on disk. One that is in memory too is a sound copy
//! whatever the disk has, and is read once it has left. Passes go round the stripes without end. A stripe that is
//! [in doubt](super::coverage) comes first and is read faster, since it counts as no copy meanwhile.
//!
//! Nothing that a pass finds is stored. A log that restarts is in doubt, and finds it again.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use ledgerline_protocol::{BatchNumber, GenerationId};
use ledgerline_runtime::yield_now;

use super::{Log, id_of, replica::Replica};

/// A log reads fast enough to get through all that it keeps in this time, within the two rates below.
const ROUND_SECONDS: u64 = 300;
const BYTES_PER_SECOND_MIN: u64 = 8 << 20;
const BYTES_PER_SECOND_MAX: u64 = 64 << 20;
/// A shorter read counts as this long.
const READ_BYTES_MIN: usize = 32 << 10;
/// Between one round of the stripes and the next.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);

/// What is left of a pass. A batch may move into the archive meanwhile, but never out of it, so that comes last.
struct Pass {
    next_unarchived: Option<BatchNumber>,
    next_archived: BatchNumber,
    last: BatchNumber,
}

impl Pass {
    fn begin(replica: &Replica) -> Self {
        let last = replica.coverage.borrow_mut().on_pass_begun();
        Self { next_unarchived: Some(BatchNumber(0)), next_archived: BatchNumber(0), last }
    }

    /// Returns how many bytes it has read, or `None` if the pass is over.
    async fn step(&mut self, replica: &Replica) -> Option<usize> {
        if let Some(from) = self.next_unarchived {
            let (next, bytes) = replica.check_unarchived(from).await;
            self.next_unarchived = next.filter(|next| *next <= self.last);
            return Some(bytes);
        }
        if self.next_archived <= self.last
            && let Some((next, bytes)) = replica.check_archived(self.next_archived).await
        {
            self.next_archived = next;
            return Some(bytes);
        }
        replica.coverage.borrow_mut().on_pass_ended();
        None
    }
}

impl Log {
    pub(super) async fn scrub(self: Rc<Self>) {
        self.loaded.wait_until(|loaded| *loaded).await;
        let runtime = &self.host.runtime;
        let mut passes = BTreeMap::new();
        // The round has been through the stripes up to this one.
        let mut done = None;
        loop {
            passes.retain(|&(generation, team), _| self.replica_for(generation, team).is_some());
            let Some((replica, is_in_doubt)) = self.next_to_scrub(done) else {
                runtime.tick(ROUND_INTERVAL).await;
                done = None;
                continue;
            };
            let (id, began) = (id_of(replica.stripe), runtime.now());
            let pass = passes.entry(id).or_insert_with(|| Pass::begin(&replica));
            match pass.step(&replica).await {
                Some(0) => yield_now().await,
                Some(bytes) => {
                    let wanted =
                        if is_in_doubt { u64::MAX } else { self.kept_bytes.get() / ROUND_SECONDS };
                    let rate = wanted.clamp(BYTES_PER_SECOND_MIN, BYTES_PER_SECOND_MAX);
                    let nanos = bytes.max(READ_BYTES_MIN) as u64 * 1_000_000_000 / rate;
                    // A slow disk is left alone for as long as it was used.
                    let took = runtime.now() - began;
                    let rest = Duration::from_nanos(nanos).saturating_sub(took);
                    runtime.sleep(rest.max(took.min(ROUND_INTERVAL))).await;
                }
                None => {
                    passes.remove(&id);
                    done = if is_in_doubt { done } else { Some(id) };
                }
            }
        }
    }

    /// The newest stripe that is in doubt, or else the next of the round.
    fn next_to_scrub(&self, done: Option<(GenerationId, usize)>) -> Option<(Rc<Replica>, bool)> {
        let replicas = self.replicas.borrow();
        let in_doubt = replicas.values().rfind(|it| it.coverage.borrow().doubt().is_some());
        let next = || replicas.values().find(|it| Some(id_of(it.stripe)) > done);
        Some((in_doubt.or_else(next)?.clone(), in_doubt.is_some()))
    }
}

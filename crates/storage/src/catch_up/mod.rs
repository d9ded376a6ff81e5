//! Catching up on the ranges that shrink, when the disk has no room for the commit stream in its order.
//!
//! Many small clears cannot each be [a range ahead of the stream](super::look_ahead), and new rows may lie between
//! them. So whole ranges are brought to one later batch, a slice at a time: the logs are read from the disk's
//! position, and only their [net effect](net_effect) on the slice is written. That is what a restarted server would
//! make of it, and is a snapshot like a copied chunk. The server then starts again from its disk.
//!
//! It runs in place of the persister's next write, so the engine holds exactly what its manifest says.

mod gains;
mod net_effect;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::{Batch, EngineError, SimpleBatch};
use ledgerline_protocol::{BatchId, Key, KeyRange};
use ledgerline_runtime::probe;

pub use self::gains::Gains;
use self::net_effect::NetEffect;
pub use self::stream::Stream;
use super::range_map::RangeSet;
use super::shared::Shared;
use super::size_sample::SizeSample;
use super::store::{Manifest, early_clears};

/// The server serves nothing meanwhile, and the disk may have got room in some other way.
const DURATION_MAX: Duration = Duration::from_secs(30);
const BATCH_TIMEOUT: Duration = Duration::from_secs(30);
/// The rows of the first write. The amount doubles while writes succeed.
const FIRST_SET_BYTES: usize = 16 << 10;
/// It gives up after so many writes that had no room.
const FAILURES_MAX: usize = 8;
/// Nothing is begun while the manifest has more ranges than this that are ahead of the stream.
const RANGES_AHEAD_MAX: usize = 1024;

#[derive(Clone)]
pub struct Plan {
    pub ranges: RangeSet,
    /// A committed batch.
    pub target: BatchId,
}

/// The persister's hold on the engine.
pub trait Disk {
    async fn write_durably(
        &self,
        batch: Arc<dyn Batch>,
        metadata: Vec<u8>,
    ) -> Result<(), EngineError>;

    /// Gives the engine time to free what has been cleared.
    async fn collect(&self) -> Result<(), EngineError>;

    fn encode(manifest: &Manifest) -> Vec<u8>;
}

struct CatchUp<'a, D> {
    shared: &'a Shared,
    disk: &'a D,
    on_disk: Manifest,
    target: BatchId,
    set_bytes_max: usize,
    failures_left: usize,
}

/// If that leaves the engine suspect, the disk may have changed, and the server must start again.
pub async fn run(shared: &Shared, disk: &impl Disk, on_disk: Manifest, plan: Plan) {
    let Plan { ranges, target } = plan;
    let ahead = on_disk.held.entries().iter().filter(|(_, at)| *at > on_disk.position.version);
    if on_disk.position < target && ahead.count() <= RANGES_AHEAD_MAX {
        let (set_bytes_max, failures_left) = (FIRST_SET_BYTES, FAILURES_MAX);
        let mut catch_up = CatchUp { shared, disk, on_disk, target, set_bytes_max, failures_left };
        catch_up.slice_by_slice(ranges).await;
    }
}

impl<D: Disk> CatchUp<'_, D> {
    async fn slice_by_slice(&mut self, mut ranges: RangeSet) -> Option<()> {
        // A disk that takes nothing at all is not worth a new start, during which the server would answer no read.
        let has_room = self.try_write(&Arc::default(), &RangeSet::default()).await?;
        self.shared.is_suspect.set(false);
        has_room.then_some(())?;
        let runtime = &self.shared.host.runtime;
        let mut sizes = SizeSample::read(&*self.shared.engine).await.ok()?;
        let began = runtime.now();
        while !ranges.is_empty() && runtime.now() - began < DURATION_MAX {
            let effect = self.replay(&ranges).await?;
            let slice = effect.area().within(ranges.ranges());
            ranges = ranges.within([&effect.given_up()]);
            self.write(Arc::new(effect.into_batch(&mut sizes).await), slice).await?;
        }
        Some(())
    }

    /// The net effect on the lowest keys of `ranges`, up to the target.
    async fn replay(&self, ranges: &RangeSet) -> Option<NetEffect> {
        let (shared, mut position) = (self.shared, self.on_disk.position);
        let mut area = self.on_disk.held.clone();
        area.retain(|snapshot| snapshot < self.target.version);
        area.without(ranges.ranges()).ranges().for_each(|other| area.remove(other));
        let mut stream = Stream::after(shared, position, area.ranges());
        let mut effect = NetEffect::new(area, shared.store.borrow().segment_bytes_max());
        while position.number < self.target.number {
            let batch = shared.host.runtime.timeout(BATCH_TIMEOUT, stream.next()).await.ok()??;
            position = batch.id;
            // Only the server can tell whether it has those rows.
            batch.ingested().for_each(|range| effect.exclude(&range));
            for mutation in batch.mutations() {
                let base = match effect.lacks_base(mutation, position.version) {
                    true => shared.engine.get(vec![mutation.key.into()]).await.ok()?.remove(0),
                    false => None,
                };
                effect.apply(mutation, position.version, base.as_deref());
                stream.pace(mutation.key.len() + mutation.operand.len()).await;
            }
        }
        // After a forced recovery, the target or a range's snapshot may be of a history that was dropped.
        shared.doubtful_ranges().iter().for_each(|(range, _)| effect.exclude(range));
        (position == self.target && shared.is_of_own_founding()).then_some(effect)
    }

    /// Writes what `whole` has in `slice`, in pieces whose rows fit into the room that those before have made.
    async fn write(&mut self, whole: Arc<SimpleBatch>, mut slice: RangeSet) -> Option<()> {
        while !slice.is_empty() {
            let (piece, rows) = first_piece(&whole, &slice, self.set_bytes_max);
            if self.try_write(&whole, &piece).await? {
                probe("storage: caught up on a range ahead of the stream");
                self.set_bytes_max = self.set_bytes_max.max(2 * rows.bytes);
                slice = slice.without(piece.ranges());
                continue;
            }
            self.failures_left = self.failures_left.checked_sub(1).filter(|_| rows.count > 0)?;
            self.set_bytes_max = rows.bytes / 4;
            if rows.count == 1 {
                // The clears beyond this row may make room for it, once the stream comes to it.
                slice.remove(&KeyRange::single(rows.last));
            }
            self.disk.collect().await.ok()?;
        }
        Some(())
    }

    /// Says whether there was room. `None` if nothing more may be written.
    async fn try_write(&mut self, whole: &Arc<SimpleBatch>, piece: &RangeSet) -> Option<bool> {
        let last = Manifest { position: self.target, ..self.on_disk.clone() };
        let (batch, manifest) =
            early_clears::write(whole.clone(), piece, (self.on_disk.clone(), &last));
        // The engine is about to lose rows that reads at the window's versions need, perhaps even if this fails.
        self.shared.is_suspect.set(true);
        match self.disk.write_durably(batch, D::encode(&manifest)).await {
            Ok(()) => {
                self.on_disk = manifest;
                Some(true)
            }
            Err(EngineError::DiskFull) => {
                let found = self.shared.engine.open().await.ok()??;
                (found == D::encode(&self.on_disk)).then_some(false)
            }
            Err(_) => None,
        }
    }
}

#[derive(Clone, Copy, Default)]
struct SetRows<'a> {
    count: usize,
    bytes: usize,
    last: &'a [u8],
}

/// The lowest keys of `slice`, as far as `whole` sets one row there, or no more than `bytes_max`.
fn first_piece<'a>(
    whole: &'a SimpleBatch,
    slice: &RangeSet,
    bytes_max: usize,
) -> (RangeSet, SetRows<'a>) {
    let rows = slice.ranges().flat_map(|it| whole.rows.range(it.begin.to_vec()..it.end.to_vec()));
    let mut taken = SetRows::default();
    for (key, value) in rows.filter_map(|(key, value)| Some((key, value.as_ref()?))) {
        let bytes = taken.bytes + key.len() + value.len();
        if taken.count > 0 && bytes > bytes_max {
            return (slice.within([&KeyRange::new(Key::new(), key.clone())]), taken);
        }
        taken = SetRows { count: taken.count + 1, bytes, last: key };
    }
    (slice.clone(), taken)
}

//! Reading committed batches back out: for subscribers, and for clients that lost an answer.

use std::time::Duration;

use futures::FutureExt;
use ledgerline_host::{pacing::stream, pause_if_large};
use ledgerline_protocol::{
    BatchId, BatchNumber, Mutation, MutationKind, MutationsBuilder, RangeList, Version,
    Versionstamp, codec,
    messages::log::{Entry, FindCommits, FoundCommits, Subscribe, Unserved},
    messages::standby::COMMIT_IDS,
};
use ledgerline_rpc::{Feed, StreamClosed};
use ledgerline_runtime::{provoke, yield_now};

use super::{Log, STRAGGLER_TIMEOUT, filter::filter_chunk, replica::Replica};

/// A subscriber that is catching up gives way to commits after scanning this much.
const SCAN_BYTES_MAX: usize = 256 << 10;
/// What a batch counts toward [`SCAN_BYTES_MAX`], beyond its mutations.
const SCAN_OVERHEAD_BYTES: usize = 128;
/// A reply smaller than this goes on after giving way, so that an [interval](stream) takes one message.
const GATHERED_BYTES_MAX: usize = 16 << 10;
/// A larger reply follows an empty one, so that its subscriber does not ask other logs meanwhile.
const UNANNOUNCED_BYTES_MAX: usize = 512 << 10;
/// A search for commits may go through all that the log keeps, so a step ends after this many.
const COMMITS_IN_A_ROW_MAX: usize = 8192;
/// Reading this much from the disk counts as one commit, so a step reads about a megabyte.
const DISK_BYTES_PER_COMMIT: usize = 128;

impl Log {
    pub(super) async fn feed_subscriber(
        &self,
        request: Subscribe,
        feed: Feed<Subscribe>,
    ) -> Result<(), StreamClosed> {
        let Some(replica) = self.replica_for(request.generation, request.team) else {
            return self.refuse(feed, request.from, Unserved::Missing).await;
        };
        if replica.stripe.is_of_order_team() {
            return self.refuse(feed, request.from, Unserved::Missing).await;
        }
        let mut next = replica.stripe.number_from(request.from);
        let phase = stream::phase(&request.ranges);
        loop {
            let committed = match request.last {
                Some(last) if next > last => return Ok(()),
                Some(last) => last,
                None => {
                    let reached = |batch_id: &_| {
                        Some(*batch_id).filter(|batch_id: &BatchId| batch_id.number >= next)
                    };
                    feed.while_open(replica.watermark.wait_for(reached)).await?.number
                }
            };
            let turn = feed.turn().await?;
            let interval = self.host.directives.read(|directives| directives.stream_interval);
            let (entries, obstacle) =
                entries(&replica, &mut next, committed, &request.ranges, interval).await;
            if entries.is_empty() {
                drop(turn);
                // The other three logs can commit a batch a moment before it comes here.
                let comes = replica.latest.wait_until(|_| replica.has_recent(next));
                if !replica.sealed.get()
                    && !replica.has_recent(next)
                    && next > self.trim.get()
                    && self.host.runtime.timeout(STRAGGLER_TIMEOUT, comes).await.is_ok()
                {
                    continue;
                }
                return self.refuse(feed, next, obstacle).await;
            }
            let bytes = entries.iter().map(Entry::bytes).sum();
            if bytes > UNANNOUNCED_BYTES_MAX && request.last.is_none() {
                // Queued at once. To wait for room would hold up the streams whose turn is next.
                _ = feed.send(&Ok(Vec::new())).now_or_never();
                // So that it leaves in a write of its own.
                self.host.runtime.sleep(Duration::ZERO).await;
            }
            let pause = stream::pause(interval, replica.watermark.get().version, phase);
            feed.send_in(turn, Ok(entries), bytes).await?;
            if next <= committed {
                yield_now().await;
            } else if request.last.is_none() && !pause.is_zero() {
                self.host.runtime.sleep(pause).await;
            }
        }
    }

    async fn refuse(
        &self,
        feed: Feed<Subscribe>,
        number: BatchNumber,
        obstacle: Unserved,
    ) -> Result<(), StreamClosed> {
        let why = if number <= self.trim.get() {
            Unserved::Trimmed
        } else if obstacle == Unserved::Missing && !self.has_bad_blocks.get() {
            Unserved::Missing
        } else {
            Unserved::Unreadable
        };
        feed.send(&Err(why)).await
    }

    pub(super) async fn find_commits(&self, request: FindCommits) -> Option<FoundCommits> {
        let replica = self.replica_for(request.generation, request.team)?;
        let mut search = FoundCommits {
            found: Vec::new(),
            searched_above: Version(u64::MAX),
            gap: None,
            trimmed: false,
        };
        let mut number = replica.stripe.number_from(request.last.next());
        let (mut looked_at, mut is_long, mut step) = (0, false, None);
        while number > replica.stripe.first {
            number = BatchNumber(number.0.saturating_sub(replica.stripe.stride.get()));
            if replica.version_of(number).is_some_and(|version| version <= request.after) {
                break;
            }
            let kept = || {
                let ids = self.recent_ids.borrow().get(request.generation, number);
                ids.filter(|_| !provoke("log: searched the disk for ids that it had kept"))
            };
            let mut ids = kept();
            if step.is_none() && (is_long || ids.is_none() && replica.is_on_disk(number)) {
                step = Some(self.searches.step(&self.host.runtime).await);
                // The search before it in the line may have read the same batch.
                ids = ids.or_else(kept);
            }
            let is_on_disk = ids.is_none() && replica.is_on_disk(number);
            let batch = if ids.is_some() { ids } else { replica.batch(number).await };
            let is_hidden = || looked_at > 0 && provoke("log: ended a search as if at a gap");
            let Some(batch) = batch.filter(|_| !is_hidden()) else {
                (search.gap, search.trimmed) = (Some(number), number <= self.trim.get());
                return Some(search);
            };
            let version = batch.batch_id.version;
            if version <= request.after {
                break;
            }
            if is_on_disk && number <= replica.watermark.get().number {
                self.recent_ids.borrow_mut().add(request.generation, &batch);
                self.shrink_cache();
            }
            let wanted =
                batch.commits.iter().filter(|(id, _)| request.ids.binary_search(id).is_ok());
            search.found.extend(wanted.map(|&(id, index)| (id, Versionstamp { version, index })));
            search.searched_above = version.minus(1);
            looked_at += 1 + batch.commits.len();
            looked_at += if is_on_disk { batch.bytes() / DISK_BYTES_PER_COMMIT } else { 0 };
            if looked_at >= COMMITS_IN_A_ROW_MAX {
                (looked_at, is_long, step) = (0, true, None);
                yield_now().await;
            }
        }
        search.searched_above = request.after;
        Some(search)
    }
}

/// The entries from `next` on, up to `committed`, a gap, or a fair share of the event loop. With
/// them is why there are no more, which matters only if there are none.
async fn entries(
    replica: &Replica,
    next: &mut BatchNumber,
    committed: BatchNumber,
    ranges: &RangeList,
    interval: Duration,
) -> (Vec<Entry>, Unserved) {
    let (mut entries, mut scanned) = (Vec::new(), 0);
    while *next <= committed {
        if scanned >= SCAN_BYTES_MAX {
            let bytes: usize = entries.iter().map(Entry::bytes).sum();
            if interval.is_zero()
                || bytes + entries.len() * SCAN_OVERHEAD_BYTES > GATHERED_BYTES_MAX
            {
                break;
            }
            scanned = 0;
            yield_now().await;
        }
        let batch = match replica.try_batch(*next).await {
            Ok(batch) => batch,
            Err(obstacle) => return (entries, obstacle),
        };
        assert_eq!(batch.batch_id.number, *next, "found another batch than the one wanted");
        scanned += batch.bytes() + SCAN_OVERHEAD_BYTES;
        pause_if_large(batch.bytes()).await;
        let mut mutations = replica.filter.select(&batch, ranges);
        if ranges.last_begin() == Some(&COMMIT_IDS.begin) {
            let (mut all, ids) = (MutationsBuilder::default(), codec::encode(&batch.commits));
            all.extend(&mutations);
            all.push(Mutation::new(MutationKind::Set, &COMMIT_IDS.begin, &ids));
            mutations = all.finish();
        }
        let chunked_commit = batch
            .chunked_commit
            .as_ref()
            .map(|chunked_commit| filter_chunk(chunked_commit, ranges));
        entries.push(Entry { batch_id: batch.batch_id, mutations, chunked_commit });
        *next = next.plus(replica.stripe.stride.get());
    }
    (entries, Unserved::Missing)
}

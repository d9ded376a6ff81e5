//! Reading committed batches back out: for subscribers, and for clients that lost an answer.

use ledgerline_protocol::{
    BatchNumber, Mark, RangeList, Version, Versionstamp,
    messages::log::{Entry, FindCommits, FoundCommits, Subscribe, Unserved},
};
use ledgerline_rpc::{Feed, StreamClosed};
use ledgerline_runtime::yield_now;

use super::{Log, STRAGGLER_TIMEOUT, holding::Holding, sieve::sift_freight};

/// A subscriber that is catching up gives way to commits after scanning this much.
const SCAN_BYTES_MAX: usize = 256 << 10;
/// What a batch counts for against that, beyond its mutations.
const SCAN_OVERHEAD_BYTES: usize = 128;
/// A search for commits may go through all that the log keeps.
const COMMITS_IN_A_ROW_MAX: usize = 8192;

impl Log {
    pub(super) async fn feed_subscriber(
        &self,
        request: Subscribe,
        feed: Feed<Subscribe>,
    ) -> Result<(), StreamClosed> {
        let Some(holding) = self.holding_for(request.generation, request.team) else {
            return feed.send(&Err(self.why_unserved(request.from))).await;
        };
        let mut next = holding.stripe.number_from(request.from);
        loop {
            let committed = match request.last {
                Some(last) if next > last => return Ok(()),
                Some(last) => last,
                None => {
                    let reached = |mark: &_| Some(*mark).filter(|mark: &Mark| mark.number >= next);
                    feed.while_open(holding.watermark.wait_for(reached)).await?.number
                }
            };
            let entries = entries(&holding, &mut next, committed, &request.ranges).await;
            if entries.is_empty() {
                // The other three logs can commit a batch a moment before it comes here.
                let comes = holding.latest.wait_until(|_| holding.has_recent(next));
                if !holding.sealed.get()
                    && !holding.has_recent(next)
                    && next > self.trim.get()
                    && self.host.runtime.timeout(STRAGGLER_TIMEOUT, comes).await.is_ok()
                {
                    continue;
                }
                return feed.send(&Err(self.why_unserved(next))).await;
            }
            feed.send(&Ok(entries)).await?;
            if next <= committed {
                yield_now().await;
            }
        }
    }

    fn why_unserved(&self, number: BatchNumber) -> Unserved {
        if number <= self.trim.get() { Unserved::Trimmed } else { Unserved::Missing }
    }

    pub(super) async fn find_commits(&self, request: FindCommits) -> Option<FoundCommits> {
        let holding = self.holding_for(request.generation, request.team)?;
        let mut search = FoundCommits {
            found: Vec::new(),
            searched_above: Version(u64::MAX),
            gap: None,
            trimmed: false,
        };
        let mut number = holding.stripe.number_from(request.last.next());
        let mut looked_at = 0;
        while number > holding.stripe.first {
            number = BatchNumber(number.0.saturating_sub(holding.stripe.stride.get()));
            if holding.version_of(number).is_some_and(|version| version <= request.after) {
                break;
            }
            let Some(batch) = holding.batch(number).await else {
                (search.gap, search.trimmed) = (Some(number), number <= self.trim.get());
                return Some(search);
            };
            let version = batch.mark.version;
            if version <= request.after {
                break;
            }
            let wanted =
                batch.commits.iter().filter(|(id, _)| request.ids.binary_search(id).is_ok());
            search.found.extend(wanted.map(|&(id, index)| (id, Versionstamp { version, index })));
            search.searched_above = version.minus(1);
            looked_at += 1 + batch.commits.len();
            if looked_at >= COMMITS_IN_A_ROW_MAX {
                looked_at = 0;
                yield_now().await;
            }
        }
        search.searched_above = request.after;
        Some(search)
    }
}

/// The entries from `next` on, up to `committed`, a gap, or a fair share of the event loop.
async fn entries(
    holding: &Holding,
    next: &mut BatchNumber,
    committed: BatchNumber,
    ranges: &RangeList,
) -> Vec<Entry> {
    let (mut entries, mut scanned) = (Vec::new(), 0);
    while *next <= committed
        && scanned < SCAN_BYTES_MAX
        && let Some(batch) = holding.batch(*next).await
    {
        scanned += batch.bytes() + SCAN_OVERHEAD_BYTES;
        let mutations = holding.sieve.sift(&batch, ranges);
        let freight = batch.freight.as_ref().map(|freight| sift_freight(freight, ranges));
        entries.push(Entry { mark: batch.mark, mutations, freight });
        *next = next.plus(holding.stripe.stride.get());
    }
    entries
}

//! Finding the batch at a version. Logs are addressed by batch number, and people know versions.

use std::{collections::BTreeSet, future::pending, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::{
    BatchId, BatchNumber, GenerationId, RangeList, Version,
    messages::{
        log::{ChunkedCommit, Subscribe, Unserved},
        sequencer::GetWatermark,
    },
};
use ledgerline_runtime::{Instant, probe};

use super::{
    position::Cursor,
    reader::{Hedges, NoEntry, Reader},
};
use crate::{Host, history};

const WATERMARK_RETRY_AFTER: Duration = Duration::from_millis(100);
const WATERMARK_TIMEOUT: Duration = Duration::from_secs(1);
/// A cursor takes five seconds to give up on a batch that no log has, and a search may meet a dozen.
const LOOKUP_TIMEOUTS: f32 = 4.0;

/// A recently committed batch, from which a cursor can follow the present.
pub async fn watermark(host: &Host) -> BatchId {
    loop {
        let generation =
            host.wait_for_cluster_state(|cluster_state| cluster_state.generation.clone()).await;
        let request = GetWatermark { generation: generation.id() };
        let reply = host.rpc.call(&generation.sequencer.address, &request);
        match host.runtime.timeout(WATERMARK_TIMEOUT, reply).await {
            Ok(Ok(watermark)) => return watermark,
            _ => host.runtime.sleep(WATERMARK_RETRY_AFTER).await,
        }
    }
}

/// The last batch at or below `version`. If that version is still to come, this waits for it. One
/// of another [`history`] counts as trimmed.
///
/// The search gallops back from the present, so it stays clear of old logs that it does not need.
pub async fn position_at(
    host: &Rc<Host>,
    version: Version,
    reader: &impl Reader,
) -> Result<BatchId, NoEntry> {
    let mut present = watermark(host).await;
    while present.version < version {
        host.runtime.sleep(WATERMARK_RETRY_AFTER).await;
        present = watermark(host).await;
    }
    if present.version == version {
        return Ok(present);
    }
    // Invariant: batch `high` is above the version. Batch `low` is not, or else could not be read,
    // and the error is kept.
    let (mut low, mut high) = (host.directives.read(|directives| directives.trim), present);
    let is_trimmed = low > BatchId::ORIGIN.number;
    let mut low_version = if is_trimmed { Err(NoEntry::Trimmed) } else { Ok(Version(0)) };
    // The logs of the generations before the version's are not needed, and may be gone.
    let cluster_state = host.cluster_state();
    let mut openings = cluster_state.iter().flat_map(|it| it.log_sets()).map(|logs| logs.opening);
    if let Some(opening) = openings.rfind(|it| it.version <= version && it.number > low) {
        (low, low_version) = (opening.number, Ok(opening.version));
    }
    let mut step = 1u64;
    while low.next() < high.number {
        let number = BatchNumber(high.number.0 - step.min(high.number.since(low) / 2));
        step = step.saturating_mul(2);
        match version_of(host, number, reader).await {
            Ok(found) if found > version => high = BatchId { number, version: found },
            outcome => (low, low_version) = (number, outcome),
        }
    }
    if history::is_skipped(version, low_version?, high.version) {
        probe("cursor: was asked for a version of another history");
        return Err(NoEntry::Trimmed);
    }
    Ok(BatchId { number: low, version: low_version.unwrap_or_default() })
}

/// Two batches for the distributor. The later is the last at or below `version`, of those up to the
/// committed batch `last`. No commit after it has a chunk at or below the earlier. `None` if the logs do
/// not show them soon.
///
/// The earlier may be the very last that was trimmed, so that no log can give its version. It then gets one
/// that is a chunked commit's span before the later, if the commits after that bear this out.
pub async fn trim_samples(
    host: &Rc<Host>,
    version: Version,
    last: BatchNumber,
) -> Option<[BatchId; 2]> {
    let (number, found) = last_at(host, version, last).await;
    let later = BatchId { number, version: found? };
    let well_before = later.version.minus(host.settings.chunked_versions_max());
    let (number, found) = last_at(host, well_before, later.number.previous()).await;
    if found.is_none() && earliest_chunk_after(host, later).await? <= number {
        return None;
    }
    Some([BatchId { number, version: found.unwrap_or(well_before) }, later])
}

/// The last batch up to `last` that is not known to be above `version`, and its own if the logs show it soon.
async fn last_at(
    host: &Rc<Host>,
    version: Version,
    last: BatchNumber,
) -> (BatchNumber, Option<Version>) {
    // Invariant: batch `high` is beyond a bound. Batch `low` has the version `found`, or could not be read.
    let (mut low, mut high) = (host.directives.read(|directives| directives.trim), last.next());
    let (reader, mut found, mut step) = (Unhurried::default(), None, 1u64);
    while low.next() < high {
        let number = BatchNumber(high.0 - step.min(high.since(low) / 2));
        step = step.saturating_mul(2);
        let read = version_of(host, number, &reader);
        let read = host.runtime.timeout(host.timeouts(LOOKUP_TIMEOUTS), read).await;
        match read.ok().and_then(Result::ok) {
            Some(read) if read > version => high = number,
            read => (low, found) = (number, read),
        }
    }
    (high.previous(), found)
}

/// The first batch that the commits after `batch` need. `None` if the logs do not show it soon.
async fn earliest_chunk_after(host: &Rc<Host>, batch: BatchId) -> Option<BatchNumber> {
    let mut cursor = Cursor::after(host.clone(), batch.number, RangeList::default());
    let (reader, mut earliest) = (Unhurried::default(), batch.number.next());
    loop {
        let entries = host.runtime.timeout(host.timeouts(LOOKUP_TIMEOUTS), cursor.next(&reader));
        for entry in entries.await.ok()?.ok()? {
            if entry.batch_id.version.since(batch.version) > host.settings.chunked_versions_max() {
                return Some(earliest);
            } else if let Some(ChunkedCommit::Delivery { first }) = entry.chunked_commit {
                earliest = earliest.min(first.number);
            }
        }
    }
}

/// Whether some retired log remembers being told to forget batch `number`.
pub async fn was_trimmed(host: &Host, number: BatchNumber) -> bool {
    let Some(cluster_state) = host.cluster_state() else { return false };
    let logs = cluster_state.retired.iter().flat_map(|logs| logs.teams.iter().flatten());
    // No log has this generation, so each only says why, and reads nothing.
    let (generation, ranges) = (GenerationId { ordinal: 0, attempt: 0 }, RangeList::default());
    let request = Subscribe { generation, team: 0, from: number, last: Some(number), ranges };
    let ask = async |log| {
        let mut replies = host.rpc.stream(log, &request);
        let reply = host.runtime.timeout(host.timeouts(LOOKUP_TIMEOUTS), replies.next()).await;
        matches!(reply, Ok(Ok(Err(Unserved::Trimmed))))
    };
    let logs = BTreeSet::from_iter(logs.map(|log| &log.address));
    join_all(logs.into_iter().map(ask)).await.contains(&true)
}

/// Whether the committed batch with the number of `batch` is another.
pub async fn is_other_batch(host: &Rc<Host>, batch: BatchId) -> Result<bool, NoEntry> {
    Ok(batch != BatchId::ORIGIN
        && version_of(host, batch.number, &Unhurried::default()).await? != batch.version)
}

/// How far a store at `after` can follow sealed logs, up to batch `last`, and which batch it then
/// needs. That is the next, or one with chunks that the next commits. `None` if the logs do not reach back that far.
pub async fn last_readable(
    host: &Rc<Host>,
    after: BatchId,
    last: BatchNumber,
) -> Option<(BatchId, BatchNumber)> {
    let mut cursor = Cursor::after(host.clone(), after.number, RangeList::default()).up_to(last);
    let (reader, mut reached) = (Unhurried::default(), after);
    while reached.number < last {
        let entries = match cursor.next(&reader).await {
            Ok(entries) => entries,
            Err(NoEntry::Lost) => break,
            Err(NoEntry::Trimmed) => return None,
        };
        for entry in entries {
            if let Some(ChunkedCommit::Delivery { first }) = entry.chunked_commit {
                for number in (first.number.0..=after.number.0).map(BatchNumber) {
                    match version_of(host, number, &reader).await {
                        Ok(_) => {}
                        Err(NoEntry::Lost) => return Some((reached, number)),
                        Err(NoEntry::Trimmed) => return None,
                    }
                }
            }
            reached = entry.batch_id;
        }
    }
    Some((reached, reached.number.next()))
}

#[derive(Default)]
pub struct Unhurried(Hedges);

impl Reader for Unhurried {
    fn wanted_since(&self) -> Option<Instant> {
        None
    }

    async fn wants_more(&self) {
        pending().await
    }

    fn hedges(&self) -> &Hedges {
        &self.0
    }
}

/// The version of batch `number`, which must be committed in a generation that the node knows.
async fn version_of(
    host: &Rc<Host>,
    number: BatchNumber,
    reader: &impl Reader,
) -> Result<Version, NoEntry> {
    let cursor = Cursor::after(host.clone(), number.previous(), RangeList::default());
    let entries = cursor.up_to(number).next(reader).await?;
    Ok(entries[0].batch_id.version)
}

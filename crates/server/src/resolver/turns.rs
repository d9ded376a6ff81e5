//! Turns at a hot range.
//!
//! One range admits one read-modify-write for each round of read and commit. If all the losers try
//! again together, all but one lose again. So they wait in a line, and each is sent a read version
//! at the moment when the write before it commits. The resolver sees that write pass, a whole disk
//! sync earlier, so the next in line is ready by then.
//!
//! A wide or slow transaction can lose even with a turn, to newcomers that have never had to wait.
//! The next time it *insists*, and those newcomers are refused instead.
//!
//! No promise rests on any of this. A turn gives a committed version, and its holder is checked like
//! anyone else.

use std::{rc::Rc, time::Duration};

use ledgerline_protocol::{
    ConflictRange, KeyRange, Version,
    limits::SYSTEM_KEY_BYTES_MAX,
    messages::{
        resolver::{AwaitTurn, Footprint},
        sequencer::FollowWatermark,
    },
};
use ledgerline_rpc::Feed;
use ledgerline_runtime::probe;

use super::Resolver;

/// How long a slow or dead client can hold up a line.
const TURN_MAX: Duration = Duration::from_millis(100);
/// Blind writes may keep a range from ever being at rest. After this many, a turn begins anyway.
const WATERMARKS_AWAITED_MAX: usize = 32;

impl Resolver {
    pub fn on_await_turn(self: &Rc<Self>, request: AwaitTurn, feed: Feed<AwaitTurn>) {
        let this = self.clone();
        self.tasks.spawn(async move { _ = feed.while_open(this.serve_turn(request, &feed)).await });
    }

    async fn serve_turn(&self, request: AwaitTurn, feed: &Feed<AwaitTurn>) -> Option<()> {
        let AwaitTurn { ranges, seniority, insists, .. } = &request;
        let is_odd = |range: &KeyRange| {
            range.is_empty() || range.begin.len().max(range.end.len()) > SYSTEM_KEY_BYTES_MAX + 1
        };
        if !(1..=AwaitTurn::RANGES_MAX).contains(&ranges.len()) || ranges.iter().any(is_odd) {
            return None;
        }
        let mut place = self.lines.join(ranges, *seniority, *insists)?;
        (&mut place.called).await.ok()?;
        let version = self.version_at_rest(ranges).await?;
        feed.send(&version).await.ok()?;
        probe("resolver: gave a turn");

        // Once a range is written, this transaction has either won or is sure to lose.
        let over = self.checked.wait_until(|_| self.written_after(ranges, version));
        if self.host.runtime.timeout(TURN_MAX, over).await.is_err() {
            probe("resolver: a turn ran out");
        }
        Some(())
    }

    /// The first watermark that covers every write to `ranges` that has passed.
    async fn version_at_rest(&self, ranges: &[KeyRange]) -> Option<Version> {
        let request = FollowWatermark { generation: self.generation, passing: None };
        let mut watermarks = self.sequencer.stream(&request);
        for _ in 1..WATERMARKS_AWAITED_MAX {
            let version = watermarks.next().await.ok()?.version;
            if !self.written_after(ranges, version) {
                return Some(version);
            }
        }
        Some(watermarks.next().await.ok()?.version)
    }

    fn written_after(&self, ranges: &[KeyRange], version: Version) -> bool {
        let checker = &mut self.state.borrow_mut().checker;
        let mut ranges =
            ranges.iter().flat_map(|range| ConflictRange::between(&range.begin, &range.end));
        ranges.any(|range| checker.written_after(range, version))
    }

    /// A range that `transaction` would take from under somebody who insists on their turn.
    pub(super) fn trespass(&self, transaction: &Footprint) -> Option<KeyRange> {
        if transaction.holds_turn || !self.lines.any_reserved() {
            return None;
        }
        let reserved = transaction.reads.iter().filter(|&read| self.lines.is_reserved(read));
        let mut reserved = reserved.take(AwaitTurn::RANGES_MAX);
        let read = reserved.find(|&read| transaction.writes.iter().any(|w| w.intersects(read)))?;
        probe("resolver: refused a transaction that jumped a line");
        Some(read.to_key_range())
    }
}

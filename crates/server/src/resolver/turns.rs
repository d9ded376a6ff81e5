//! Turns at a hot range.
//!
//! One range admits one read-modify-write for each round of read and commit. If all the losers try
//! again together, all but one lose again. So they wait in a line, and each is sent a read version
//! at the moment when the write before it commits. The resolver sees that write pass, a whole disk
//! sync earlier, so the next in line is ready by then.
//!
//! A turn is advice. It gives a committed version and nothing else, and the transaction is checked
//! like any other.

use std::{rc::Rc, time::Duration};

use ledgerline_protocol::{
    ConflictRange, Version,
    messages::{resolver::AwaitTurn, sequencer::FollowWatermark},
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
        let range = ConflictRange::between(&request.range.begin, &request.range.end)?;
        let mut place = self.lines.join(&request.range, request.seniority)?;
        place.reach_front().await;
        let version = self.version_at_rest(range).await?;
        feed.send(&version).await.ok()?;
        probe("resolver: gave a turn");

        // Once the range is written, this transaction has either won or is sure to lose.
        let over = self.checked.wait_until(|_| self.written_after(range, version));
        if self.host.runtime.timeout(TURN_MAX, over).await.is_err() {
            probe("resolver: a turn ran out");
        }
        Some(())
    }

    /// The first watermark that covers every write to `range` that has passed.
    async fn version_at_rest(&self, range: ConflictRange<'_>) -> Option<Version> {
        let request = FollowWatermark { generation: self.generation, passing: None };
        let mut watermarks = self.sequencer.stream(&request);
        for _ in 1..WATERMARKS_AWAITED_MAX {
            let version = watermarks.next().await.ok()?.version;
            if !self.written_after(range, version) {
                return Some(version);
            }
        }
        Some(watermarks.next().await.ok()?.version)
    }

    fn written_after(&self, range: ConflictRange<'_>, version: Version) -> bool {
        self.state.borrow_mut().checker.written_after(range, version)
    }
}

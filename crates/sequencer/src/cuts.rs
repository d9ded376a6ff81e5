//! Telling the resolvers what each round has decided. No round waits for that.

use std::{collections::VecDeque, rc::Rc};

use ledgerline_protocol::{
    Version,
    messages::sequencer::{Cut, Cuts, FollowCuts},
};
use ledgerline_rpc::{Feed, StreamClosed};
use ledgerline_runtime::{probe, provoke};

use super::Sequencer;

/// Cuts are kept for a window of versions, which at a standby may stand still.
const KEPT_MAX: usize = 1 << 15;
const IN_A_REPLY_MAX: usize = 256;

#[derive(Default)]
pub(super) struct CutHistory {
    kept: VecDeque<Cut>,
    forgotten: u64,
    /// The version of the last that was forgotten.
    forgotten_through: Version,
}

impl CutHistory {
    pub fn count(&self) -> u64 {
        self.forgotten + self.kept.len() as u64
    }

    fn push(&mut self, cut: Cut, window_versions: u64) {
        let kept_max = if provoke("sequencer: forgot its cuts early") { 1 } else { KEPT_MAX };
        while let Some(oldest) = self.kept.front()
            && (cut.version.since(oldest.version) > window_versions || self.kept.len() > kept_max)
        {
            (self.forgotten, self.forgotten_through) = (self.forgotten + 1, oldest.version);
            self.kept.pop_front();
        }
        self.kept.push_back(cut);
    }

    /// The next few after the first `count`, if there are any.
    fn after(&self, count: u64) -> Option<Cuts> {
        let first = (count < self.count()).then_some(count.max(self.forgotten))?;
        let later = self.kept.range((first - self.forgotten) as usize..);
        let cuts = Vec::from_iter(later.take(IN_A_REPLY_MAX).cloned());
        let missed_through = (count < first).then_some(self.forgotten_through);
        Some(Cuts { count: first + cuts.len() as u64, missed_through, duty: None, cuts })
    }
}

impl Sequencer {
    /// `version` is the last that has been given out.
    pub(super) fn publish_cut(&self, version: Version) {
        let cut = Cut { version, parts: self.next_cut.take() };
        self.cuts.update(|cuts| cuts.push(cut, self.host.settings.window_versions));
    }

    pub fn on_follow_cuts(self: &Rc<Self>, request: FollowCuts, feed: Feed<FollowCuts>) {
        let this = self.clone();
        self.tasks.spawn(async move { _ = this.feed_cuts(request, &feed).await });
    }

    /// A duty must reach the resolver no later than the first cut of its routing, or that would vouch for keys whose
    /// writes it no longer gets.
    async fn feed_cuts(
        &self,
        FollowCuts { resolver, mut count, .. }: FollowCuts,
        feed: &Feed<FollowCuts>,
    ) -> Result<(), StreamClosed> {
        let mut told = None;
        loop {
            let mut cuts = feed.while_open(self.cuts.wait_for(|it| it.after(count))).await?;
            if cuts.missed_through.is_some() {
                probe("sequencer: had forgotten cuts that a resolver lacked");
            }
            cuts.duty = self.routing.read(|routing| {
                (told.replace(routing.id) != Some(routing.id)).then(|| routing.duty_of(&resolver))
            });
            count = cuts.count;
            feed.send(&cuts).await?;
        }
    }
}

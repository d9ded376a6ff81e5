//! Large commits beside small ones.
//!
//! Everything behind a large commit waits for it, in the proxy, the logs and storage. So while others are about, large
//! ones go one or two at a time, and the largest as [`super::chunked_commit`]. One that has held others up is followed by a rest.

use std::{cell::Cell, collections::VecDeque, convert::Infallible, rc::Rc, time::Duration};

use ledgerline_runtime::{Instant, Signal, probe, race};

use super::{Proxy, outcome::OVERLOADED, refused, transaction::Transaction};

/// A commit counts as large from this fraction of a full batch.
const LARGE_DIVISOR: usize = 4;
/// A large commit's payload that commits within this time shows that the pipeline can take more at once.
const PROMPT_PAYLOAD: Duration = Duration::from_millis(10);
/// What such a payload takes beyond this time counts as holding others up.
const HARMLESS_PAYLOAD: Duration = Duration::from_millis(20);
/// Chunks do not spread the checking of keys. So a commit that costs this much beyond its bytes, as about
/// 8,000 keys do, counts as holding others up for all of its time.
const HARMLESS_COST_MAX: usize = 2 << 20;
/// After a large commit, small ones get this many times as long as it held them up, up to the limit.
const REST_FACTOR: u32 = 5;
const REST_MAX: Duration = Duration::from_secs(1);
/// A rest also lasts, up to that limit, for as long as the cluster is [strained](Proxy::is_strained).
const BACKLOG_POLL: Duration = Duration::from_millis(20);
/// Large commits are spaced out for this long after the last small commit.
const SMALL_COMMITS_RECENT: Duration = Duration::from_millis(200);

/// Each lane takes one large commit at a time.
#[derive(Clone, Copy, PartialEq)]
enum Lane {
    First,
    /// Takes one only while the pipeline has headroom.
    Spare,
}

#[derive(Default)]
pub(super) struct LargeCommits {
    pub line: Signal<VecDeque<Transaction>>,
    /// Whether the last payload of a large commit was [prompt](PROMPT_PAYLOAD).
    pub has_headroom: Signal<bool>,
    /// For how long large commits have held others up, in all.
    held_up: Cell<Duration>,
    /// Until this time, a small commit is recent, and so large ones must wait.
    small_commits_until: Cell<Instant>,
}

impl LargeCommits {
    pub fn on_small_commit(&self, now: Instant) {
        self.small_commits_until.set(now + SMALL_COMMITS_RECENT);
    }

    pub fn must_wait(&self, now: Instant) -> bool {
        now < self.small_commits_until.get()
    }
}

impl Proxy {
    pub(super) fn is_large(&self, transaction: &Transaction) -> bool {
        transaction.bytes() > self.host.settings.batch_bytes / LARGE_DIVISOR
            || self.needs_chunks(transaction)
    }

    fn needs_chunks(&self, transaction: &Transaction) -> bool {
        transaction.mutation_bytes() > self.host.settings.chunked_bytes_min
    }

    pub(super) async fn serve_large_commits(self: &Rc<Self>) -> Infallible {
        race(self.space_out_large_commits(Lane::First), self.space_out_large_commits(Lane::Spare))
            .await
    }

    /// A payload of a large commit has taken this `time` to commit.
    pub(super) fn on_large_payload(&self, time: Duration) {
        let LargeCommits { has_headroom, held_up, .. } = &self.large_commits;
        has_headroom.set(time <= PROMPT_PAYLOAD && !self.is_strained());
        held_up.update(|total| total + time.saturating_sub(HARMLESS_PAYLOAD));
    }

    /// Whether there is a backlog, or transactions of normal priority wait to start.
    fn is_strained(&self) -> bool {
        self.host.directives.read(|directives| !directives.admission.backlog.is_zero())
            || self.admission.is_holding_back()
    }

    async fn space_out_large_commits(self: &Rc<Self>, lane: Lane) -> Infallible {
        let (runtime, LargeCommits { line: large, has_headroom, held_up, .. }) =
            (&self.host.runtime, &self.large_commits);
        let is_costly = |it: &Transaction| it.cost() - it.bytes() > HARMLESS_COST_MAX;
        let is_next = |line: &VecDeque<_>| {
            line.front().is_some_and(|it| lane == Lane::First || !is_costly(it))
        };
        loop {
            large.wait_until(is_next).await;
            if lane == Lane::Spare && !has_headroom.get() {
                has_headroom.wait_until(|it| *it).await;
                continue;
            }
            let mut transaction = large.update(VecDeque::pop_front).expect("not empty");
            if self.is_nearly_too_old(&transaction) && !large.read(VecDeque::is_empty) {
                probe("proxy: passed over a large commit that had grown old");
                transaction.answer(&self.host, refused(OVERLOADED));
                continue;
            }
            probe("proxy: spaced out a large commit");
            let (began, answered) = (runtime.now(), transaction.hold_back());
            let (held_up_before, is_costly) = (held_up.get(), is_costly(&transaction));
            if self.needs_chunks(&transaction) {
                self.tasks.spawn(self.clone().commit_in_chunks(transaction));
                answered.await;
            } else {
                self.queue.update(|queue| queue.push(transaction, false));
                answered.await;
                self.on_large_payload(runtime.now() - began);
            }
            let harm = if is_costly || self.is_strained() {
                runtime.now() - began
            } else {
                held_up.get() - held_up_before
            };
            let (ended, rest) = (runtime.now(), (harm * REST_FACTOR).min(REST_MAX));
            let end = || ended + if self.is_strained() { REST_MAX } else { rest };
            while let left = end().min(self.large_commits.small_commits_until.get()) - runtime.now()
                && !left.is_zero()
            {
                runtime.sleep(left.min(BACKLOG_POLL)).await;
            }
        }
    }

    /// Whether a large transaction may be too old before it is checked. It would take its time and
    /// its pause all the same, those behind it would grow as old, and none would ever commit.
    fn is_nearly_too_old(&self, transaction: &Transaction) -> bool {
        let settings = &self.host.settings;
        let age_max = settings.window_versions - settings.chunked_versions_max();
        transaction
            .attempt
            .is_some_and(|(_, read)| self.watermark.get().version.since(read) > age_max)
    }
}

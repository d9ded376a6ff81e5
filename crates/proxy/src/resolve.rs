//! What became of a commit whose answer was lost.
//!
//! Looking is not enough, because the attempt may still be on its way. So the proxy first commits
//! a *fence*: a write to the key that the attempt is taken to have read. From then on the attempt
//! conflicts, or once the resolvers have forgotten the fence, is too old. If it committed at all,
//! it did so between its read version and the fence, and the logs list the ids in those batches.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    rc::{Rc, Weak},
};

use futures::{
    StreamExt,
    future::{OptionFuture, try_join_all},
    stream::FuturesUnordered,
};
use ledgerline_protocol::{
    BatchId, BatchNumber, ClusterState, CommitId, LogTeam, Trust, Version, Versionstamp,
    messages::sequencer::GetWatermark,
    messages::{
        log::{FindCommits, FoundCommits},
        proxy::{CommitOutcome, Refusal, Resolution, ResolveCommits},
    },
};
use ledgerline_rpc::{CallerId, Responder};
use ledgerline_runtime::probe;
use tokio::sync::Semaphore;

use super::{Failed, Proxy, transaction::Transaction};

/// A request's fence counts as this many attempts, however few it names.
const FENCE_ATTEMPTS_MIN: usize = 64;
/// A fence key, packed.
const FENCE_BYTES_FOR_EACH_ATTEMPT: usize = 22;
/// How many requests of one client a proxy works on at a time.
pub(super) const RESOLVES_AT_ONCE: usize = 16;

/// A line in which requests wait while as many attempts are under way as one request may name.
pub(super) struct ResolveLine(Semaphore);

impl Default for ResolveLine {
    fn default() -> Self {
        Self(Semaphore::new(ResolveCommits::ATTEMPTS_MAX))
    }
}

impl ResolveLine {
    async fn run<T>(&self, attempts: usize, work: impl Future<Output = T>) -> T {
        let attempts = attempts.min(ResolveCommits::ATTEMPTS_MAX) as u32;
        let _room = self.0.acquire_many(attempts).await.expect("it is never closed");
        work.await
    }
}

/// A search may take seconds, and the logs cannot tell whom it is for. So each client has a line of
/// its own, in which it holds up nobody else. What waits there counts as its open requests.
pub struct ClientLines {
    at_once: usize,
    lines: RefCell<BTreeMap<CallerId, Weak<ResolveLine>>>,
}

impl ClientLines {
    pub fn new(at_once: usize) -> Self {
        Self { at_once, lines: RefCell::default() }
    }

    /// Gives `reply` to `work` when its turn comes, unless its caller has gone by then.
    pub async fn run(
        &self,
        attempts: usize,
        reply: Responder<ResolveCommits>,
        work: impl AsyncFnOnce(Responder<ResolveCommits>),
    ) {
        // All nodes count as one client, and one of them may be relaying for a greedy one.
        let caller = match reply.trust() {
            Trust::Client => CallerId { connection: 0, ..reply.caller() },
            Trust::Operator | Trust::Node => reply.caller(),
        };
        let known = self.lines.borrow().get(&caller).and_then(Weak::upgrade);
        let line = known.unwrap_or_default();
        self.lines.borrow_mut().insert(caller, Rc::downgrade(&line));
        let work = async {
            if !reply.disconnected().get() {
                work(reply).await;
            }
        };
        line.run(attempts.max(ResolveCommits::ATTEMPTS_MAX / self.at_once), work).await;
        if Rc::strong_count(&line) == 1 {
            self.lines.borrow_mut().remove(&caller);
        }
    }
}

impl Proxy {
    pub fn on_resolve(self: &Rc<Self>, request: ResolveCommits, reply: Responder<ResolveCommits>) {
        if self.predates_role(request.ordinal) {
            return reply.send(&Err(Refusal::Unavailable));
        }
        let (this, attempts, limit) =
            (self.clone(), request.attempts, ResolveCommits::ATTEMPTS_MAX);
        if attempts.len() > limit {
            return reply.refuse(&format!("too many attempts: the limit is {limit}"));
        }
        self.tasks.spawn(async move {
            let resolve = async |reply: Responder<_>| reply.send(&this.resolve(&attempts).await);
            this.resolve_lines.run(attempts.len(), reply, resolve).await;
        });
    }

    async fn resolve(&self, attempts: &[(CommitId, Version)]) -> Result<Vec<Resolution>, Refusal> {
        if OptionFuture::from(self.confirm_site()).await == Some(false) {
            return Err(Refusal::Unavailable);
        }
        let mut ids: Vec<_> = attempts.iter().map(|&(id, _)| id).collect();
        ids.sort_unstable();
        ids.dedup();
        // Fences go ahead of all commits, and any client may ask for them.
        let fence = self.fence_line.run(ids.len().max(FENCE_ATTEMPTS_MIN), self.fence(&ids));
        let fence = fence.await?;
        let watermark = self.searchable_end().await?;
        let cluster_state = self.host.cluster_state().ok_or(Refusal::Unavailable)?;

        let after = attempts.iter().map(|&(_, read)| read).min().unwrap_or(fence.version);
        let searches = self.search(&cluster_state, after, watermark.number, &ids).await?;
        let searched_above = searches.iter().map(|search| search.searched_above).max();
        let searched_above =
            searched_above.unwrap_or_default().max(forgotten_through(&cluster_state));
        let known_from = self.commit_ids_known_from();
        let is_earlier = |it: &(_, Version)| searched_above <= known_from && it.1 < known_from;
        let earlier = Vec::from_iter(attempts.iter().copied().filter(is_earlier));
        let theirs = Box::pin(self.resolve_at_standby(earlier.clone())).await;
        let theirs = BTreeMap::from_iter(earlier.into_iter().zip(theirs.unwrap_or_default()));
        let searched_above = searched_above.max(known_from);
        let found: BTreeMap<_, _> = searches.into_iter().flat_map(|search| search.found).collect();
        let resolution = |(id, read_version): &(CommitId, Version)| {
            if let Some(&stamp) = found.get(id) {
                // A site that has rejoined still has its old logs.
                if self.site.as_ref().is_some_and(|site| site.has_dropped(stamp.version)) {
                    return Resolution::NotCommitted;
                }
                probe("proxy: resolved an attempt as committed");
                Resolution::Committed(stamp)
            } else if (searched_above..fence.version).contains(read_version) {
                probe("proxy: resolved an attempt as not committed");
                Resolution::NotCommitted
            } else if let Some(&resolution) = theirs.get(&(*id, *read_version)) {
                resolution
            } else {
                probe("proxy: an attempt was too old to resolve");
                Resolution::Forgotten
            }
        };
        Ok(attempts.iter().map(resolution).collect())
    }

    /// A batch no earlier than any that this proxy knows to be committed, up to which three logs can search each.
    async fn searchable_end(&self) -> Result<BatchId, Refusal> {
        if self.order_team.is_none() {
            return Ok(self.watermark.get());
        }
        let filed = self.sequencer.call(&GetWatermark { generation: self.id() });
        let filed = self.unless_failed(async { filed.await.map_err(|_| Failed) });
        filed.await.map_err(|Failed| Refusal::Unavailable)
    }

    /// Commits a fence for `ids`. Every resolver gets all of it, so a long one goes in parts, each of
    /// which fits in a payload. Returns the versionstamp of the first.
    async fn fence(&self, ids: &[CommitId]) -> Result<Versionstamp, Refusal> {
        let ids_max = self.payload_bytes_max() / FENCE_BYTES_FOR_EACH_ATTEMPT;
        let (mut rest, mut first) = (ids, None);
        loop {
            let part;
            (part, rest) = rest.split_at(rest.len().min(ids_max));
            let (fence, outcome) = Transaction::fence(part);
            self.enqueue(fence, true);
            let Ok(CommitOutcome::Committed(stamp)) = outcome.await else {
                return Err(Refusal::Unavailable);
            };
            let watermark = self.watermark.get().version;
            assert!(watermark >= stamp.version, "a fence was answered before it committed");
            let first = *first.get_or_insert(stamp);
            if rest.is_empty() {
                return Ok(first);
            }
        }
    }

    /// Asks every team that may hold a batch above `after` and up to `last`.
    async fn search(
        &self,
        cluster_state: &ClusterState,
        after: Version,
        mut last: BatchNumber,
        ids: &[CommitId],
    ) -> Result<Vec<FoundCommits>, Refusal> {
        let mut searches = Vec::new();
        for logs in cluster_state.log_sets().rev() {
            if logs.first <= last {
                let generation = logs.generation;
                searches.extend(logs.batch_teams().iter().enumerate().map(|(team, members)| {
                    let request = FindCommits { generation, team, after, last, ids: ids.into() };
                    search_past_gaps(request, |request| self.search_members(members, request))
                }));
            }
            if logs.opening.version <= after {
                break;
            }
            last = last.min(logs.first.previous());
        }
        try_join_all(searches).await
    }

    /// Asks a team's members. Returns the first answer that has searched anything, or else that
    /// none of them can.
    async fn search_members(
        &self,
        team: &LogTeam,
        request: FindCommits,
    ) -> Result<FoundCommits, Refusal> {
        let mut replies: FuturesUnordered<_> =
            team.iter().map(|log| self.host.rpc.call(&log.address, &request)).collect();
        let mut fruitless = Vec::new();
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(Some(search)) if search.searched_above < Version(u64::MAX) || search.trimmed => {
                    return Ok(search);
                }
                Ok(search) => fruitless.push(search),
                Err(_) => {}
            }
        }
        let all_answered = fruitless.len() == team.len();
        fruitless.into_iter().flatten().next().filter(|_| all_answered).ok_or(Refusal::Unavailable)
    }
}

/// Each member of a team may lack some batches, so where one stops, the others are asked to go on.
async fn search_past_gaps<F: Future<Output = Result<FoundCommits, Refusal>>>(
    mut request: FindCommits,
    ask_team: impl Fn(FindCommits) -> F,
) -> Result<FoundCommits, Refusal> {
    let (mut found, mut searched_above) = (Vec::new(), Version(u64::MAX));
    loop {
        let search = ask_team(request.clone()).await?;
        let has_advanced = search.searched_above < searched_above;
        searched_above = searched_above.min(search.searched_above);
        found.extend(search.found);
        match search.gap.filter(|_| has_advanced && !search.trimmed) {
            Some(gap) => request.last = gap,
            None => return Ok(FoundCommits { found, searched_above, ..search }),
        }
        probe("proxy: went on with a search where a log had a gap");
    }
}

/// A version at or above every batch that went with a generation that the cluster state no longer lists.
fn forgotten_through(cluster_state: &ClusterState) -> Version {
    let oldest = cluster_state.log_sets().next().filter(|logs| logs.first > BatchNumber(1));
    oldest.map_or(Version(0), |logs| logs.opening.version)
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use ledgerline_protocol::GenerationId;

    use super::*;

    #[test]
    fn a_search_keeps_what_it_found_on_both_sides_of_a_gap() {
        let commit = |attempt: u64| {
            (CommitId { client: 1, attempt }, Versionstamp { version: Version(attempt), index: 0 })
        };
        let ask_team = |request: FindCommits| {
            let (found, above, gap) = match request.last {
                BatchNumber(9) => (commit(80), 50, Some(BatchNumber(5))),
                _ => (commit(20), 0, None),
            };
            let (found, searched_above) = (vec![found], Version(above));
            std::future::ready(Ok(FoundCommits { found, searched_above, gap, trimmed: false }))
        };
        let request = FindCommits {
            generation: GenerationId { ordinal: 1, attempt: 0 },
            team: 0,
            after: Version(0),
            last: BatchNumber(9),
            ids: vec![commit(20).0, commit(80).0],
        };
        let search = block_on(search_past_gaps(request, ask_team)).unwrap();
        assert_eq!(search.found, [commit(80), commit(20)]);
        assert_eq!(search.searched_above, Version(0));
    }
}

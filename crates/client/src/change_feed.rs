//! Following what is committed to a key range.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use ledgerline_protocol::{
    GenerationId,
    limits::KEY_BYTES_MAX,
    messages::{
        changes::{Changes, FollowChanges, HoldChanges, HoldError, TooFarBehind},
        control::GetStatus,
    },
};
use ledgerline_rpc::{Replies, RpcError};
use ledgerline_runtime::Instant;

use crate::{
    Address, Database, Error, KeyRange, Overflow, Position, Version, backoff::Backoff,
    withheld::Withheld,
};

/// A node reports progress several times a second even when nothing changes. One that is silent for
/// this long is left, and each one after it gets twice as long, up to the limit.
const SILENCE: Duration = Duration::from_secs(1);
const SILENCE_MAX: Duration = Duration::from_secs(16);
const RETRY: Backoff = Backoff::from_millis(10, 500);
const DROPS_BEFORE_ANY_NODE: u32 = 8;
/// How often a feed gives its reader an empty answer while it withholds a restore.
const ANSWER_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeFeedError {
    #[error(
        "the reader is too far behind: the cluster no longer has all changes after version {0}, \
         or that version is of another cluster, is from before an `init` or a large restore, or was dropped by `force-recover`. Read the keys afresh, and follow them from that read's version"
    )]
    TooFarBehind(Version),
    #[error("a change feed's range must hold some key, and lie below \\xff")]
    BadRange,
    #[error(transparent)]
    Hold(#[from] HoldError),
    #[error("{0}")]
    Cluster(#[from] Error),
}

/// Every mutation that is committed to a key range, once and in order. It waits out failures and
/// recoveries, and never skips anything. It also waits out a restore or an import of any of its keys, and
/// then gives all of that at once. Beyond 256 MiB of changes meanwhile, it fails as too far behind,
/// unless it has an [overflow](Self::with_overflow).
/// It is rejected if it keeps to a site that has stopped during one.
///
/// ```
/// # use ledgerline_client::{ChangeFeedError, Database, KeyRange, Position};
/// # async fn follow(db: &Database, saved: Position) -> Result<(), ChangeFeedError> {
/// let mut feed = db.changes(KeyRange::new("notes/", "notes0"), saved);
/// loop {
///     let changes = feed.next().await?;
///     for commit in &changes.commits {
///         commit.mutations.iter().for_each(|change| println!("{} {change:?}", commit.version));
///     }
///     let position = feed.position().await?;
///     // Save `position` together with whatever was made of the changes.
/// }
/// # }
/// ```
pub struct ChangeFeed {
    /// How far the caller has got, once a node has confirmed that.
    position: Option<Position>,
    /// `None` while `receiving` has it.
    follower: Option<Follower>,
    /// It outlives a call that is cancelled, so that its timers and requests do not begin anew.
    receiving: Option<BoxFuture<'static, (Follower, Result<(), ChangeFeedError>)>>,
}

struct Follower {
    database: Database,
    retries: Retries,
    range: KeyRange,
    /// How far the caller has got.
    position: Position,
    /// How far the nodes have got. The changes between the two are `withheld`, or `ready`.
    reached: Position,
    withheld: Withheld,
    shows_restores: bool,
    /// Whether some node has found that position in its history.
    is_confirmed: bool,
    source: Option<Source>,
    /// The next stretch, and where it leads.
    ready: Option<(Changes, Position)>,
    ready_at: Instant,
    /// The last position ahead of the caller's that a node has refused.
    refused: Option<Position>,
}

/// A node that serves a feed.
struct Source {
    site: ledgerline_protocol::ClusterId,
    node: Address,
    replies: Replies<Result<Changes, TooFarBehind>>,
    /// Whether it has shown that its history is the feed's. Until then nothing of it is passed on.
    is_checked: bool,
}

impl Database {
    /// Follows `range`, from the first commit above `after`. The cluster keeps about the last 30
    /// seconds of changes, and more for a reader with a [hold](Self::hold_changes).
    ///
    /// A bare [`Version`] will do only if it has just come from this database. Save a [`Position`].
    pub fn changes(&self, range: KeyRange, after: impl Into<Position>) -> ChangeFeed {
        let (database, position) = (self.clone(), after.into());
        let follower = Follower {
            database,
            retries: Retries::default(),
            range,
            position,
            reached: position,
            withheld: Withheld::default(),
            shows_restores: false,
            is_confirmed: false,
            source: None,
            ready: None,
            ready_at: self.runtime().now(),
            refused: None,
        };
        ChangeFeed { position: None, follower: Some(follower), receiving: None }
    }

    /// Like [`Self::changes`], but gives the writes of a restore or an import as they come, however many.
    /// Its reader sees those keys half written.
    pub fn changes_within_restores(
        &self,
        range: KeyRange,
        after: impl Into<Position>,
    ) -> ChangeFeed {
        let mut feed = self.changes(range, after);
        feed.follower.iter_mut().for_each(|follower| follower.shows_restores = true);
        feed
    }

    /// Whether a restore or an import had some of `range` half written at `version`, which has been committed.
    pub async fn was_restoring(&self, range: &KeyRange, version: Version) -> Result<bool, Error> {
        self.judge_notices(range, version, |known| known.is_restoring(range, version)).await
    }

    /// Like [`Self::was_restoring`], but only at a site that had stopped by then, where nothing can end that.
    pub async fn is_restore_stranded(
        &self,
        range: &KeyRange,
        version: Version,
    ) -> Result<bool, Error> {
        Ok(self.connection.cluster.other_site.is_stopped_at(version)
            && self.was_restoring(range, version).await?)
    }

    /// The position at a read version or a commit's version that has just come from this database.
    pub async fn position_at(&self, version: Version) -> Result<Position, ChangeFeedError> {
        self.changes(KeyRange::single(b""), version).position().await
    }

    /// Asks the cluster to keep all changes after `position`, so that a reader can be away for a
    /// while. Call it again with the same name every few seconds, with the position last saved.
    ///
    /// A hold is broken when it is an hour old, or sooner if the logs run short of room. It does not
    /// say that the position is of this history, or still in the logs: the feed does.
    pub async fn hold_changes(
        &self,
        name: &str,
        position: impl Into<Position>,
    ) -> Result<(), ChangeFeedError> {
        self.change_hold(hold_request(name, Some(position.into().version))).await
    }

    /// Like [`Self::hold_changes`], for a reader that has no saved position. If the name holds other
    /// changes already, it leaves that hold alone, and fails with [`HoldError::Exists`] or [`HoldError::Broken`].
    pub async fn create_hold(&self, name: &str, position: Position) -> Result<(), ChangeFeedError> {
        let request = hold_request(name, Some(position.version));
        self.change_hold(HoldChanges { spares_existing: true, ..request }).await
    }

    /// Removes a hold, if it exists.
    pub async fn release_changes(&self, name: &str) -> Result<(), ChangeFeedError> {
        self.change_hold(hold_request(name, None)).await
    }

    /// Like [`Self::release_changes`], but returns false if there is no such hold.
    pub async fn release_existing_hold(&self, name: &str) -> Result<bool, ChangeFeedError> {
        match self.change_hold(hold_inquiry(name)).await {
            Err(ChangeFeedError::Hold(HoldError::Exists(_) | HoldError::Broken(_))) => {
                self.release_changes(name).await.map(|()| true)
            }
            outcome => outcome.map(|()| false),
        }
    }

    /// Why a hold was broken, if it was.
    pub async fn broken_hold(&self, name: &str) -> Option<HoldError> {
        match self.change_hold(hold_inquiry(name)).await {
            Err(ChangeFeedError::Hold(broken @ HoldError::Broken(_))) => Some(broken),
            _ => None,
        }
    }

    async fn change_hold(&self, mut request: HoldChanges) -> Result<(), ChangeFeedError> {
        if let bytes = request.name.len()
            && bytes > KEY_BYTES_MAX
        {
            return Err(Error::KeyTooLarge { bytes, limit: KEY_BYTES_MAX }.into());
        }
        let mut retries = Retries::default();
        loop {
            let node = self.feed_node(&KeyRange::single(request.name.as_bytes()), &retries).await?;
            request.sent_at = self.run(|tx| tx.read_version()).await?;
            if let Some(outcome) =
                retries.answer(self, &node, self.rpc().call(&node, &request)).await
            {
                return Ok(outcome??);
            }
        }
    }

    /// Any node will do. Owners of the keys spread the work, and those of the map are never stale.
    /// If those keep dropping the request they may be full, and all the others get a turn.
    async fn feed_node(&self, range: &KeyRange, retries: &Retries) -> Result<Address, Error> {
        let first = &KeyRange::single(&range.begin);
        let locations = self.run(|tx| tx.locations(first.clone())).await?;
        let mut nodes: Vec<_> = locations.into_iter().flat_map(|shard| shard.addresses).collect();
        let map_holders = self.view().wait_for(|view| {
            view.as_ref().map(|view| view.map_holders.clone()).filter(|all| !all.is_empty())
        });
        nodes.extend(map_holders.await);
        // Beside silent nodes, each further drop would cost another wait for one of those.
        let drops_max = if retries.silence > SILENCE { 1 } else { DROPS_BEFORE_ANY_NODE };
        if retries.dropped >= drops_max {
            let view = self.view().wait_for(Clone::clone).await;
            let informed = nodes.iter().chain(view.cluster_state.coordinators.addresses());
            let node = self
                .connection
                .cluster
                .any_node
                .choose(self.runtime(), informed.cloned().collect());
            let status = self.rpc().call(&node, &GetStatus { forwarded: false });
            if let Ok(Ok(status)) = self.runtime().timeout(SILENCE, status).await {
                let up = status.nodes.into_iter().filter(|node| node.down_for.is_none());
                let all = Vec::from_iter(up.map(|node| node.info.process.address));
                if !all.is_empty() {
                    nodes = all;
                }
            }
        }
        Ok(self.connection.cluster.any_node.choose(self.runtime(), nodes))
    }
}

fn hold_request(name: &str, version: Option<Version>) -> HoldChanges {
    HoldChanges { name: name.into(), version, sent_at: Version(0), spares_existing: false }
}

fn hold_inquiry(name: &str) -> HoldChanges {
    HoldChanges { spares_existing: true, ..hold_request(name, None) }
}

impl ChangeFeed {
    /// Keeps what does not fit in memory during a restore in `overflow`. Call it before the feed is used.
    pub fn with_overflow(mut self, overflow: impl Overflow + 'static) -> Self {
        let follower = self.follower.as_mut().expect("the feed has not been used");
        follower.withheld.overflow = Some(Box::new(overflow));
        self
    }

    /// The next changes. It returns a few times a second even if there are none, with a higher
    /// [`Changes::through`], or during a restore of its keys with the same. Safe to cancel.
    pub async fn next(&mut self) -> Result<Changes, ChangeFeedError> {
        let take = |follower: &mut Follower| {
            let (changes, position) = follower.ready.take()?;
            follower.position = position;
            Some(changes)
        };
        self.receive_until(take).await
    }

    /// Where to go on from, after all that [`next`](Self::next) has returned. It waits, and can fail,
    /// only before the first of those. Safe to cancel.
    pub async fn position(&mut self) -> Result<Position, ChangeFeedError> {
        match self.position {
            Some(position) => Ok(position),
            None => self.receive_until(|it| it.is_confirmed.then_some(it.position)).await,
        }
    }

    async fn receive_until<T>(
        &mut self,
        take: impl Fn(&mut Follower) -> Option<T>,
    ) -> Result<T, ChangeFeedError> {
        loop {
            if let Some(receiving) = &mut self.receiving {
                let (follower, outcome) = receiving.await;
                (self.follower, self.receiving) = (Some(follower), None);
                outcome?;
            }
            let mut follower = self.follower.take().expect("nothing is being received");
            if let Some(taken) = take(&mut follower) {
                (self.position, self.follower) = (Some(follower.position), Some(follower));
                return Ok(taken);
            }
            let receive = async move {
                let outcome = follower.receive().await;
                (follower, outcome)
            };
            self.receiving = Some(receive.boxed());
        }
    }
}

impl Follower {
    async fn open(&self) -> Result<Source, ChangeFeedError> {
        let Self { database, retries, range, reached, .. } = self;
        if range.is_empty() || !KeyRange::USER.covers(range) {
            return Err(ChangeFeedError::BadRange);
        }
        if let bytes = range.begin.len().max(range.end.len().saturating_sub(1))
            && bytes > KEY_BYTES_MAX
        {
            return Err(Error::KeyTooLarge { bytes, limit: KEY_BYTES_MAX }.into());
        }
        let site = database.rpc().cluster_identity().cluster();
        let node = database.feed_node(range, retries).await?;
        let request = FollowChanges { range: range.clone(), after: reached.version };
        let replies = database.rpc().peer(&node).paced_stream(&request);
        Ok(Source { site, node, replies, is_checked: false })
    }

    /// Takes in one reply, or gives up on one node.
    async fn receive(&mut self) -> Result<(), ChangeFeedError> {
        let Err(error) = self.receive_stretch().await else { return Ok(()) };
        // The next call begins at the caller's position.
        let (reached, has_overflowed) = (self.reached, self.withheld.is_full());
        (self.source, self.reached) = (None, self.position);
        self.withheld.discard();
        let ChangeFeedError::TooFarBehind(_) = error else { return Err(error) };
        // A failover may have dropped only what was withheld. Then the feed gets into another history from here.
        let may_be_kept = reached.version > self.position.version
            && !has_overflowed
            && self
                .refused
                .replace(reached)
                .is_none_or(|earlier| !earlier.is_of_same_generation(reached));
        may_be_kept.then_some(()).ok_or(ChangeFeedError::TooFarBehind(self.position.version))
    }

    async fn receive_stretch(&mut self) -> Result<(), ChangeFeedError> {
        self.source.take_if(|it| it.site != self.database.rpc().cluster_identity().cluster());
        if self.source.is_none() {
            self.source = Some(self.open().await?);
        }
        let (source, after) = (self.source.as_mut().expect("just opened"), self.reached.version);
        let Some(reply) = source.next(&self.database, after, &mut self.retries).await else {
            self.source = None;
            return Ok(());
        };
        let (changes, generation_before) = reply?;
        let source = self.source.as_mut().expect("it has replied");
        if let Some(generation) = generation_before.filter(|_| !source.is_checked) {
            if !self.reached.may_be_of(generation) {
                return Err(ChangeFeedError::TooFarBehind(after));
            }
            self.reached = Position::new(after, generation);
            if self.position.version == after {
                self.position = self.reached;
            }
            (source.is_checked, self.is_confirmed) = (true, true);
        }
        // Without progress, the node may be waiting for logs that are gone, and will say if they are.
        if changes.through != after {
            match changes.generation.filter(|_| source.is_checked) {
                Some(generation) => {
                    self.reached = Position::new(changes.through, generation);
                    self.retries = Retries::default();
                    if !self.withheld.push(changes)? {
                        return Err(ChangeFeedError::TooFarBehind(after));
                    }
                    self.answer().await?;
                }
                None => self.source = None,
            }
        }
        Ok(())
    }

    /// Makes all that is withheld `ready`, or within a restore, now and then an empty stretch.
    async fn answer(&mut self) -> Result<(), Error> {
        let is_whole =
            self.shows_restores || self.withheld.is_whole(&self.database, &self.range).await?;
        let (now, through) = (self.database.runtime().now(), self.position.version);
        if is_whole {
            self.ready = Some((self.withheld.take(), self.reached));
            (self.ready_at, self.refused) = (now, None);
        } else if now - self.ready_at >= ANSWER_EVERY {
            self.ready = Some((Changes { through, ..Changes::default() }, self.position));
            self.ready_at = now;
        }
        Ok(())
    }
}

impl Source {
    /// The stretch that follows `after`, and that version's generation if the node has told it.
    /// `None` once it is time to ask another node. Safe to cancel.
    async fn next(
        &mut self,
        database: &Database,
        after: Version,
        retries: &mut Retries,
    ) -> Option<Result<(Changes, Option<GenerationId>), ChangeFeedError>> {
        let mut arrival = database.rpc().peer(&self.node).watch_arrival();
        match retries
            .answer_while(database, &self.node, self.replies.next(), || arrival.goes_on())
            .await?
        {
            Err(denied) => Some(Err(denied.into())),
            Ok(Err(TooFarBehind)) => Some(Err(ChangeFeedError::TooFarBehind(after))),
            Ok(Ok(changes @ Changes { generation, through, .. })) => {
                Some(Ok((changes, generation.filter(|_| through == after))))
            }
        }
    }
}

struct Retries {
    silence: Duration,
    backoff: Backoff,
    dropped: u32,
}

impl Default for Retries {
    fn default() -> Self {
        Self { silence: SILENCE, backoff: RETRY, dropped: 0 }
    }
}

impl Retries {
    /// `None` once it is time to ask another node.
    async fn answer<T>(
        &mut self,
        database: &Database,
        node: &Address,
        reply: impl Future<Output = Result<T, RpcError>>,
    ) -> Option<Result<T, Error>> {
        self.answer_while(database, node, reply, || false).await
    }

    /// Likewise, but waits on for as long as the reply `is_arriving`.
    async fn answer_while<T>(
        &mut self,
        database: &Database,
        node: &Address,
        reply: impl Future<Output = Result<T, RpcError>>,
        mut is_arriving: impl FnMut() -> bool,
    ) -> Option<Result<T, Error>> {
        let mut reply = std::pin::pin!(reply);
        let mut outcome = database.runtime().patiently(self.silence, &mut reply).await;
        while outcome.is_err() && is_arriving() {
            outcome = database.runtime().patiently(SILENCE, &mut reply).await;
        }
        match outcome {
            Ok(Ok(reply)) => return Some(Ok(reply)),
            Ok(Err(RpcError::Denied(reason))) => return Some(Err(Error::Denied(reason))),
            Ok(Err(_)) => {
                self.dropped = self.dropped.saturating_add(1);
                self.backoff.wait(database.runtime()).await;
            }
            Err(_) => self.silence = SILENCE_MAX.min(2 * self.silence),
        }
        database.connection.cluster.any_node.on_failure(database.runtime(), node);
        None
    }
}

//! Following what is committed to a key range.

use std::time::Duration;

use ledgerline_protocol::{
    limits::KEY_BYTES_MAX,
    messages::{
        changes::{Changes, FollowChanges, HoldChanges, HoldError, TooFarBehind},
        control::GetStatus,
    },
};
use ledgerline_rpc::{Replies, RpcError};

use crate::{Address, Database, Error, KeyRange, Version, backoff::Backoff};

/// A node reports progress several times a second even when nothing changes. One that is silent for
/// this long is left, and each one after it gets twice as long, up to the limit.
const SILENCE: Duration = Duration::from_secs(1);
const SILENCE_MAX: Duration = Duration::from_secs(16);
const RETRY: Backoff = Backoff::from_millis(10, 500);
const DROPS_BEFORE_ANY_NODE: u32 = 8;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeFeedError {
    #[error(
        "the reader is too far behind: the cluster no longer has all changes after version {0}, \
         or that version is from before an `init` or was dropped by `force-recover`. Read the keys afresh, and follow them from that read's version"
    )]
    TooFarBehind(Version),
    #[error("a change feed's range must hold some key, and lie below \\xff")]
    BadRange,
    #[error(transparent)]
    Hold(#[from] HoldError),
    #[error(transparent)]
    Cluster(#[from] Error),
}

/// Every mutation that is committed to a key range, once and in order. It waits out failures and
/// recoveries, and never skips anything.
///
/// ```
/// # use ledgerline_client::{ChangeFeedError, Database, KeyRange, Version};
/// # async fn follow(db: &Database, saved: Version) -> Result<(), ChangeFeedError> {
/// let mut feed = db.changes(KeyRange::new("notes/", "notes0"), saved);
/// loop {
///     let changes = feed.next().await?;
///     for commit in &changes.commits {
///         commit.mutations.iter().for_each(|change| println!("{} {change:?}", commit.version));
///     }
///     // Save `changes.through` together with whatever was made of the changes.
/// }
/// # }
/// ```
pub struct ChangeFeed {
    database: Database,
    /// What nodes are asked for. Its `after` is how far the caller has got.
    request: FollowChanges,
    stream: Option<Replies<Result<Changes, TooFarBehind>>>,
}

impl Database {
    /// Follows `range`, from the first commit above `after`. The cluster keeps about the last 30
    /// seconds of changes, and more for a reader with a [hold](Self::hold_changes).
    pub fn changes(&self, range: KeyRange, after: Version) -> ChangeFeed {
        ChangeFeed { database: self.clone(), request: FollowChanges { range, after }, stream: None }
    }

    /// Asks the cluster to keep all changes above `version`, so that a reader can be away for a
    /// while. Call it again with the same name every few seconds, with the version last saved.
    ///
    /// A hold is broken when it is an hour old, or sooner if the logs run short of room.
    pub async fn hold_changes(&self, name: &str, version: Version) -> Result<(), ChangeFeedError> {
        self.change_hold(HoldChanges { name: name.into(), version: Some(version) }).await
    }

    /// Removes a hold, if it exists.
    pub async fn release_changes(&self, name: &str) -> Result<(), ChangeFeedError> {
        self.change_hold(HoldChanges { name: name.into(), version: None }).await
    }

    async fn change_hold(&self, request: HoldChanges) -> Result<(), ChangeFeedError> {
        if let bytes = request.name.len()
            && bytes > KEY_BYTES_MAX
        {
            return Err(Error::KeyTooLarge { bytes, limit: KEY_BYTES_MAX }.into());
        }
        let mut retries = Retries::default();
        loop {
            let node = self.feed_node(&KeyRange::single(request.name.as_bytes()), &retries).await?;
            if let Some(outcome) = retries.answer(self, self.rpc().call(&node, &request)).await {
                return Ok(outcome?);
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
        if retries.dropped >= DROPS_BEFORE_ANY_NODE {
            let node = &nodes[self.runtime().random_below(nodes.len())];
            let status = self.rpc().call(node, &GetStatus { forwarded: false });
            if let Ok(Ok(status)) = self.runtime().timeout(SILENCE, status).await {
                let up = status.nodes.into_iter().filter(|node| node.down_for.is_none());
                let all = Vec::from_iter(up.map(|node| node.info.process.address));
                if !all.is_empty() {
                    nodes = all;
                }
            }
        }
        Ok(nodes.swap_remove(self.runtime().random_below(nodes.len())))
    }
}

impl ChangeFeed {
    /// The next changes. It returns a few times a second even if there are none, with a higher
    /// [`Changes::through`]. Safe to cancel.
    pub async fn next(&mut self) -> Result<Changes, ChangeFeedError> {
        let Self { database, request, stream } = self;
        let KeyRange { begin, end } = &request.range;
        if request.range.is_empty() || !KeyRange::USER.covers(&request.range) {
            return Err(ChangeFeedError::BadRange);
        }
        if let bytes = begin.len().max(end.len().saturating_sub(1))
            && bytes > KEY_BYTES_MAX
        {
            return Err(Error::KeyTooLarge { bytes, limit: KEY_BYTES_MAX }.into());
        }
        let mut retries = Retries::default();
        loop {
            let replies = match stream {
                Some(replies) => replies,
                None => {
                    let node = database.feed_node(&request.range, &retries).await?;
                    stream.insert(database.rpc().stream(&node, request))
                }
            };
            match retries.answer(database, replies.next()).await {
                // The node is waiting for logs that may be gone, and will say if they are.
                Some(Ok(changes)) if changes.through == request.after => {}
                Some(Ok(changes)) => {
                    request.after = changes.through;
                    return Ok(changes);
                }
                Some(Err(TooFarBehind)) => {
                    return Err(ChangeFeedError::TooFarBehind(request.after));
                }
                None => *stream = None,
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
        reply: impl Future<Output = Result<T, RpcError>>,
    ) -> Option<T> {
        match database.runtime().patiently(self.silence, reply).await {
            Ok(Ok(reply)) => return Some(reply),
            Ok(Err(_)) => {
                self.dropped = self.dropped.saturating_add(1);
                self.backoff.wait(database.runtime()).await;
            }
            Err(_) => self.silence = SILENCE_MAX.min(2 * self.silence),
        }
        None
    }
}

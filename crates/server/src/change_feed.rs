//! Serves change feeds. Any node can, since a feed is only a cursor on the logs, and a client that
//! loses its node goes on at another from the last version that it got.

use std::{cell::Cell, rc::Rc};

use ledgerline_client::{Database, Options};
use ledgerline_protocol::{
    KeyRange, Mutation, MutationKind, Mutations,
    holds::{self, FEED_PREFIX},
    limits::{KEY_BYTES_MAX, VERSIONS_PER_SECOND},
    messages::{
        Request,
        changes::{Changes, Committed, FollowChanges, HoldChanges, HoldError, TooFarBehind},
    },
};
use ledgerline_rpc::{Feed, Incoming};
use ledgerline_runtime::{Tasks, probe};

use crate::{
    cursor::{CommitReader, NoEntry, place_hold},
    host::Host,
};

/// Each feed costs the logs as much as a storage server does. Beyond this many requests at once, a
/// node drops them, and their clients try other nodes.
const REQUESTS_MAX: usize = 64;
const NAME_BYTES_MAX: usize = 100;
/// How often a feed whose keys do not change reports the version that it has reached.
const PROGRESS_VERSIONS: u64 = VERSIONS_PER_SECOND / 5;

pub struct ChangeFeeds {
    host: Rc<Host>,
    tasks: Tasks,
    database: Database,
    requests: Cell<usize>,
}

impl ChangeFeeds {
    pub fn new(host: Rc<Host>, tasks: Tasks, database: &Database) -> Rc<Self> {
        // Holds are system keys, so this needs system access, but it gets only a client's priority.
        let options = Options { priority: Options::default().priority, ..Options::system() };
        Rc::new(Self { host, tasks, database: database.with_options(options), requests: 0.into() })
    }

    pub fn handle(self: &Rc<Self>, incoming: Incoming) {
        if self.requests.get() == REQUESTS_MAX {
            return;
        }
        self.requests.update(|requests| requests + 1);
        let this = self.clone();
        self.tasks.spawn(async move {
            this.serve(incoming).await;
            this.requests.update(|requests| requests - 1);
        });
    }

    async fn serve(&self, incoming: Incoming) -> Option<()> {
        if incoming.tag() == HoldChanges::TAG {
            let (request, responder) = incoming.call::<HoldChanges>()?;
            responder.send(&self.hold(request).await.ok()?);
        } else {
            let (request, feed) = incoming.stream::<FollowChanges>()?;
            if feed.while_open(self.follow(request, &feed)).await == Ok(Err(NoEntry::Trimmed)) {
                probe("change feed: its reader was too far behind");
                feed.finish(&Err(TooFarBehind));
            }
        }
        None
    }

    async fn follow(
        &self,
        FollowChanges { range, after }: FollowChanges,
        feed: &Feed<FollowChanges>,
    ) -> Result<(), NoEntry> {
        let is_legal = range.begin.len().max(range.end.len()) <= KEY_BYTES_MAX + 1;
        let Some(range) = range.intersection(&KeyRange::USER).filter(|_| is_legal) else {
            return Ok(());
        };
        let mut reader = CommitReader::after(&self.host, after, &range).await?;
        let (mut commits, mut sent) = (Vec::new(), after);
        loop {
            let Committed { version, mutations } = reader.next().await?;
            let is_empty = mutations.is_empty();
            commits.extend(
                (!is_empty).then(|| Committed { version, mutations: cut(mutations, &range) }),
            );
            // A chunked commit is far larger than the group of entries that it came in.
            let bytes = commits.last().map_or(0, |last| last.mutations.packed().len());
            let is_due = !commits.is_empty() || version.since(sent) >= PROGRESS_VERSIONS;
            if is_due && (!reader.has_more() || bytes >= self.host.settings.batch_bytes) {
                let changes = Changes { commits: std::mem::take(&mut commits), through: version };
                if feed.send(&Ok(changes)).await.is_err() {
                    return Ok(());
                }
                sent = version;
            }
        }
    }

    async fn hold(
        &self,
        HoldChanges { name, version }: HoldChanges,
    ) -> ledgerline_client::Result<Result<(), HoldError>> {
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) {
            return Ok(Err(HoldError::BadName(NAME_BYTES_MAX)));
        }
        let name = &format!("{FEED_PREFIX}{name}");
        let change = self.database.run(|tx| async move {
            match version {
                Some(version) => return place_hold(&tx, name, version, &self.host.settings).await,
                None => tx.clear(holds::key(name)),
            }
            Ok(Ok(()))
        });
        change.await
    }
}

/// Cuts range clears to `range`.
fn cut(mutations: Mutations, range: &KeyRange) -> Mutations {
    fn fit<'a>(mutation: Mutation<'a>, range: &'a KeyRange) -> Mutation<'a> {
        let Mutation { kind: kind @ MutationKind::ClearRange, key, operand } = mutation else {
            return mutation;
        };
        Mutation { kind, key: key.max(&range.begin), operand: operand.min(&range.end) }
    }
    if mutations.iter().all(|mutation| fit(mutation, range) == mutation) {
        return mutations;
    }
    mutations.iter().map(|mutation| fit(mutation, range)).collect()
}

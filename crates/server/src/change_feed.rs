//! Serves change feeds. Any node can, since a feed is only a cursor on the logs, and a client that
//! loses its node goes on at another from the last version that it got.

use std::{
    cell::{Cell, RefCell},
    pin::pin,
    rc::Rc,
};

use futures::{future::poll_immediate, lock::Mutex};
use ledgerline_client::{Database, Options};
use ledgerline_protocol::{
    KeyRange, Mutation, MutationKind, Mutations,
    holds::{self, FEED_PREFIX},
    limits::{KEY_BYTES_MAX, TRANSACTION_BYTES_MAX, VERSIONS_PER_SECOND},
    messages::{
        Request,
        changes::{Changes, Committed, FollowChanges, HoldChanges, HoldError, TooFarBehind},
    },
};
use ledgerline_rpc::{CallerId, Feed, Incoming, Quota, Rpc, StreamClosed};
use ledgerline_runtime::{Tasks, probe};

use crate::{
    cursor::{CommitReader, NoEntry, place_hold, watermark},
    host::Host,
    pacing::feed_debts::FeedDebts,
    pause_if_large,
};

/// Each feed costs the logs as much as a storage server does. Beyond this many requests at once, a
/// node drops them, and their clients try other nodes.
const REQUESTS_MAX: usize = 64;
/// A feed hands over whole commits, so a few of the largest must fit. Beyond this, a feed is ended,
/// and its client goes on from where it was.
const BYTES_MAX: usize = 32 << 20;
/// While a feed waits for its client, a log may still send it one of the largest batches.
const READ_AHEAD_BYTES: usize = TRANSACTION_BYTES_MAX;
const NAME_BYTES_MAX: usize = 100;
/// How often a feed whose keys do not change reports the version that it has reached.
const PROGRESS_VERSIONS: u64 = VERSIONS_PER_SECOND / 5;

pub struct ChangeFeeds {
    host: Rc<Host>,
    tasks: Tasks,
    /// The connections over which feeds read the logs, and nothing else does.
    rpc: Rpc,
    database: Database,
    requests: Cell<usize>,
    memory: RefCell<Quota>,
    debts: FeedDebts,
    /// One feed at a time may have to fetch a commit's chunks again, before it can count them.
    fetching: Rc<Mutex<()>>,
}

/// One feed's part of the memory.
struct Reservation<'a> {
    memory: &'a RefCell<Quota>,
    caller: CallerId,
    bytes: usize,
}

impl Reservation<'_> {
    /// Says whether there was room.
    fn resize(&mut self, bytes: usize) -> bool {
        let memory = &mut *self.memory.borrow_mut();
        if self.bytes > 0 {
            memory.release(self.caller, std::mem::take(&mut self.bytes));
        }
        let has_room = bytes == 0 || memory.take(self.caller, bytes, BYTES_MAX);
        self.bytes = if has_room { bytes } else { 0 };
        has_room
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl ChangeFeeds {
    pub fn new(host: Rc<Host>, tasks: Tasks, database: &Database) -> Rc<Self> {
        // Holds are system keys, so this needs system access, but it gets only a client's priority.
        let options = Options { priority: Options::default().priority, ..Options::system() };
        let (database, (requests, memory, fetching)) =
            (database.with_options(options), Default::default());
        Rc::new(Self {
            rpc: host.rpc.separate(),
            host,
            tasks,
            database,
            requests,
            memory,
            debts: FeedDebts::default(),
            fetching,
        })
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
        let mut open_feed = self.debts.open(&self.host.runtime, feed.caller().client).await;
        // A sequencer that has been replaced may be behind, but a read version never is.
        if after > watermark(&self.host).await.version {
            let Ok(present) = self.database.run(|tx| tx.read_version()).await else {
                return Ok(());
            };
            if after > present {
                return Err(NoEntry::Trimmed);
            }
        }
        let mut reader = CommitReader::after(&self.host, self.rpc.clone(), after, &range)
            .await?
            .sharing(&self.fetching);
        let mut reservation = Reservation { memory: &self.memory, caller: feed.caller(), bytes: 0 };
        let (mut commits, mut sent) = (Vec::new(), after);
        loop {
            let Committed { version, mutations } = reader.next().await?;
            let is_empty = mutations.is_empty();
            commits.extend(
                (!is_empty).then(|| Committed { version, mutations: cut(mutations, &range) }),
            );
            // A chunked commit is far larger than the group of entries that it came in.
            let bytes = commits.last().map_or(0, |last| last.mutations.packed().len());
            open_feed.held_bytes = reader.bytes() + bytes;
            if !reservation.resize(open_feed.held_bytes) {
                probe("change feed: had no room for a commit");
                return Ok(());
            }
            pause_if_large(bytes).await;
            let is_due = !commits.is_empty() || version.since(sent) >= PROGRESS_VERSIONS;
            if is_due && (!reader.has_more() || bytes >= self.host.settings.batch_bytes) {
                let sent_bytes = commits.iter().map(|it| it.mutations.packed().len()).sum();
                let changes =
                    Ok(Changes { commits: std::mem::take(&mut commits), through: version });
                let mut sending = pin!(feed.send(&changes));
                let outcome = match poll_immediate(&mut sending).await {
                    Some(outcome) => outcome,
                    None if reservation.resize(reader.bytes() + bytes + READ_AHEAD_BYTES) => {
                        sending.await
                    }
                    None => Err(StreamClosed),
                };
                if outcome.is_err() || !open_feed.pay_for(sent_bytes) {
                    return Ok(());
                }
                reservation.resize(reader.bytes());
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

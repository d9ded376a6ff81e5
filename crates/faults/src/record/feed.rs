//! Follows a change feed of the recording's keys and receipts, from before the first commit to the end.

use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use ledgerline_client::{ChangeFeedError, Committed, KeyRange, MutationKind};
use tokio::sync::watch;
use tokio::time::sleep;

use super::client::Client;
use super::codec::{Space, parse_value};
use crate::history::{Changed, Changes, Event, Promise, Value, Version, Write};

/// The cluster keeps "about 30 seconds" of changes. A reader that was served this recently is owed them.
const KEPT: Duration = Duration::from_secs(15);
const VERSIONS_PER_SECOND: u64 = 1_000_000;

/// How long a feed with a hold stays away, and how long it reads in between.
pub const ABSENCE: Duration = Duration::from_secs(45);
const PRESENCE: Duration = Duration::from_secs(20);

struct Follower {
    client: Client,
    reached: watch::Sender<Version>,
    is_held: bool,
    /// Whether a hold has been in force since the feed last answered.
    has_hold: bool,
    /// When the feed last answered. None after a new founding, across which nothing is promised.
    served: Option<Instant>,
}

/// Never returns unless the feed fails. It publishes how far it has got.
pub async fn follow(client: Client, reached: watch::Sender<Version>, is_held: bool) {
    let mut follower =
        Follower { client, reached, is_held, has_hold: false, served: Some(Instant::now()) };
    loop {
        let mut reconnected = pin!(follower.client.reconnected());
        let failure = tokio::select! {
            Err(error) = follower.follow() => Some(error),
            () = &mut reconnected => None,
        };
        if let Some(error) = failure {
            let text = format!("the feed failed: {error}");
            if !text.contains("founded again") {
                return follower.complain(text);
            }
            reconnected.await;
        }
        follower.served = None;
    }
}

impl Follower {
    async fn follow(&mut self) -> Result<Infallible, ChangeFeedError> {
        loop {
            match self.read_for_a_while().await {
                Ok(()) => {
                    self.has_hold = self.hold().await?;
                    sleep(ABSENCE).await;
                }
                Err(error @ ChangeFeedError::TooFarBehind(_)) => self.skip(error).await?,
                Err(error) => return Err(error),
            }
        }
    }

    /// Without a hold, it reads for ever.
    async fn read_for_a_while(&mut self) -> Result<(), ChangeFeedError> {
        let (history_writer, began) = (self.client.history_writer.clone(), Instant::now());
        let (begin, end) = history_writer.space.everything();
        self.has_hold &= self.hold().await?;
        let mut feed = self.client.database().changes(KeyRange::new(begin, end), self.after());
        while !self.is_held || began.elapsed() < PRESENCE {
            let changes = feed.next().await?;
            let commits = changes.commits.iter().map(|commit| parse(&history_writer.space, commit));
            let (after, through, commits) = (self.after().0, changes.through.0, commits.collect());
            history_writer.write(&Event::Changes(Changes { after, through, commits }));
            self.served = Some(Instant::now());
            self.reached.send_replace(through);
        }
        Ok(())
    }

    /// Says whether there is an unbroken hold. A broken one is removed, so that the next call can place it.
    async fn hold(&self) -> Result<bool, ChangeFeedError> {
        if !self.is_held {
            return Ok(false);
        }
        let (database, name) = (self.client.database(), self.client.history_writer.space.prefix());
        match database.hold_changes(name, self.after()).await {
            Err(error @ (ChangeFeedError::Hold(_) | ChangeFeedError::TooFarBehind(_))) => {
                self.note(format!("the hold was refused: {error}"));
                database.release_changes(name).await.map(|()| false)
            }
            result => result.map(|()| true),
        }
    }

    /// Goes on from the present, and complains if the changes should have been kept.
    async fn skip(&mut self, error: ChangeFeedError) -> Result<(), ChangeFeedError> {
        let present = self.client.version().await?;
        let is_recent = self.served.is_some_and(|served| served.elapsed() < KEPT)
            && present < self.after().0 + KEPT.as_secs() * VERSIONS_PER_SECOND;
        let text = format!("at version {present}: {error}");
        match is_recent || (self.served.is_some() && self.has_hold && self.hold().await?) {
            true => self.complain(text),
            false => self.note(text),
        }
        (self.served, self.has_hold) = (Some(Instant::now()), false);
        self.reached.send_replace(present);
        Ok(())
    }

    fn after(&self) -> ledgerline_client::Version {
        ledgerline_client::Version(*self.reached.borrow())
    }

    fn note(&self, text: String) {
        let history_writer = &self.client.history_writer;
        history_writer.write(&Event::Fault(history_writer.now(), text));
    }

    fn complain(&self, text: String) {
        let history_writer = &self.client.history_writer;
        let text = format!("at {} µs, {text}", history_writer.now());
        history_writer.write(&Event::Complaint(Promise::ChangeFeeds, text));
    }
}

fn parse(space: &Space, commit: &Committed) -> Changed {
    let (mut writes, mut receipts) = (Vec::new(), Vec::new());
    for mutation in commit.mutations.iter() {
        if let (MutationKind::Set, Some(receipt)) =
            (mutation.kind, space.parse_receipt(mutation.key))
        {
            receipts.push(receipt);
            continue;
        }
        // The last key is in no model, and has no successor.
        let key = space.parse_key(mutation.key).min(u32::MAX - 1);
        let value = parse_value(mutation.operand);
        writes.push(match (mutation.kind, value) {
            (MutationKind::Set, value) => Write::Set(key, value),
            (MutationKind::Add, Value::Counter(delta)) => Write::Add(key, delta),
            (MutationKind::Clear, _) => Write::Clear(key),
            (MutationKind::ClearRange, _) => {
                let [begin, end] = [mutation.key, mutation.operand].map(|it| space.parse_bound(it));
                Write::ClearRange(begin, end.max(begin))
            }
            _ => Write::Set(key, Value::Garbled),
        });
    }
    Changed { version: commit.version.0, writes, receipts }
}

//! Follows a change feed of the recording's keys and receipts, from before the first commit to the end.

use std::time::{Duration, Instant};

use ledgerline_client::{ChangeFeedError, Committed, KeyRange, MutationKind};
use tokio::sync::watch;

use super::client::Client;
use super::codec::{Space, parse_value};
use crate::history::{Changed, Changes, Event, Promise, Value, Version, Write};

/// The cluster keeps "about 30 seconds" of changes. A reader that was served this recently is owed them.
const KEPT: Duration = Duration::from_secs(15);
const VERSIONS_PER_SECOND: u64 = 1_000_000;

/// Never returns unless the feed fails. It publishes how far it has got.
pub async fn follow(client: Client, reached: watch::Sender<Version>) {
    let Client { database, history_writer } = &client;
    let (begin, end) = history_writer.space.everything();
    let open = |after| {
        database
            .changes(KeyRange::new(begin.clone(), end.clone()), ledgerline_client::Version(after))
    };
    let complain = |text| history_writer.write(&Event::Complaint(Promise::ChangeFeeds, text));
    let mut after = *reached.borrow();
    let (mut feed, mut served) = (open(after), Instant::now());
    loop {
        match feed.next().await {
            Ok(changes) => {
                let commits =
                    changes.commits.iter().map(|commit| parse(&history_writer.space, commit));
                let (through, commits) = (changes.through.0, commits.collect());
                history_writer.write(&Event::Changes(Changes { after, through, commits }));
                after = through;
            }
            Err(error @ ChangeFeedError::TooFarBehind(_)) => {
                let Ok(present) = client.version().await else { return };
                let is_owed = served.elapsed() < KEPT
                    && present < after + KEPT.as_secs() * VERSIONS_PER_SECOND;
                let text = format!("at {} µs and version {present}: {error}", history_writer.now());
                match is_owed {
                    true => complain(text),
                    false => history_writer.write(&Event::Fault(history_writer.now(), text)),
                }
                (after, feed) = (present, open(present));
            }
            Err(error) => return complain(format!("the feed failed: {error}")),
        }
        served = Instant::now();
        reached.send_replace(after);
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

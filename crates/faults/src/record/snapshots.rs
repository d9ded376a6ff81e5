//! An application that takes one snapshot after another, and reads each long after its five seconds.

use std::time::Duration;

use ledgerline_client::{Error, KeyRange};
use tokio::time::{sleep, timeout};

use super::client::Client;
use crate::history::{Event, Key, Promise, Query, SnapshotRead};

/// An exclusion waits for this long at most.
const KEPT_FOR: Duration = Duration::from_secs(25);
const READ_EVERY: Duration = Duration::from_millis(50);

/// Never ends.
pub async fn keep_reading(client: Client, keys: Key) {
    loop {
        tokio::select! {
            () = client.reconnected() => {}
            outcome = timeout(KEPT_FOR, read_one(&client, keys)) => if let Ok(Err(error)) = outcome {
                let (text, now) = (format!("reading a snapshot: {error}"), client.history_writer.now());
                client.history_writer.write(&match error {
                    Error::Snapshot(_) | Error::Refused(_) => Event::Fault(now, text),
                    _ => Event::Complaint(Promise::LongReads, text),
                });
                sleep(20 * READ_EVERY).await;
            }
        }
    }
}

async fn read_one(client: &Client, keys: Key) -> Result<(), Error> {
    let (began, (begin, end)) =
        (client.history_writer.now(), client.history_writer.space.everything());
    let snapshot = client.database().take_snapshot(KeyRange::new(begin, end)).await?;
    loop {
        let begin = rand::random_range(0..keys);
        let (end, limit) =
            (begin + rand::random_range(1..500), rand::random_bool(0.3).then_some(20));
        let scan = Query::Scan { begin, end, limit, reverse: rand::random() };
        for query in [Query::Get(begin), scan] {
            let (read, version) =
                (client.read(&snapshot.begin(), query, false).await?, snapshot.version().0);
            client.history_writer.write(&Event::SnapshotRead(SnapshotRead {
                began,
                version,
                read,
            }));
        }
        sleep(READ_EVERY).await;
    }
}

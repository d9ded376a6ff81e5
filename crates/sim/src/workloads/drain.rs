//! Rows that are deleted from the front, as a queue's are, while an older snapshot is still in use.
//!
//! Storage learns where scans find only dead rows, and the resolver forgets what later writes cover.
//! Neither may take anything from a transaction that began before.

use ledgerline_client::Options;
use ledgerline_protocol::{Key, KeyRange};

use super::Worker;
use crate::model::{Query, Write};

const ROWS: usize = 300;

fn key(index: usize) -> Key {
    format!("model/d/{index:03}").into()
}

fn front(limit: usize, snapshot: bool) -> Query {
    Query { range: KeyRange::new(key(0), key(ROWS)), reverse: false, limit, snapshot }
}

pub async fn read_behind_a_consumer(worker: &Worker) {
    let (rng, options) = (&worker.rng, Options { retry_limit: Some(0), ..Options::default() });
    let read = worker.transact(options, async |attempt| {
        attempt.take_read_version().await?;
        for _ in 0..rng.within(1..=6) {
            consume(worker).await;
        }
        attempt.get_range(front(3, true)).await?;
        // It must conflict, if the consumer has had this row.
        attempt.get(key(rng.below(ROWS)), false).await?;
        attempt.write(Write::Set(key(ROWS), "".into()));
        Ok(())
    });
    read.await;
}

async fn consume(worker: &Worker) {
    let (rng, options) = (&worker.rng, Options { retry_limit: Some(2), ..Options::default() });
    let consume = worker.transact(options, async |attempt| {
        attempt.take_read_version().await?;
        let rows = attempt.get_range(front(rng.pick(&[1, 10, 60]), rng.chance(0.5))).await?;
        if rows.is_empty() {
            (0..ROWS).for_each(|index| attempt.write(Write::Set(key(index), rng.bytes(2).into())));
        }
        rows.into_iter().for_each(|(key, _)| attempt.write(Write::Clear(key)));
        Ok(())
    });
    consume.await;
}

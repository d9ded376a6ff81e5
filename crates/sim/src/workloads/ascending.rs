//! Bursts of writes in key order, so that the growing end of the keys is handed from team to team.
//! Some transactions also change or read the keys just behind it, which are then on the move.

use std::time::Duration;

use ledgerline_client::Options;
use ledgerline_protocol::{Key, KeyRange};

use super::Worker;
use crate::model::{Query, Write};

const BURST_TRANSACTIONS_MAX: usize = 12;
const ROWS: usize = 6;
const VALUE_BYTES: usize = 60;

pub async fn append(worker: &Worker) {
    let rng = &worker.rng;
    let key = |ago: Duration, index: usize| {
        let tick = worker.cluster.timeline().now().saturating_sub(ago).as_millis() / 4;
        Key::from(format!("model/rising/{tick:07}/{index}"))
    };
    for _ in 0..=rng.below(BURST_TRANSACTIONS_MAX) {
        let append = worker.transact(Options::default(), async |attempt| {
            let recent = || key(rng.millis(1.0, 300.0), 0);
            match rng.below(8) {
                0 => {
                    attempt.take_read_version().await?;
                    let range = KeyRange::new(recent(), "model/rising0");
                    attempt.get_range(Query { snapshot: true, ..Query::all_of(range) }).await?;
                }
                1 => attempt.write(Write::Append(recent(), rng.bytes(1).into())),
                2 => attempt.write(Write::Clear(recent())),
                _ => {}
            }
            for index in 0..ROWS {
                attempt
                    .write(Write::Set(key(Duration::ZERO, index), rng.bytes(VALUE_BYTES).into()));
            }
            Ok(())
        });
        append.await;
    }
}

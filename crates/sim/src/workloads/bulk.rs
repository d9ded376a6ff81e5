//! Small transactions that change many large values, so that a server with little memory has to
//! apply them in slices. The keys are among those that other workloads read and write.

use ledgerline_client::Options;
use ledgerline_protocol::{Key, KeyRange};

use super::Worker;
use crate::model::Write;

const KEYS: usize = 10;
const VALUE_BYTES: usize = 12_000;

pub async fn change_all(worker: &Worker) {
    let rng = &worker.rng;
    let key = |index: usize| Key::from(format!("model/key/{:04}", index * 100));
    let change = worker.transact(Options::default(), async |attempt| {
        let refill = rng.chance(0.25);
        for index in rng.sample(0..KEYS, KEYS) {
            attempt.write(match rng.below(40) {
                _ if refill => Write::Set(key(index), rng.bytes(VALUE_BYTES).into()),
                0 => Write::ClearRange(KeyRange::new(key(index), key(index + 1))),
                _ => Write::Append(key(index), rng.bytes(1).into()),
            });
        }
        Ok(())
    });
    change.await;
    // Only values that have left the window count as heavy.
    worker.cluster.sleep(rng.millis(100.0, 1000.0)).await;
}

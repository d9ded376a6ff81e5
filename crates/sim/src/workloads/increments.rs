//! A transaction that is wrong if the retry loop applies it twice, and that collides with others.

use ledgerline_client::Options;
use ledgerline_protocol::Key;

use super::Worker;
use crate::model::Write;

pub async fn increment(worker: &Worker, counters: usize, options: Options) {
    let key = Key::from(format!("model/counter/{:02}", worker.rng.below(counters)));
    let increment = worker.transact(options, async |attempt| {
        attempt.take_read_version().await?;
        let count = Write::number(&attempt.get(key.clone(), false).await?.unwrap_or_default());
        attempt.write(Write::Set(key.clone(), (count + 1).to_le_bytes().to_vec().into()));
        Ok(())
    });
    increment.await;
}

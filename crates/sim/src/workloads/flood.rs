//! Far more transactions at once than the cluster is used to, at any priority. They fill the
//! proxies' gates and the resolvers' lines, and must all finish.

use futures::future::join_all;
use ledgerline_client::{Options, Priority};

use super::{Worker, increments};

pub async fn flood(worker: &Worker, counters: usize) {
    let rng = &worker.rng;
    let priority = rng.pick(&[Priority::Batch, Priority::Normal, Priority::Normal]);
    let options = Options { priority, ..Options::default() };
    let transactions = rng.magnitude(10.0, 150.0) as u32;
    join_all((0..transactions).map(|_| increments::increment(worker, counters, options))).await;
    worker.rest_after(transactions).await;
}

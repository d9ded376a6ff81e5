//! Requests that are too long, past the client's own checks. Their refusal must say nothing about
//! the commits that share their connection.

use futures::future::join;
use ledgerline_client::Options;
use ledgerline_protocol::{Version, messages::storage::Get};
use ledgerline_runtime::Signal;

use super::Worker;
use crate::model::Write;

/// For each worker. Each takes the simulator as long as a thousand transactions do.
pub const REQUESTS_MAX: usize = 3;
/// Too long for its kind, and too long for any frame of a client.
const BYTES: [usize; 3] = [300 << 10, 17 << 20, 17 << 20];

pub async fn send_behind_a_commit(worker: &Worker, requests_left: &mut usize) {
    let Worker { database, cluster, rng, .. } = worker;
    let is_committing = Signal::new(false);
    let commit = async {
        let add = worker.transact(Options::default(), async |attempt| {
            attempt.take_read_version().await?;
            attempt.write(Write::Add("model/beside-oversized".into(), 1));
            is_committing.set(true);
            Ok(())
        });
        add.await;
        is_committing.set(true);
    };
    let send = async {
        if *requests_left == 0 || !rng.chance(0.2) {
            return;
        }
        *requests_left -= 1;
        is_committing.wait_until(|&it| it).await;
        cluster.sleep(rng.millis(0.01, 2.0)).await;
        let generation =
            database.view().wait_for(|view| view.as_ref()?.cluster_state.generation.clone());
        let proxy = rng.pick(&generation.await.proxies).address;
        let request = Get { version: Version(0), key: vec![0; rng.pick(&BYTES)].into() };
        drop(database.rpc().call(&proxy, &request));
    };
    join(commit, send).await;
}

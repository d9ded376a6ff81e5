//! Which commits wait for their client's next round of read versions.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::Transaction;
use ledgerline_protocol::messages::control::Configure;
use ledgerline_sim::{probes, scenario::Scenario};
use ledgerline_stories::{SECOND, application, stage};

const COMMITS: u64 = 2000;

/// Each worker thinks for up to 10 ms before it commits. `percent` is the share of commits that must have waited.
fn play(proxies: u32, workers: u64, percent: std::ops::RangeInclusive<u64>) {
    stage(Scenario::calm(12), async move |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(proxies))).await);
        cluster.sleep(3 * SECOND).await;
        let (client, rng) = (application(cluster), cluster.rng.fork());
        let add = async |transaction: Transaction| {
            transaction.read_version().await?;
            cluster.sleep(Duration::from_micros(1000 + rng.below(9000) as u64)).await;
            transaction.add("count", 1);
            Ok::<_, ledgerline_client::Error>(())
        };
        let work = async |_| {
            for _ in 0..COMMITS / workers {
                client.run(add).await.unwrap();
            }
        };
        let waited = || probes::count("client: a commit left with a round");
        let before = waited();
        join_all((0..workers).map(work)).await;
        let share = 100 * (waited() - before) / COMMITS;
        assert!(percent.contains(&share), "{share}% of commits waited");
        let count = client.run(async |transaction| transaction.get("count").await).await.unwrap();
        assert_eq!(count.unwrap()[..], COMMITS.to_le_bytes());
    });
}

#[test]
fn a_busy_clients_commits_wait_if_proxies_are_many() {
    play(5, 100, 80..=110);
}

#[test]
fn no_commit_waits_in_a_small_cluster() {
    play(4, 100, 0..=0);
}

/// The nodes' own clients commit now and then too.
#[test]
fn a_light_clients_commits_do_not_wait() {
    play(5, 1, 0..=5);
}

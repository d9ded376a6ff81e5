//! Connections that wait for reports, on links that are long, or full the other way.

use futures::future::join_all;
use ledgerline_client::{Database, Transaction};
use ledgerline_protocol::KeyRange;
use ledgerline_runtime::race;

use super::{SECOND, application, stage};
use crate::{cluster::Cluster, scenario::Scenario, world::Link};

/// A new client, and its links to all machines.
fn client(cluster: &Cluster) -> (Database, Vec<Link>) {
    let database = application(cluster);
    let from = *cluster.network.machines().last().unwrap();
    (database, cluster.machines().iter().map(|to| Link { from, to: to.id }).collect())
}

async fn write(database: &Database, prefix: u8, bytes: usize) {
    let fill = async |transaction: Transaction| {
        for part in 0..bytes.div_ceil(50_000) {
            transaction.set([prefix, part as u8], vec![0; bytes.min(50_000)]);
        }
        Ok(())
    };
    database.run(fill).await.unwrap();
}

/// About 100 commits of 5 kB a second, to keys that begin with `a`.
async fn write_steadily<T>(cluster: &Cluster) -> T {
    let database = application(cluster);
    loop {
        write(&database, b'a', 5_000).await;
        cluster.sleep(SECOND / 100).await;
    }
}

async fn commit_the_largest_at_once(database: &Database) {
    let transaction = database.begin();
    (0..190).for_each(|part| transaction.set([b'z', part], [0; 50_000]));
    transaction.commit().await.unwrap();
}

/// The feeds' reports wait behind the commit, and the proxy's pongs must not wait for those in turn.
#[test]
fn a_large_commit_is_served_beside_feeds_from_its_proxy() {
    for bytes_per_second in [12_500_000, 3_000_000] {
        stage(Scenario::calm(3), async move |cluster, _| {
            let (database, links) = client(cluster);
            let follow = async |_| {
                let version = database.run(|it| it.read_version()).await.unwrap();
                let mut feed = database.changes(KeyRange::new("a", "b"), version);
                loop {
                    feed.next().await.unwrap();
                }
            };
            let feeds = async { _ = join_all((0..12).map(follow)).await };
            let commit = async {
                cluster.network.trickle(&links, bytes_per_second);
                cluster.sleep(2 * SECOND).await;
                commit_the_largest_at_once(&database).await;
            };
            race(commit, race(feeds, write_steadily(cluster))).await;
        });
    }
}

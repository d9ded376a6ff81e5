//! Connections that wait for reports, on links that are long, or full the other way.

use futures::future::join_all;
use ledgerline_client::{Database, Transaction};
use ledgerline_protocol::KeyRange;
use ledgerline_runtime::race;

use ledgerline_sim::{cluster::Cluster, scenario::Scenario, world::Link};
use ledgerline_stories::{SECOND, application, stage};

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

/// To a round trip of 100 to 300 ms, at random.
fn move_away(cluster: &Cluster, links: Vec<Link>) {
    let links = Vec::from_iter(links.into_iter().flat_map(Link::both_ways));
    cluster.network.slow_down(&links, SECOND / 10);
}

#[test]
fn the_largest_commits_of_a_distant_client_are_in_time() {
    for was_near in [false, true] {
        let mut scenario = Scenario::calm(5);
        scenario.hardware.socket_buffer_bytes = 4 << 20;
        stage(scenario, async move |cluster, _| {
            let (database, links) = client(cluster);
            if was_near {
                write(&database, b'z', 10).await;
            }
            move_away(cluster, links);
            for _ in 0..3 {
                write(&database, b'z', 10).await;
                cluster.sleep(2 * SECOND).await;
                commit_the_largest_at_once(&database).await;
            }
        });
    }
}

#[test]
fn the_feed_of_a_distant_client_catches_up() {
    stage(Scenario::calm(5), async |cluster, story| {
        let ((database, links), writer) = (client(cluster), application(cluster));
        move_away(cluster, links);
        let first = writer.run(|it| it.read_version()).await.unwrap();
        for _ in 0..200 {
            write(&writer, b'a', 100_000).await;
        }
        let last = writer.run(|it| it.read_version()).await.unwrap();
        let mut feed = database.changes(KeyRange::new("a", "b"), first);
        let read = async { while feed.next().await.unwrap().through < last {} };
        story.within(12 * SECOND, "feed 20 MB", read).await.unwrap();
    });
}

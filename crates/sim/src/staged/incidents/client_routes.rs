//! A client's own link to the proxy is bad, while the cluster is well.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use ledgerline_client::{Database, Transaction};
use ledgerline_runtime::race;

use super::{SECOND, application, stage};
use crate::{
    cluster::Cluster,
    scenario::Scenario,
    staged::inspect::{machine_at, view},
    story::Story,
    world::{Barrier, Link},
};

/// A new client, and its links to the proxy's machine.
fn client(cluster: &Cluster, story: &Story) -> (Database, [Link; 2]) {
    let (database, view) = (application(cluster), view(story));
    let proxy = &view.cluster_state.generation.as_ref().unwrap().proxies[0].address;
    let from = *cluster.network.machines().last().unwrap();
    (database, Link { from, to: machine_at(cluster, proxy).id }.both_ways())
}

/// The longest time without a commit, and the number of commits, while `trouble` lasts.
async fn work_during(
    cluster: &Cluster,
    database: &Database,
    trouble: impl Future<Output = ()>,
) -> (Duration, u32) {
    let now = || cluster.timeline().now();
    let (last, longest, commits) = (Cell::new(now()), Cell::new(Duration::ZERO), Cell::new(0));
    let work = async |worker: u8| {
        loop {
            let write = async |transaction: Transaction| {
                transaction.set([worker], "");
                Ok(())
            };
            database.run(write).await.unwrap();
            longest.set(longest.get().max(now() - last.replace(now())));
            commits.update(|commits| commits + 1);
            cluster.sleep(SECOND / 10).await;
        }
    };
    race(trouble, async { _ = join_all((0..2).map(work)).await }).await;
    (longest.get().max(now() - last.get()), commits.get())
}

#[test]
fn a_client_whose_link_has_flapped_still_goes_round_it_within_a_second() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (database, links) = client(cluster, story);
        let trouble = async {
            for millis in [
                100, 100, 100, 250, 250, 250, 450, 450, 650, 650, 1000, 1000, 1450, 1450, 2000,
                2000,
            ] {
                cluster.sleep(Duration::from_millis(300 + millis)).await;
                cluster.network.cut(&links);
                cluster.sleep(Duration::from_millis(millis)).await;
                cluster.network.heal(&links);
            }
            cluster.sleep(20 * SECOND).await;
            cluster.network.cut(&links);
            cluster.sleep(6 * SECOND).await;
        };
        let (longest, _) = work_during(cluster, &database, trouble).await;
        assert!(longest < SECOND, "nothing was committed for {longest:?}");
    });
}

/// Without any trouble, the client would make about 950 commits.
fn assert_goes_round(trouble: fn(&Cluster, &[Link])) {
    stage(Scenario::calm(5), async move |cluster, story| {
        let (database, links) = client(cluster, story);
        work_during(cluster, &database, cluster.sleep(SECOND)).await;
        trouble(cluster, &links);
        let (longest, commits) = work_during(cluster, &database, cluster.sleep(50 * SECOND)).await;
        assert!(
            longest < 2 * SECOND && commits > 700,
            "{commits} commits, and none for {longest:?}"
        );
    });
}

#[test]
fn a_client_does_not_stay_on_a_lossy_link() {
    assert_goes_round(|cluster, links| cluster.network.lose_packets(links, 35));
}

#[test]
fn a_client_does_not_stay_on_a_link_that_only_just_answers() {
    assert_goes_round(|cluster, links| cluster.network.slow_down(links, SECOND / 2));
}

#[test]
fn a_new_client_is_relayed_to_a_proxy_that_takes_no_new_connections() {
    for barrier in [Barrier::Refuse, Barrier::Drop] {
        stage(Scenario::calm(5), async move |cluster, story| {
            let (database, [Link { to, .. }, _]) = client(cluster, story);
            let links = cluster.network.machines().into_iter().map(|from| Link { from, to });
            cluster.network.bar_dials(&Vec::from_iter(links), barrier);
            let (longest, _) = work_during(cluster, &database, cluster.sleep(15 * SECOND)).await;
            assert!(longest < 10 * SECOND, "nothing was committed for {longest:?}");
        });
    }
}

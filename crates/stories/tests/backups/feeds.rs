//! Change feeds and holds that compete for a node, or for the logs.

use futures::future::join_all;
use ledgerline_client::{Database, Options, Transaction};
use ledgerline_protocol::{KeyRange, Trust, Version, messages::changes::FollowChanges};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::Cluster,
    scenario::Scenario,
    world::{Latency, Link},
};
use ledgerline_stories::{SECOND, application, inspect::status, stage, stage_at_length};

async fn present(database: &Database) -> Version {
    database.run(|tx| tx.read_version()).await.unwrap()
}

#[test]
fn old_holds_that_keep_being_placed_do_not_stop_the_trim_point() {
    let mut scenario = Scenario::calm(3);
    scenario.hardware.network = Latency::steady(SECOND / 1000);
    (scenario.settings.log_retention_versions, scenario.settings.hold_limit) = (1_000_000, SECOND);
    scenario.settings.window_versions = 1_000_000;
    stage(scenario, async |cluster, story| {
        let client = &application(cluster);
        let place = async |name: String| loop {
            if client.hold_changes(&name, Version(1)).await.is_err() {
                client.release_changes(&name).await.unwrap();
            }
            cluster.sleep((SECOND * 2 / 25).mul_f64(cluster.rng.fraction())).await;
        };
        let attack = async { _ = join_all((0..250).map(|number| place(number.to_string()))).await };
        let measure = async {
            cluster.sleep(2 * SECOND).await;
            let watermarks = status(story).await.nodes.into_iter().map(|it| it.report.watermark);
            let passed = watermarks.max().unwrap().number;
            cluster.sleep(8 * SECOND).await;
            let trim = status(story).await.distribution.unwrap().trim;
            assert!(trim >= passed, "the logs keep all after {trim}, and {passed} is 8 s old");
        };
        race(measure, attack).await;
    });
}

#[test]
fn one_connection_leaves_change_feeds_for_others() {
    for feeds in [64, 500] {
        stage(Scenario::calm(3), async move |cluster, story| {
            let (attacker, other) = (application(cluster), application(cluster));
            let endless = FollowChanges { range: KeyRange::USER, after: present(&attacker).await };
            let nodes = cluster.nodes();
            let nodes = nodes.iter().cycle().take(3 * feeds);
            let _feeds =
                Vec::from_iter(nodes.map(|it| attacker.rpc().stream(&it.address, &endless)));
            cluster.sleep(SECOND).await;

            let now = present(&other).await;
            let hold = story.within(10 * SECOND, "take a hold", other.hold_changes("other", now));
            hold.await.unwrap().unwrap();
            let mut feed = other.changes(KeyRange::USER, now);
            story.within(10 * SECOND, "serve a feed", feed.next()).await.unwrap().unwrap();
        });
    }
}

/// Each reader keeps its feed open while it moves its hold, as `ledgerline changes --hold` does.
#[test]
fn every_node_serves_its_64_feeds_although_they_have_holds() {
    for machines in [3, 4] {
        stage(Scenario::calm(machines), async move |cluster, story| {
            let database = &application(cluster);
            let after = present(database).await;
            let mut feeds =
                Vec::from_iter((0..64 * machines).map(|_| database.changes(KeyRange::USER, after)));
            let open = join_all(feeds.iter_mut().map(async |feed| feed.next().await.unwrap()));
            story.within(20 * SECOND, "serve all feeds", open).await.unwrap();
            let holds = (0..feeds.len()).map(async |reader| {
                database.hold_changes(&reader.to_string(), after).await.unwrap()
            });
            story.within(20 * SECOND, "take their holds", join_all(holds)).await.unwrap();
        });
    }
}

/// The cluster has made more batches in its life than its logs may keep, but the hold covers few.
#[test]
fn a_power_cut_breaks_no_hold_in_a_cluster_that_has_made_many_batches() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.memory_bytes = 4 << 20;
    stage_at_length(scenario, async |cluster, story| {
        for _ in 0..5000 {
            story.commit().await;
            cluster.sleep(SECOND / 100).await;
        }
        cluster.sleep(40 * SECOND).await;
        let database = application(cluster);
        let saved = present(&database).await;
        database.hold_changes("reader", saved).await.unwrap();
        cluster.sleep(40 * SECOND).await;
        for _ in 0..5 {
            cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
            cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
            cluster.sleep(10 * SECOND).await;
            database.hold_changes("reader", saved).await.expect("the hold is not broken");
        }
    });
}

/// An upgrade was taken back, and 3cd6cf4 has left the samples as they were.
#[test]
fn samples_from_an_earlier_upgrade_break_no_hold() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.memory_bytes = 4 << 20;
    stage_at_length(scenario, async |cluster, story| {
        const SAMPLES: &[u8] = b"\xff/trim-samples";
        let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        let node = node.with_options(Options::system());
        cluster.sleep(10 * SECOND).await;
        let samples = node.run(|tx| tx.get(SAMPLES)).await.unwrap().unwrap();
        for _ in 0..5000 {
            story.commit().await;
            cluster.sleep(SECOND / 100).await;
        }
        cluster.sleep(40 * SECOND).await;
        let database = application(cluster);
        let saved = present(&database).await;
        database.hold_changes("reader", saved).await.unwrap();
        cluster.sleep(40 * SECOND).await;
        let set_back = async |tx: Transaction| {
            tx.set(SAMPLES, &samples);
            Ok(())
        };
        node.run(set_back).await.unwrap();
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(60 * SECOND).await;
        database.hold_changes("reader", saved).await.expect("the hold is not broken");
    });
}

/// A client that cannot reach one machine that has data, and has found that out.
async fn client_beside_a_silent_node(cluster: &Cluster) -> Database {
    let desk = cluster.network.add_machine();
    let client = cluster.connect(&cluster.director, desk, Trust::Client);
    present(&client).await;
    let silent = cluster.machine_at(&client.view().get().unwrap().map_holders[0]).unwrap();
    cluster.network.cut(&Link { from: desk, to: silent.id }.both_ways());
    cluster.sleep(5 * SECOND).await;
    client
}

#[test]
fn feeds_do_not_go_back_to_a_silent_node() {
    stage(Scenario::calm(3), async |cluster, story| {
        let client = &client_beside_a_silent_node(cluster).await;
        let after = present(client).await;
        let first = async |_| client.changes(KeyRange::USER, after).next().await.unwrap();
        story
            .within(SECOND * 5 / 2, "serve every feed", join_all((0..60).map(first)))
            .await
            .unwrap();
    });
}

#[test]
fn requests_about_snapshots_do_not_go_back_to_a_silent_node() {
    stage(Scenario::calm(3), async |cluster, story| {
        let client = client_beside_a_silent_node(cluster).await;
        let list = async {
            for _ in 0..60 {
                client.snapshots().await.unwrap();
            }
        };
        story.within(6 * SECOND, "list the snapshots", list).await.unwrap();
    });
}

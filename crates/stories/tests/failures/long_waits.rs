//! Failures that no heartbeat and no complaint would bring to those who wait.

use ledgerline_client::{Error, Transaction};
use ledgerline_protocol::status::NodeClass;
use ledgerline_runtime::race;

use ledgerline_sim::{faults::Misbehaviour, scenario::Scenario, world::DiskTrouble};
use ledgerline_stories::{
    SECOND, application,
    inspect::{links_between, machine_at, view},
    stage,
};

/// A connection alone would take five seconds to fail.
#[test]
fn watches_leave_a_server_that_reads_have_found_silent() {
    for victim in 0..3 {
        let mut scenario = Scenario::calm(8);
        scenario.machines[..3].fill(vec![NodeClass::Storage]);
        scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
        stage(scenario, async move |cluster, story| {
            let database = application(cluster);
            let read = async || {
                database.run(async |tx: Transaction| tx.get("other").await).await.unwrap();
                cluster.sleep(SECOND / 200).await;
            };
            let watch = async |tx: Transaction| Ok::<_, Error>(tx.watch("progress"));
            let mut fired = database.run(watch).await.unwrap();
            // A watch is placed and moved only while it is awaited.
            assert!(story.within(SECOND / 2, "fire", &mut fired).await.is_err());
            let fire = async {
                assert!(story.within(SECOND * 3 / 2, "fire", &mut fired).await.is_err());
                story.commit().await;
                story.within(SECOND / 2, "fire the watch", fired).await.unwrap().unwrap();
            };
            let reads = async {
                loop {
                    read().await;
                }
            };
            let frozen = &cluster.machines()[victim];
            Misbehaviour::Pause.during(cluster, frozen, race(fire, reads)).await;
        });
    }
}

/// The client starts while the controller names only that one.
#[test]
fn a_client_does_not_wait_for_a_holder_of_the_map_that_hangs_once_the_others_are_back() {
    for hung in 0..3 {
        let mut scenario = Scenario::calm(8);
        scenario.machines[..3].fill(vec![NodeClass::Storage]);
        scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
        // So that every read of the map needs the disk, once its rows have left the window.
        (scenario.settings.cache_bytes_max, scenario.hardware.cold_chance) = (0, 1.0);
        stage(scenario, async move |cluster, story| {
            cluster.sleep(10 * SECOND).await;
            let mut others = cluster.machines()[..3].to_vec();
            let hung = others.remove(hung);
            others.iter().for_each(|it| it.processes()[0].pause());
            // A new controller keeps the last one's hints for a few seconds.
            cluster.sleep(5 * SECOND).await;
            assert_eq!(view(story).map_holders, [hung.nodes[0].address.clone()]);
            hung.nodes[0].drive.borrow().set_trouble(Some(DiskTrouble::Slow(3600 * SECOND)));
            let database = application(cluster);
            let read = database.run(async |tx: Transaction| tx.get("progress").await);
            let wake = async {
                cluster.sleep(SECOND).await;
                others.iter().for_each(|it| it.processes()[0].resume());
            };
            let (read, ()) = futures::join!(story.within(3 * SECOND, "read", read), wake);
            read.unwrap().unwrap();
        });
    }
}

/// It has no role in the cluster state, but still answers the proxies, with verdicts that grow ever older.
#[test]
fn a_resolver_of_a_past_map_that_is_cut_off_from_the_sequencer_is_given_up() {
    let mut scenario = Scenario::calm(30);
    scenario.machines[6..].fill(vec![NodeClass::Pipeline]);
    stage(scenario, async |cluster, story| {
        let generation = || view(story).cluster_state.generation.clone().unwrap();
        let (before, database) = (generation(), application(cluster));
        let past = machine_at(cluster, &before.resolvers[0].process.address);
        past.processes()[0].claim_withheld_share(0.9);
        let mut old = None;
        while generation().resolvers == before.resolvers {
            let transaction = database.begin();
            transaction.get([0]).await.unwrap();
            // One that has read at the old map's last version would not need that map.
            story.commit().await;
            old = old
                .take()
                .filter(|_| generation().resolvers != before.resolvers)
                .or(Some(transaction));
            cluster.sleep(SECOND / 10).await;
        }
        cluster.sleep(SECOND / 2).await;
        let sequencer = machine_at(cluster, &before.sequencer.address);
        cluster.network.cut(&links_between(&past, [sequencer.id]));
        cluster.sleep(2 * SECOND).await;
        let old = old.unwrap();
        old.set([0], "old");
        let outcome = story.within(SECOND / 10, "refuse it", old.commit()).await.unwrap();
        assert!(matches!(outcome, Err(Error::TooOld)), "{outcome:?}");
        story.within(SECOND / 10, "commit", story.commit()).await.unwrap();
        assert_eq!(generation().id(), before.id(), "there was a recovery");
    });
}

/// Its beats go on, and no turn is long enough to count as a hang. With two machines that have stalled before it,
/// its stalls pass for those of the whole cluster.
#[test]
fn a_sequencer_whose_event_loop_runs_only_for_moments_is_replaced_after_others_have_stalled() {
    stage(Scenario::calm(5), async |cluster, story| {
        let sequencer = || view(story).cluster_state.generation.clone().unwrap().sequencer.address;
        let spared = [sequencer(), view(story).controller.clone().unwrap()];
        let others = cluster.machines().into_iter();
        for other in others.filter(|it| !spared.contains(&it.nodes[0].address)).take(2) {
            for _ in 0..2 {
                Misbehaviour::Pause.during(cluster, &other, cluster.sleep(SECOND / 2)).await;
                cluster.sleep(SECOND).await;
            }
        }
        cluster.sleep(6 * SECOND).await;
        let slow = sequencer();
        for _ in 0..10 {
            machine_at(cluster, &slow).processes()[0].stall_event_loop(SECOND * 8 / 10);
            cluster.sleep(SECOND * 83 / 100).await;
        }
        assert_ne!(sequencer(), slow);
    });
}

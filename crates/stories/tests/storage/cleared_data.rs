//! How long a cleared value stays in the logs' files. The engine has a test of its own.

use ledgerline_client::Transaction;

use ledgerline_sim::scenario::Scenario;
use ledgerline_stories::{
    SECOND,
    inspect::{machine_at, view},
    stage_at_length,
    tenants::write,
};

/// Nothing else is written, so no segment fills. One node stops being a log right after the clear.
#[test]
fn a_cleared_value_leaves_the_files_of_idle_logs_and_of_former_ones() {
    let mut scenario = Scenario::calm(7);
    scenario.settings.purge_after = 20 * SECOND;
    stage_at_length(scenario, async |cluster, story| {
        for value in ["to be forgotten", ""] {
            let set = async |tx: Transaction| {
                tx.set("key", value);
                Ok(())
            };
            story.operator.database.run(set).await.unwrap();
        }
        let keepers = || {
            let nodes = cluster.nodes();
            nodes.iter().filter(|it| it.drive.borrow().has_file_with(b"to be forgotten")).count()
        };
        assert!(keepers() >= 3);
        let generation = view(story).cluster_state.generation.clone().unwrap();
        let log = machine_at(cluster, &generation.logs.teams[0][0].address).processes().remove(0);
        log.pause();
        cluster.sleep(5 * SECOND).await;
        log.resume();
        cluster.sleep(75 * SECOND).await;
        assert_eq!(keepers(), 0);
    });
}

/// The value lies deep in its file, where the few writes of a later use do not reach.
#[test]
fn a_restart_does_not_put_off_the_purge_of_the_logs() {
    let mut scenario = Scenario::calm(4);
    (scenario.settings.purge_after, scenario.settings.log_segment_bytes) = (60 * SECOND, 16 << 20);
    stage_at_length(scenario, async |cluster, story| {
        let padding = std::iter::repeat_n(&[7; 90_000][..], 80);
        for value in padding.chain([&b"to be forgotten"[..], b""]) {
            write(&story.operator.database, |tx| tx.set("key", value)).await.unwrap();
        }
        cluster.sleep(50 * SECOND).await;
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(50 * SECOND).await;
        for node in cluster.nodes() {
            assert!(!node.drive.borrow().has_file_with(b"to be forgotten"), "the value has stayed");
        }
    });
}

//! Storage whose disk can be written but not read.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::Transaction;
use ledgerline_engine::Fault;
use ledgerline_protocol::{KeyRange, MutationKind, messages::storage::Get, status::NodeClass};

use ledgerline_sim::{
    audit,
    cluster::{Cluster, Node},
    run::run,
    scenario::Scenario,
    story::Story,
};
use ledgerline_stories::{
    SECOND, TIME_LIMIT, application, inspect::status, seed, stage, stage_at_length,
};

#[test]
fn a_disk_whose_reads_keep_failing_is_reported_until_it_heals() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.cache_bytes_max = 0;
    stage(scenario, async |cluster, story| {
        let database = application(cluster);
        let is_reported = async || {
            story.operator.look_again().await;
            let errors = story.operator.with_status(|status| {
                status.nodes.iter().filter(|node| node.report.disk_error.is_some()).count()
            });
            errors == Some(1)
        };
        let owner = database.run(|tx| tx.locations(KeyRange::single(b"key")));
        let owner = owner.await.unwrap()[0].addresses[0].clone();
        let node = cluster.nodes().into_iter().find(|it| it.address == owner).unwrap();
        node.drive.borrow().corrupt_engine(Fault::FailingReads);
        for _ in 0..8 {
            let version = database.run(async |tx| tx.read_version().await).await.unwrap();
            _ = database.rpc().call(&node.address, &Get { version, key: "key".into() }).await;
            cluster.sleep(SECOND / 2).await;
        }
        assert!(is_reported().await);
        node.drive.borrow().set_trouble(None);
        cluster.sleep(10 * SECOND).await;
        assert!(!is_reported().await);
    });
}

const KEYS: [&str; 3] = ["count/a", "count/b", "count/c"];
/// A store once gave a key up after ten minutes.
const LONG: Duration = Duration::from_secs(11 * 60);

fn restart_all(cluster: &Rc<Cluster>) {
    cluster.nodes().iter().for_each(|node| cluster.take_down(node));
    cluster.nodes().iter().for_each(|node| cluster.bring_up(node));
}

fn unreadable(key: &str) -> Fault {
    Fault::UnreadableRange(key.into()..format!("{key}0").into())
}

async fn add_one(story: &Story) {
    let add = |transaction: Transaction| async move {
        KEYS.iter().for_each(|key| transaction.atomic(MutationKind::Add, key, [1]));
        Ok(())
    };
    story.operator.database.run(add).await.unwrap();
}

/// Sets the counters to 1, and waits until only storage has them. `incident` adds 1, and all must be 2.
fn counters_survive(machines: usize, incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static) {
    let mut scenario = Scenario::calm(machines);
    (scenario.settings.cache_bytes_max, scenario.settings.shard_bytes_max) = (0, 4096);
    scenario.settings.log_retention_versions = scenario.settings.window_versions;
    let report = run(seed(), scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        add_one(&story).await;
        story.heal().await?;
        cluster.sleep(40 * SECOND).await;
        incident(&cluster, &story).await;
        for key in KEYS {
            let read = story.operator.database.run(|tx| tx.get(key));
            let count = story.within(TIME_LIMIT, "read the counters", read).await?.unwrap();
            assert_eq!(count.as_deref(), Some(&[2][..]));
        }
        story.conclude(&[]).await
    });
    assert_eq!(report.violation, None);
}

#[test]
fn a_key_that_no_replica_can_read_for_a_while_is_not_lost() {
    counters_survive(3, async |cluster, story| {
        let nodes = cluster.nodes();
        nodes.iter().for_each(|node| node.drive.borrow().corrupt_engine(unreadable(KEYS[0])));
        add_one(story).await;
        cluster.sleep(30 * SECOND).await;
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
    });
}

#[test]
fn replicas_that_each_wait_for_another_unreadable_key_repair_each_other() {
    counters_survive(3, async |cluster, story| {
        for (node, key) in cluster.nodes().iter().zip(KEYS) {
            node.drive.borrow().corrupt_engine(unreadable(key));
        }
        add_one(story).await;
    });
}

#[test]
fn the_logs_wait_for_stores_that_cannot_be_opened_for_a_while() {
    stores_cannot_be_opened(async |cluster| cluster.sleep(90 * SECOND).await);
}

#[test]
fn the_logs_wait_for_stores_that_cannot_be_opened_for_long_and_across_a_restart() {
    stores_cannot_be_opened(async |cluster| {
        cluster.sleep(30 * SECOND).await;
        restart_all(cluster);
        cluster.sleep(LONG).await;
    });
}

fn stores_cannot_be_opened(meanwhile: impl AsyncFnOnce(&Rc<Cluster>) + 'static) {
    counters_survive(8, async |cluster, story| {
        let database = &story.operator.database;
        let rows = || KeyRange::prefix(b"row/");
        let fill = async |transaction: Transaction| {
            (0..100).for_each(|row| transaction.set(format!("row/{row:03}"), vec![0; 1000]));
            Ok(())
        };
        database.run(fill).await.unwrap();
        cluster.sleep(TIME_LIMIT).await;
        // The trim point moves only while the map can be read.
        let map_holders = database.view().get().unwrap().map_holders.clone();
        let shards = database.run(|tx| tx.locations(rows())).await.unwrap().into_iter();
        let mut teams = shards.map(|shard| shard.addresses);
        let team = teams.find(|team| team.iter().any(|it| !map_holders.contains(it))).unwrap();
        let mut owners = cluster.nodes();
        owners.retain(|node| team.contains(&node.address));
        for node in &owners {
            node.drive
                .borrow()
                .corrupt_engine(Fault::UnreadableRange("row/".into().."row0".into()));
            node.drive.borrow().corrupt_engine(Fault::UnreadableMetadata);
        }
        // Each finds the damage, and then cannot open its store in quarantine.
        for row in 0..100 {
            let version = database.run(|tx| tx.read_version()).await.unwrap();
            let get = Get { version, key: format!("row/{row:03}").into() };
            join_all(team.iter().map(|owner| database.rpc().call(owner, &get))).await;
        }
        add_one(story).await;
        meanwhile(cluster).await;
        owners.iter().for_each(|node| node.drive.borrow().set_trouble(None));
        let read = story.within(TIME_LIMIT, "read the rows", audit::read_all(database, rows()));
        assert_eq!(read.await.unwrap().unwrap().len(), 100);
    });
}

#[test]
fn a_store_that_a_bad_sector_keeps_from_opening_is_rebuilt() {
    counters_survive(3, async |cluster, story| {
        let node = &cluster.nodes()[0];
        cluster.take_down(node);
        node.drive.borrow().corrupt_engine(Fault::UnreadableMetadata);
        cluster.bring_up(node);
        add_one(story).await;
        cluster.sleep(TIME_LIMIT).await;
        assert!(!node.drive.borrow().is_corrupt());
    });
}

#[test]
fn a_key_that_no_replica_can_read_for_long_is_not_lost() {
    counters_survive(3, async |cluster, story| {
        let nodes = cluster.nodes();
        nodes.iter().for_each(|node| node.drive.borrow().corrupt_engine(unreadable(KEYS[0])));
        add_one(story).await;
        cluster.sleep(LONG).await;
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
    });
}

#[test]
fn a_key_that_no_replica_can_read_across_restarts_is_not_lost() {
    counters_survive(3, async |cluster, story| {
        let nodes = cluster.nodes();
        nodes.iter().for_each(|node| node.drive.borrow().corrupt_engine(unreadable(KEYS[0])));
        add_one(story).await;
        for pause in 0..12 {
            cluster.sleep(Duration::from_millis(seed() % 7 + 1) * (1 << pause)).await;
            restart_all(cluster);
        }
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
    });
}

#[test]
fn read_errors_that_come_and_go_lose_no_key() {
    counters_survive(3, async |cluster, story| {
        let nodes = cluster.nodes();
        nodes.iter().for_each(|node| node.drive.borrow().corrupt_engine(unreadable(KEYS[0])));
        add_one(story).await;
        let mut random = seed();
        for _ in 0..2000 {
            cluster.sleep(Duration::from_millis(10)).await;
            for node in &nodes {
                random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                node.drive.borrow().set_trouble(None);
                if random >> 59 != 0 {
                    node.drive.borrow().corrupt_engine(Fault::FailingReads);
                    node.drive.borrow().corrupt_engine(unreadable(KEYS[0]));
                }
            }
        }
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
    });
}

#[test]
fn the_last_copy_of_a_key_is_kept_although_it_cannot_be_read_for_long() {
    counters_survive(3, async |cluster, story| {
        let nodes = cluster.nodes();
        let gone = Fault::CorruptRange(KEYS[0].into()..KEYS[1].into());
        nodes[1..].iter().for_each(|node| node.drive.borrow().corrupt_engine(gone.clone()));
        nodes[0].drive.borrow().corrupt_engine(unreadable(KEYS[0]));
        add_one(story).await;
        cluster.sleep(LONG).await;
        nodes[0].drive.borrow().set_trouble(None);
    });
}

#[test]
fn keys_that_no_replica_can_read_for_long_are_not_lost_while_the_map_waits_too() {
    counters_survive(8, async |cluster, story| {
        let database = &story.operator.database;
        let rows = || KeyRange::prefix(b"row/");
        let add = async |transaction: Transaction| {
            for row in 0..100 {
                transaction.atomic(MutationKind::Add, format!("row/{row:03}"), vec![1; 1000]);
            }
            Ok(())
        };
        database.run(add).await.unwrap();
        add_one(story).await;
        cluster.sleep(TIME_LIMIT).await;
        let nodes = cluster.nodes();
        let fault = Fault::UnreadableRange("row/".into().."row0".into());
        nodes.iter().for_each(|node| node.drive.borrow().corrupt_engine(fault.clone()));
        database.run(add).await.unwrap();
        cluster.sleep(LONG).await;
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
        let read = story.within(TIME_LIMIT, "read the rows", audit::read_all(database, rows()));
        assert_eq!(read.await.unwrap().unwrap().len(), 100);
    });
}

#[test]
fn read_errors_that_return_while_stores_are_rebuilt_lose_no_key() {
    counters_survive([3, 8][seed() as usize % 2], async |cluster, story| {
        let database = &story.operator.database;
        let rows = || KeyRange::prefix(b"row/");
        let add = async |transaction: Transaction| {
            for row in 0..100 {
                transaction.atomic(MutationKind::Max, format!("row/{row:03}"), vec![1; 300]);
            }
            Ok(())
        };
        database.run(add).await.unwrap();
        add_one(story).await;
        cluster.sleep(TIME_LIMIT).await;
        let (nodes, mut state) = (cluster.nodes(), seed());
        let mut random = |below: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) % below
        };
        for _ in 0..60 {
            for node in &nodes {
                let fault = match random(8) {
                    0..3 => None,
                    3 => Some(Fault::UnreadableMetadata),
                    4 => Some(Fault::UnreadableRange("row/".into().."row0".into())),
                    _ => {
                        let tenth = format!("row/0{}", random(10));
                        Some(Fault::UnreadableRange(tenth.clone().into()..(tenth + ":").into()))
                    }
                };
                match fault {
                    Some(fault) => node.drive.borrow().corrupt_engine(fault),
                    None => node.drive.borrow().set_trouble(None),
                }
            }
            let pause = cluster.sleep(Duration::from_millis(10 << random(10)));
            _ = futures::join!(story.within(SECOND, "commit", database.run(add)), pause);
            if random(8) == 0 {
                let node = &nodes[random(nodes.len() as u64) as usize];
                cluster.take_down(node);
                cluster.bring_up(node);
            }
        }
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
        let read = story.within(TIME_LIMIT, "read the rows", audit::read_all(database, rows()));
        assert_eq!(read.await.unwrap().unwrap().len(), 100);
    });
}

#[test]
fn a_key_that_no_replica_can_ever_read_does_not_stop_the_others() {
    counters_survive(3, async |cluster, story| {
        let nodes = cluster.nodes();
        nodes.iter().for_each(|node| node.drive.borrow().corrupt_engine(unreadable(KEYS[0])));
        add_one(story).await;
        cluster.sleep(LONG).await;
        let read = story.operator.database.run(|tx: Transaction| tx.get(KEYS[1]));
        story.within(TIME_LIMIT, "serve its other keys", read).await.unwrap().unwrap();
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
    });
}

#[test]
fn shards_that_came_to_a_rebuilding_node_survive_read_errors_that_pass() {
    counters_survive(8, async |cluster, story| {
        let (database, nodes) = (&story.operator.database, cluster.nodes());
        let fill = async |prefix: &str| {
            for row in 0..100 {
                let set = async |transaction: Transaction| {
                    transaction.set(format!("{prefix}/{row:03}"), vec![0; 1000]);
                    Ok(())
                };
                database.run(set).await.unwrap();
                cluster.sleep(SECOND / 10).await;
            }
            cluster.sleep(TIME_LIMIT / 2).await;
        };
        let find_damage = async |prefix: &str| {
            nodes.iter().for_each(|node| node.drive.borrow().corrupt_engine(unreadable(prefix)));
            for row in 0..100 {
                let version = database.run(|tx| tx.read_version()).await.unwrap();
                let get = Get { version, key: format!("{prefix}/{row:03}").into() };
                join_all(nodes.iter().map(|node| database.rpc().call(&node.address, &get))).await;
            }
        };
        // No rebuild can end while the old rows cannot be read.
        fill("old").await;
        fill("sound").await;
        find_damage("old").await;
        fill("young").await;
        find_damage("young").await;
        add_one(story).await;
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
        let read = audit::read_all(database, KeyRange::prefix(b"young/"));
        let read = story.within(TIME_LIMIT, "read the young rows", read);
        assert_eq!(read.await.unwrap().unwrap().len(), 100);
    });
}

#[test]
fn rebuilding_nodes_with_different_bad_blocks_in_their_fresh_stores_repair_each_other() {
    counters_survive(8, async |cluster, story| {
        let (database, nodes) = (&story.operator.database, cluster.nodes());
        let key = |prefix: &str, row: usize| format!("{prefix}/{row:03}");
        let fill = async |prefix: &str| {
            for row in 0..100 {
                let set = async |transaction: Transaction| {
                    transaction.set(key(prefix, row), vec![0; 1000]);
                    Ok(())
                };
                database.run(set).await.unwrap();
                cluster.sleep(SECOND / 10).await;
            }
            cluster.sleep(TIME_LIMIT / 2).await;
        };
        fill("old").await;
        fill("sound").await;
        // No rebuild can end while the old rows cannot be read.
        nodes.iter().for_each(|node| node.drive.borrow().corrupt_engine(unreadable("old")));
        for row in 0..100 {
            let version = database.run(|tx| tx.read_version()).await.unwrap();
            let get = Get { version, key: key("old", row).into() };
            join_all(nodes.iter().map(|node| database.rpc().call(&node.address, &get))).await;
        }
        fill("young").await;
        add_one(story).await;
        // Each row is damaged on one of its replicas only.
        let mut shards = Vec::new();
        for row in 0..100 {
            let look_up =
                |tx: Transaction| tx.locations(KeyRange::single(key("young", row).as_bytes()));
            shards.push(database.run(look_up).await.unwrap().remove(0));
        }
        for (row, shard) in shards.iter().enumerate() {
            let owner = &shard.addresses[row % shard.addresses.len()];
            let node = nodes.iter().find(|node| node.address == *owner).unwrap();
            let bad = key("young", row).into()..(key("young", row) + "0").into();
            node.drive.borrow().corrupt_engine(Fault::CorruptRange(bad));
        }
        let add = async |transaction: Transaction| {
            (0..100).for_each(|row| transaction.atomic(MutationKind::Add, key("young", row), [1]));
            Ok(())
        };
        database.run(add).await.unwrap();
        let read = audit::read_all(database, KeyRange::prefix(b"young/"));
        let read = story.within(2 * TIME_LIMIT, "serve the young rows", read);
        assert_eq!(read.await.unwrap().unwrap().len(), 100);
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
    });
}

/// A node's first store has lost a row, which its fresh store has copied. Then the other replicas go.
fn leave_a_row_to_a_fresh_store(does_a_read_fail: bool) {
    let mut scenario = Scenario::calm(8);
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    (scenario.settings.cache_bytes_max, scenario.settings.shard_bytes_max) = (0, 4096);
    scenario.settings.log_retention_versions = scenario.settings.window_versions;
    stage_at_length(scenario, async move |cluster, story| {
        let (database, nodes) = (&story.operator.database, cluster.nodes());
        let ask = async |node: &Node, key: &'static str| {
            let version = database.run(|tx| tx.read_version()).await.unwrap();
            _ = database.rpc().call(&node.address, &Get { version, key: key.into() }).await;
        };
        for row in 0..100 {
            let set = async |transaction: Transaction| {
                transaction.set(format!("row/{row:02}"), vec![0; 1000]);
                Ok(())
            };
            database.run(set).await.unwrap();
        }
        cluster.sleep(TIME_LIMIT).await;
        let lost = Fault::CorruptRange("row/10".into().."row/11".into());
        nodes[0].drive.borrow().corrupt_engine(lost);
        // No rebuild can end while this row cannot be read.
        nodes[..3].iter().for_each(|node| node.drive.borrow().corrupt_engine(unreadable("row/90")));
        join_all(nodes[..3].iter().map(|node| ask(node, "row/90"))).await;
        cluster.sleep(TIME_LIMIT / 2).await;
        cluster.machines()[1..3].iter().for_each(|machine| cluster.destroy(machine));
        if does_a_read_fail {
            nodes[0].drive.borrow().corrupt_engine(unreadable("row/10"));
            ask(&nodes[0], "row/10").await;
        }
        cluster.sleep(5 * SECOND).await;
        nodes[0].drive.borrow().set_trouble(None);
        let read = database.run(|tx: Transaction| tx.get("row/10"));
        let row = story.within(TIME_LIMIT, "serve the last copy", read).await.unwrap();
        assert!(row.unwrap().is_some());
    });
}

#[test]
fn a_fresh_store_serves_the_last_copy_of_a_row() {
    leave_a_row_to_a_fresh_store(false);
}

#[test]
fn a_fresh_store_serves_the_last_copy_of_a_row_after_a_read_error_that_passes() {
    leave_a_row_to_a_fresh_store(true);
}

/// Known issue: bad-rows-rebuild-for-ever.
#[test]
#[should_panic(expected = "still rebuilding")]
fn a_rebuild_ends_although_one_key_is_bad_on_every_replica() {
    counters_survive(3, async |cluster, story| {
        let nodes = cluster.nodes();
        nodes.iter().for_each(|node| node.drive.borrow().corrupt_engine(unreadable(KEYS[0])));
        add_one(story).await;
        cluster.sleep(120 * SECOND).await;
        let mut stores = status(story).await.nodes.into_iter().filter_map(|it| it.report.storage);
        assert!(!stores.any(|it| it.is_rebuilding), "a node is still rebuilding");
        nodes.iter().for_each(|node| node.drive.borrow().set_trouble(None));
    });
}

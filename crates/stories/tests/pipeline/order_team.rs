//! With an order team, a commit waits for no batch to be filed, and is durable in parts until then.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::future::{join_all, try_join_all};
use ledgerline_client::{Error, Transaction};
use ledgerline_protocol::{Generation, Process, ProtocolRange, messages::control::Identify};
use ledgerline_runtime::BLOCK_BYTES;
use ledgerline_sim::{
    cluster::{Cluster, Machine},
    faults::Misbehaviour,
    scenario::Scenario,
    story::Story,
    untested::declare_lost,
    world::Link,
};
use ledgerline_stories::{
    SECOND, application,
    foundings::{erase, force_recovery, put_in},
    inspect::{links_between, machine_at, status},
    play_in_parallel, stage, stage_and_count_probes, stage_on,
};

use super::roles_in_place::{Counting, generation, with_pipeline};

const MILLI: Duration = Duration::from_millis(1);

/// Room for a front of three, two teams and the order team, with spares.
fn small() -> Scenario {
    let mut scenario = with_pipeline(18);
    scenario.settings.order_team_from = 2;
    scenario.settings.log_segment_bytes = 64 << 10;
    scenario
}

async fn with_order_team(cluster: &Cluster, story: &Story) -> Generation {
    story.operator.reshape(2, 2).await;
    cluster.sleep(3 * SECOND).await;
    let generation = generation(story);
    assert_eq!(generation.logs.order_team(), Some(2));
    generation
}

fn machines<'a>(cluster: &Cluster, of: impl IntoIterator<Item = &'a Process>) -> Vec<Rc<Machine>> {
    of.into_iter().map(|process| machine_at(cluster, &process.address)).collect()
}

/// Those by which the logs that hold batches get their decisions.
fn links_for_decisions(cluster: &Cluster, generation: &Generation) -> Vec<Link> {
    let logs = machines(cluster, generation.logs.batch_teams().iter().flatten());
    let senders = generation.logs.teams[2].iter().chain([&generation.sequencer]);
    let links = |sender: &Rc<Machine>| links_between(sender, logs.iter().map(|log| log.id));
    machines(cluster, senders).iter().flat_map(links).collect()
}

#[test]
fn a_large_cluster_has_an_order_team_by_default() {
    stage(with_pipeline(32), async |cluster, story| {
        cluster.sleep(5 * SECOND).await;
        let generation = generation(story);
        assert_eq!(
            (generation.logs.batch_teams().len(), generation.logs.order_team()),
            (3, Some(3))
        );
        let waits = Counting::through(cluster, cluster.sleep(SECOND)).await;
        assert!(waits.last() < Some(&(25 * MILLI)), "{waits:?}");
    });
}

#[test]
fn no_commit_waits_for_its_batch_to_be_filed() {
    stage(small(), async |cluster, story| {
        let links = links_for_decisions(cluster, &with_order_team(cluster, story).await);
        let slow = async {
            cluster.network.slow_down(&links, 60 * MILLI);
            cluster.sleep(SECOND / 2).await;
            cluster.network.speed_up(&links, 60 * MILLI);
        };
        let waits = Counting::through(cluster, slow).await;
        assert!(waits.last() < Some(&(25 * MILLI)), "{waits:?}");
    });
}

#[test]
fn no_commit_waits_for_one_frozen_log_of_any_team() {
    for team in [0, 2] {
        stage(small(), async move |cluster, story| {
            let log = machines(cluster, &with_order_team(cluster, story).await.logs.teams[team])
                .remove(0);
            let frozen = Misbehaviour::Pause.during(cluster, &log, cluster.sleep(150 * MILLI));
            let waits = Counting::through(cluster, frozen).await;
            assert!(waits.last() < Some(&(25 * MILLI)), "{waits:?}");
        });
    }
}

#[test]
fn few_commits_go_to_a_team_that_is_slow() {
    stage(small(), async |cluster, story| {
        let generation = with_order_team(cluster, story).await;
        let logs = machines(cluster, &generation.logs.teams[0]);
        let links = |proxy: &Rc<Machine>| links_between(proxy, logs.iter().map(|log| log.id));
        let links = Vec::from_iter(machines(cluster, &generation.proxies).iter().flat_map(links));
        cluster.network.slow_down(&links, 30 * MILLI);
        let database = application(cluster);
        let commit = async |key: u32| {
            cluster.sleep(MILLI * key).await;
            let (transaction, began) = (database.begin(), cluster.timeline().now());
            transaction.set(key.to_be_bytes(), "");
            transaction.commit().await.unwrap();
            cluster.timeline().now() - began
        };
        let times = futures::future::join_all((0..500).map(commit)).await;
        let slow = times.iter().filter(|time| **time > 30 * MILLI).count();
        assert!((1..100).contains(&slow), "{slow} of 500 were slow");
    });
}

/// One order log lags, and one proxy hears another late. So of the first three that answer it, one lacks the last commit.
#[test]
fn a_read_version_covers_a_commit_that_one_of_its_three_order_logs_lacks() {
    stage(small(), async |cluster, story| {
        let generation = with_order_team(cluster, story).await;
        let logs = machines(cluster, &generation.logs.teams[2]);
        let [sequencer, proxy] = [&generation.sequencer, &generation.proxies[1]]
            .map(|process| machine_at(cluster, &process.address));
        let links = [links_between(&sequencer, [logs[0].id]), links_between(&proxy, [logs[1].id])];
        let clients = Vec::from_iter((0..16).map(|_| application(cluster)));
        join_all(clients.iter().map(|it| it.run(|tx| tx.read_version()))).await;
        cluster.network.slow_down(&links.concat(), 20 * MILLI);
        for writer in &clients {
            let tx = writer.begin();
            tx.set("key", "");
            let version = tx.commit().await.unwrap().unwrap().version;
            for read in join_all(clients.iter().map(|it| it.run(|tx| tx.read_version()))).await {
                assert!(read.unwrap() >= version);
            }
        }
    });
}

/// Each proxy loses another log of one team, which had been answering. No two of their payloads may share a batch then.
#[test]
fn payloads_with_different_holders_are_filed_without_a_recovery() {
    stage(small(), async |cluster, story| {
        let before = with_order_team(cluster, story).await;
        let proxies = machines(cluster, &before.proxies);
        let cut = |(place, proxy): (usize, &Rc<Machine>)| {
            let logs = machines(cluster, before.logs.batch_teams().iter().map(|it| &it[place]));
            links_between(proxy, logs.iter().map(|log| log.id))
        };
        let links = Vec::from_iter(proxies.iter().enumerate().flat_map(cut));
        let clients = Vec::from_iter((0..32).map(|_| application(cluster)));
        let set = async |tx: Transaction| {
            tx.set("key", "");
            Ok::<_, Error>(())
        };
        for is_slow in [false, true].repeat(10) {
            let by = if is_slow { 120 * MILLI } else { Duration::ZERO };
            cluster.network.slow_down(&links, by);
            try_join_all(clients.iter().map(|it| it.run(set))).await.unwrap();
            cluster.network.speed_up(&links, by);
            cluster.sleep(300 * MILLI).await;
        }
        assert_eq!(generation(story).id(), before.id(), "there was a recovery");
    });
}

#[test]
fn settled_payloads_wait_for_the_sequencer_when_no_order_log_passes_on_their_decisions() {
    stage(small(), async |cluster, story| {
        let before = with_order_team(cluster, story).await;
        let logs = machines(cluster, before.logs.batch_teams().iter().flatten());
        let links = |sender: &Rc<Machine>| links_between(sender, logs.iter().map(|log| log.id));
        let links = Vec::from_iter(machines(cluster, &before.logs.teams[2]).iter().flat_map(links));
        let slow = async {
            cluster.network.slow_down(&links, 100 * MILLI);
            cluster.sleep(SECOND / 2).await;
            cluster.network.speed_up(&links, 100 * MILLI);
        };
        Counting::through(cluster, slow).await;
        assert_eq!(generation(story).id(), before.id(), "there was a recovery");
    });
}

/// No log has the batch of a fence when that is committed.
#[test]
fn a_search_for_commits_whose_answers_were_lost_waits_for_their_batches() {
    let probes = stage_and_count_probes(small(), async |cluster, story| {
        let generation = with_order_team(cluster, story).await;
        let links = links_for_decisions(cluster, &generation);
        let resets = async {
            cluster.network.slow_down(&links, 30 * MILLI);
            for proxy in machines(cluster, &generation.proxies).iter().cycle().take(8) {
                cluster.sleep(200 * MILLI).await;
                cluster.network.reset_connections_to(proxy.id);
            }
            cluster.sleep(200 * MILLI).await;
            cluster.network.speed_up(&links, 30 * MILLI);
        };
        Counting::through(cluster, resets).await;
    });
    assert!(probes.contains_key("proxy: resolved an attempt as committed"));
    assert!(!probes.contains_key("proxy: an attempt was too old to resolve"));
}

/// The decisions reach no log but the order team's, and then all power fails. Two disks of one team come back old or empty.
#[test]
fn commits_that_no_team_has_filed_outlast_a_power_cut_and_two_bad_disks() {
    play_in_parallel(0..18, |seed| {
        let probes = stage_on(seed, small(), async move |cluster, story| {
            let generation = with_order_team(cluster, story).await;
            let links = links_for_decisions(cluster, &generation);
            let bad = machines(cluster, &generation.logs.teams[seed as usize % 3]);
            let bad = cluster.rng.sample(bad, 2);
            let incident = async {
                let images =
                    Vec::from_iter(bad.iter().map(|it| it.nodes[0].drive.borrow().image()));
                cluster.network.cut(&links);
                cluster.sleep(150 * MILLI).await;
                cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
                cluster.network.heal(&links);
                match seed / 3 % 3 {
                    0 => {}
                    1 => bad.iter().zip(&images).for_each(|(it, image)| put_in(it, image)),
                    _ => bad.iter().for_each(|machine| erase(machine)),
                }
                cluster.sleep(SECOND).await;
                cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
                story.commit().await;
            };
            Counting::through(cluster, incident).await;
        });
        assert!(probes.contains_key("log: made a batch for a recovery"));
        assert!(probes.contains_key("log: searched the disk for what it had spooled"));
    });
}

/// Storage hears of commits for which every log says that it has no batch, and for longer than a cursor waits.
#[test]
fn no_store_gives_up_on_batches_that_are_still_in_parts() {
    let probes = stage_and_count_probes(small(), async |cluster, story| {
        let generation = with_order_team(cluster, story).await;
        let links = links_for_decisions(cluster, &generation);
        let off = machines(cluster, generation.logs.teams[2].iter().chain([&generation.sequencer]));
        let outage = async {
            cluster.network.cut(&links);
            cluster.sleep(100 * MILLI).await;
            off.iter().for_each(|machine| cluster.cut_power(machine));
            cluster.sleep(15 * SECOND).await;
            cluster.network.heal(&links);
            off.iter().for_each(|machine| cluster.restore_power(machine));
            story.commit().await;
        };
        Counting::through(cluster, outage).await;
    });
    assert!(probes.contains_key("storage: its logs seem to have lost an entry"));
    assert!(!probes.contains_key("storage: gave up on an entry that its logs had lost"));
}

/// The last commits lie in blocks that no log of one team can read, until the operator restarts those as advised.
#[test]
fn commits_that_no_team_has_filed_outlast_bad_blocks_that_pass() {
    play_in_parallel(0..6, |seed| {
        stage_on(seed, small(), async move |cluster, story| {
            let generation = with_order_team(cluster, story).await;
            let links = links_for_decisions(cluster, &generation);
            let bad = machines(cluster, &generation.logs.teams[seed as usize % 3]);
            let incident = async {
                let last = |it: &Rc<Machine>| it.nodes[0].drive.borrow().file_names("log-").pop();
                cluster.network.cut(&links);
                let ends = Vec::from_iter(bad.iter().map(last));
                cluster.sleep(100 * MILLI).await;
                cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
                cluster.network.heal(&links);
                for (machine, last) in bad.iter().zip(ends) {
                    spoil_since(machine, &last.unwrap());
                }
                cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
                cluster.sleep(5 * SECOND).await;
                let wanted = status(story).await.waiting_for.unwrap_or_default();
                assert!(wanted.contains("to read batch"), "{wanted}");
                for machine in &bad {
                    machine.nodes[0].drive.borrow().mend_sectors();
                    cluster.take_down(&machine.nodes[0]);
                    cluster.bring_up(&machine.nodes[0]);
                }
                story.commit().await;
            };
            Counting::through(cluster, incident).await;
        });
    });
}

/// Spoils all but the first block of the segment called `first`, and of each later one.
fn spoil_since(machine: &Machine, first: &str) {
    let drive = machine.nodes[0].drive.borrow();
    for name in drive.file_names("log-").iter().filter(|name| name.as_str() >= first) {
        (1..256).for_each(|block| drive.spoil_sector(name, block * BLOCK_BYTES));
    }
}

/// All that the order team alone had is lost with it, but nothing that was filed.
#[test]
fn a_forced_recovery_goes_on_without_the_order_team() {
    for is_power_cut in [false, true] {
        stage(small(), async move |cluster, story| {
            let generation = with_order_team(cluster, story).await;
            let add = async |tx: Transaction| {
                tx.add("count", 1);
                Ok::<_, Error>(())
            };
            application(cluster).run(add).await.unwrap();
            cluster.sleep(SECOND / 5).await;
            let lost = machines(cluster, &generation.logs.teams[2]);
            let off = if is_power_cut { cluster.machines() } else { lost.clone() };
            off.iter().for_each(|machine| cluster.cut_power(machine));
            lost.iter().for_each(|machine| erase(machine));
            off.iter().for_each(|machine| cluster.restore_power(machine));
            cluster.sleep(10 * SECOND).await;
            assert!(!status(story).await.available);
            force_recovery(cluster).await;
            let stored = application(cluster).run(|tx| tx.get("count")).await;
            assert_eq!(stored.unwrap().unwrap(), 1u64.to_le_bytes()[..]);
        });
    }
}

/// The order team has the only decision on an acknowledged commit, and is off while a recovery is forced.
#[test]
fn logs_that_return_with_only_parts_of_dropped_commits_keep_them() {
    stage(small(), async |cluster, story| {
        let generation = with_order_team(cluster, story).await;
        let founding = story.operator.database.rpc().founding();
        let (links, database) = (links_for_decisions(cluster, &generation), application(cluster));
        let set = async |tx: Transaction| {
            tx.set("dropped", "");
            Ok::<_, Error>(())
        };
        database.run(|tx| tx.get("dropped")).await.unwrap();
        cluster.network.cut(&links);
        database.run(set).await.unwrap();
        let (all, late) = (cluster.machines(), machines(cluster, &generation.logs.teams[2]));
        all.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.network.heal(&links);
        let others = all.iter().filter(|it| late.iter().all(|log| log.id != it.id));
        others.for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(5 * SECOND).await;
        for log in &late {
            _ = declare_lost(application(cluster).rpc(), &cluster.file(), log.name.clone()).await;
        }
        cluster.sleep(5 * SECOND).await;
        force_recovery(cluster).await;
        assert_eq!(application(cluster).run(|tx| tx.get("dropped")).await, Ok(None));

        late.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(15 * SECOND).await;
        let rpc = cluster.connect_as_operator(ProtocolRange::OWN).rpc().unaffiliated();
        for log in &late {
            let identity = rpc.call(&log.nodes[0].address, &Identify).await.unwrap();
            assert_eq!(identity.founding, founding, "{} has joined", log.name);
        }
    });
}

#[test]
fn a_log_writes_each_payload_once() {
    let mut scenario = small();
    scenario.settings.log_segment_bytes = 32 << 20;
    stage(scenario, async |cluster, story| {
        let generation = with_order_team(cluster, story).await;
        let logs = machines(cluster, generation.logs.teams.iter().flatten());
        let written = || {
            logs.iter()
                .map(|it| it.nodes[0].drive.borrow().all_written_bytes("log-"))
                .sum::<usize>()
        };
        let (database, before) = (application(cluster), written());
        for key in 0..100u8 {
            let set = async |tx: Transaction| {
                (0..4).for_each(|part| tx.set([key, part], vec![key | 1; 90_000]));
                Ok::<_, Error>(())
            };
            database.run(set).await.unwrap();
        }
        cluster.sleep(SECOND / 4).await;
        let copies = (written() - before) as f64 / (100.0 * 4.0 * 90_000.0);
        assert!((4.0..4.6).contains(&copies), "{copies}");
    });
}

#[test]
fn a_log_dies_with_50_000_commits_in_flight() {
    for team in [0, 2] {
        stage(small(), async move |cluster, story| {
            let log = machines(cluster, &with_order_team(cluster, story).await.logs.teams[team])
                .remove(0);
            let databases = Vec::from_iter((0..10).map(|_| application(cluster)));
            let (sent, done) = (Cell::new(0), Cell::new(0));
            let add = async |number: usize| {
                let add = async |tx: Transaction| {
                    tx.read_version().await?;
                    tx.add([(number % 200) as u8], 1);
                    sent.update(|sent| sent + 1);
                    Ok::<_, Error>(())
                };
                databases[number % 10].run(add).await.unwrap();
                done.update(|done| done + 1);
            };
            let kill = async {
                while done.get() == 0 || sent.get() - done.get() < 50_000 {
                    assert!(done.get() < 10_000, "never so many at once");
                    cluster.sleep(MILLI / 10).await;
                }
                cluster.cut_power(&log);
            };
            futures::join!(join_all((0..60_000).map(add)), kill);
            for key in 0..200u8 {
                let stored = databases[0].run(async |tx: Transaction| tx.get([key]).await).await;
                assert_eq!(stored.unwrap().unwrap(), 300u64.to_le_bytes()[..]);
            }
        });
    }
}

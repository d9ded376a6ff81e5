//! Rolling upgrades. Every process here runs the same code, and releases differ only in the protocol
//! versions that they claim. So these test the rules of an upgrade, and not its encodings, for which
//! the command line's tests have a second build.

use std::{cell::Cell, collections::BTreeSet, rc::Rc, time::Duration};

use ledgerline_client::{
    Database, Error, Transaction,
    admin::{self, AdminError},
};
use ledgerline_protocol::{
    ProtocolRange, ProtocolVersion, codec::PROTOCOL_VERSION, messages::control::Configure,
    status::NodeClass,
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Node},
    faults::FaultInjector,
    run::run,
    scenario::Scenario,
    scenario_of,
    story::{Story, TIME_LIMIT},
};
use ledgerline_stories::{
    SECOND,
    inspect::{controller, status},
    seed, stage,
};

/// The release that is `later` ones after this build.
fn release(later: u32) -> ProtocolRange {
    let newest = PROTOCOL_VERSION + later;
    if later == 0 { ProtocolRange::OWN } else { ProtocolRange { oldest: newest - 1, newest } }
}

fn cluster_version(story: &Story) -> ProtocolVersion {
    let view = story.operator.database.view().get();
    view.map_or(PROTOCOL_VERSION, |view| view.cluster_state.cluster_version)
}

/// Restarts the node gently, with another release.
async fn install(cluster: &Cluster, node: &Node, protocols: ProtocolRange) {
    node.protocols.set(protocols);
    node.leave();
    cluster.sleep(SECOND).await;
}

async fn upgrade_all(cluster: &Cluster, story: &Story, protocols: ProtocolRange) {
    for node in cluster.nodes().iter().filter(|node| node.protocols.get() != protocols) {
        install(cluster, node, protocols).await;
    }
    story.heal().await.unwrap();
}

async fn finalize(cluster: &Cluster, through: &Database, later: u32) -> Result<(), AdminError> {
    let change = Configure::Finalize(release(later).newest);
    admin::configure(through.rpc(), &cluster.file(), change).await
}

async fn write(database: &Database) -> Result<(), Error> {
    let write = async |tx: Transaction| {
        tx.get("key").await?;
        tx.set("key", "value");
        Ok(())
    };
    database.run(write).await
}

/// Whether the node takes any part in the cluster in the next few seconds.
async fn serves(cluster: &Cluster, node: &Node) -> bool {
    for _ in 0..300 {
        cluster.sleep(SECOND / 100).await;
        let Some(handle) = node.handle() else { continue };
        let gone = async {
            cluster.sleep(SECOND / 100).await;
            None
        };
        if race(handle.observe(), gone).await.is_some_and(|seen| seen.generation > 0) {
            return true;
        }
    }
    false
}

#[track_caller]
fn check_refused(outcome: Result<(), AdminError>, words: &str) {
    let is_so = matches!(&outcome, Err(AdminError::Rejected(why)) if why.contains(words));
    assert!(is_so, "{words}: {outcome:?}");
}

#[test]
fn an_upgrade_is_finalized_only_when_every_node_is_known_to_speak_it() {
    stage(Scenario::calm(6), async |cluster, story| {
        let (nodes, operator) = (cluster.nodes(), &story.operator.database);
        let last = cluster.rng.pick(&nodes);
        for node in nodes.iter().filter(|node| !Rc::ptr_eq(node, &last)) {
            install(cluster, node, release(1)).await;
        }
        story.heal().await.unwrap();
        check_refused(finalize(cluster, operator, 1).await, &format!("{} runs", last.address));

        // The controller has heard this one. `last` may be the controller, whose successor has not.
        let controller = operator.view().get().unwrap().controller.clone();
        let is_other = |it: &&Rc<_>| !Rc::ptr_eq(it, &last);
        let mut others = nodes.iter().filter(is_other);
        let heard = others.find(|it| Some(&it.address) != controller.as_ref()).unwrap();
        cluster.take_down(heard);
        cluster.sleep(2 * SECOND).await;
        check_refused(finalize(cluster, operator, 1).await, &format!("{} is down", heard.address));
        cluster.bring_up(heard);
        story.heal().await.unwrap();

        cluster.take_down(&last);
        cluster.sleep(5 * SECOND).await;
        check_refused(finalize(cluster, operator, 1).await, &format!("{} is down", last.address));
        assert_eq!(cluster_version(story), PROTOCOL_VERSION);

        let machine = cluster.machine_at(&last.address).unwrap().name.clone();
        assert!(story.operator.configure(Configure::Exclude(vec![machine])).await);
        let generation = story.operator.generation();
        while finalize(cluster, operator, 1).await.is_err() {
            cluster.sleep(SECOND).await;
        }
        story.commit().await;
        assert_eq!(cluster_version(story), PROTOCOL_VERSION + 1);
        assert!(story.operator.generation() > generation);

        // Its disk knows nothing of the upgrade, so it stops only when it hears of it.
        cluster.bring_up(&last);
        cluster.sleep(2 * SECOND).await;
        let since = cluster.timeline().now();
        cluster.sleep(2 * SECOND).await;
        assert_eq!(cluster.machines_stopped_since(since), 1);
        last.protocols.set(release(1));
        assert!(serves(cluster, &last).await);
    });
}

#[test]
fn a_release_that_is_too_far_away_is_refused() {
    stage(Scenario::calm(5), async |cluster, story| {
        let [first, second, third] =
            [0, 1, 2].map(|later| cluster.connect_as_operator(release(later)));
        let check_too_far = |outcome: Result<(), Error>| {
            assert!(outcome.unwrap_err().to_string().contains("no version in common"));
        };
        write(&first).await.unwrap();
        write(&second).await.unwrap();
        check_too_far(write(&third).await);

        // The third release can talk to the second, but not join it until that is finalized.
        upgrade_all(cluster, story, release(1)).await;
        write(&cluster.connect_as_operator(release(2))).await.unwrap();
        let (node, added) = (&cluster.nodes()[0], cluster.add_machine(&[NodeClass::Any]));
        let added = &added.nodes[0];
        added.protocols.set(release(2));
        cluster.take_down(added);
        cluster.bring_up(added);
        assert!(!serves(cluster, added).await);
        install(cluster, node, release(2)).await;
        cluster.sleep(3 * SECOND).await;
        assert!(!serves(cluster, node).await);
        [node, added].iter().for_each(|node| node.protocols.set(release(1)));
        cluster.sleep(SECOND).await;
        story.heal().await.unwrap();
        finalize(cluster, &first, 1).await.unwrap();
        write(&first).await.unwrap();
        let plan = admin::Refounding::readdress(first.rpc(), &cluster.file(), &[]).await;
        check_refused(plan.map(drop), "use the release that the nodes run");

        install(cluster, node, release(0)).await;
        cluster.sleep(3 * SECOND).await;
        assert!(!serves(cluster, node).await);

        // The story's own operator is of the first release, which the third no longer talks to.
        for node in cluster.nodes() {
            install(cluster, &node, release(2)).await;
            cluster.sleep(2 * SECOND).await;
        }
        while finalize(cluster, &second, 2).await.is_err() {
            cluster.sleep(SECOND).await;
        }
        write(&second).await.unwrap();
        write(&cluster.connect_as_operator(release(1))).await.unwrap();
        write(&third).await.unwrap();
        check_too_far(write(&first).await);
    });
}

/// Begins a second upgrade under a client that is `later` releases after this build. At each step its
/// transaction must end, with a commit or with the reason why there can be none.
fn begin_a_second_upgrade_under_a_client(later: u32) {
    stage(Scenario::calm(5), async move |cluster, story| {
        upgrade_all(cluster, story, release(1)).await;
        finalize(cluster, &story.operator.database, 1).await.unwrap();
        let client = cluster.connect_as_operator(release(later));
        write(&client).await.unwrap();
        for (done, node) in cluster.nodes().iter().enumerate() {
            install(cluster, node, release(2)).await;
            cluster.sleep(3 * SECOND).await;
            let too_long = async {
                cluster.sleep(10 * SECOND).await;
                None
            };
            match race(async { Some(write(&client).await) }, too_long).await {
                None => panic!("with {} of 5 nodes upgraded, the client just waits", done + 1),
                Some(Err(error)) => {
                    assert!(later == 0 && error.to_string().contains("no version in common"))
                }
                Some(Ok(())) => {}
            }
        }
    });
}

#[test]
fn a_client_that_was_upgraded_goes_on_through_the_next_upgrade() {
    begin_a_second_upgrade_under_a_client(1);
}

#[test]
fn a_client_that_was_forgotten_is_told_so_during_the_next_upgrade() {
    begin_a_second_upgrade_under_a_client(0);
}

/// Either the rollback wins and the finalization is refused, or the node stops. Which, depends on
/// when it strikes.
#[test]
fn a_rollback_that_races_with_finalizing_harms_nothing() {
    let mut outcomes = BTreeSet::new();
    // In microseconds. Finding the controller takes about one millisecond, and the recovery a few more.
    for (seed, delay) in (6 * seed()..).zip([0, 1000, 2000, 3000, 4000, 50_000]) {
        let scenario =
            Scenario { clients: scenario_of(seed).clients, pace: SECOND / 2, ..Scenario::calm(5) };
        let was_finalized = Rc::new(Cell::new(false));
        let outcome = was_finalized.clone();
        let report = run(seed, scenario, async move |cluster, history| {
            let story = Story::found(cluster.clone(), history).await?;
            upgrade_all(&cluster, &story, release(1)).await;
            let (clients, node) = (story.start_clients(), cluster.rng.pick(&cluster.nodes()));
            let roll_back = async {
                cluster.sleep(Duration::from_micros(delay)).await;
                node.protocols.set(release(0));
                cluster.take_down(&node);
                cluster.bring_up(&node);
            };
            _ = futures::join!(finalize(&cluster, &story.operator.database, 1), roll_back);
            story.within(TIME_LIMIT, "commit", story.commit()).await?;
            cluster.sleep(2 * SECOND).await;
            outcome.set(cluster_version(&story) > PROTOCOL_VERSION);
            let since = cluster.timeline().now();
            cluster.sleep(2 * SECOND).await;
            assert_eq!(cluster.machines_stopped_since(since), usize::from(outcome.get()));
            upgrade_all(&cluster, &story, release(1)).await;
            story.conclude(&clients).await
        });
        assert_eq!(report.violation, None, "seed {seed}");
        outcomes.insert(was_finalized.get());
    }
    assert_eq!(outcomes.len(), 2);
}

/// While a seed's faults rage, nodes are upgraded and rolled back at random, and the operator keeps
/// trying to finalize.
#[test]
fn an_upgrade_in_a_storm_loses_nothing() {
    for seed in (0..5).map(|run| 5 * seed() + run) {
        let report = run(seed, scenario_of(seed), async |cluster, history| {
            let story = Story::found(cluster.clone(), history).await?;
            let (clients, rng) = (story.start_clients(), cluster.rng.fork());
            let (injector, operator) =
                (FaultInjector::new(&cluster, &story.operator, &clients), &story.operator);
            let duration = cluster.scenario.fault_mix.duration;
            let disturb = async {
                loop {
                    let (nodes, newer) = (cluster.nodes(), release(1));
                    cluster.sleep(duration.mul_f64(rng.fraction()) / nodes.len() as u32).await;
                    let waiting = nodes.iter().find(|node| node.protocols.get() != newer);
                    let is_open = cluster_version(&story) == PROTOCOL_VERSION;
                    let (node, protocols) = match waiting {
                        _ if is_open && rng.chance(0.2) => (rng.pick(&nodes), release(0)),
                        Some(node) => (node.clone(), newer),
                        None => continue,
                    };
                    node.protocols.set(protocols);
                    node.leave();
                }
            };
            let insist = async {
                loop {
                    _ = finalize(&cluster, &operator.database, 1).await;
                    cluster.sleep(rng.millis(1.0, 500.0)).await;
                }
            };
            let upgrade = race(injector.run_faults(), race(disturb, insist));
            story.within(duration + TIME_LIMIT, "let the operator finish", upgrade).await?;

            let finish = async {
                for node in cluster.nodes().iter().filter(|it| it.protocols.get() != release(1)) {
                    install(&cluster, node, release(1)).await;
                }
                let gone = cluster.destroyed_machines().into_iter().map(|it| it.name.clone());
                let gone = Vec::from_iter(gone);
                while let Err(error) = finalize(&cluster, &operator.database, 1).await {
                    tracing::info!(%error, "not finalized");
                    operator.configure(Configure::Exclude(gone.clone())).await;
                    cluster.sleep(SECOND).await;
                }
            };
            story.within(2 * TIME_LIMIT, "finalize the upgrade", finish).await?;
            story.conclude(&clients).await
        });
        assert_eq!(report.violation, None, "seed {seed}");
    }
}

#[test]
fn status_remembers_a_dead_node_before_an_upgrade_is_finalized() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.iter_mut().for_each(|nodes| nodes.push(NodeClass::Storage));
    scenario.settings.replace_after = 2 * SECOND;
    let report = run(seed(), scenario, async |cluster, history| {
        let story = &Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        upgrade_all(&cluster, story, release(1)).await;
        assert_eq!(cluster_version(story), PROTOCOL_VERSION);

        let leader = controller(&cluster, story);
        let machine = cluster.machines().into_iter().find(|it| it.id != leader.id).unwrap();
        let dead = &machine.nodes[1];
        cluster.take_down(dead);
        cluster.sleep(15 * SECOND).await;
        leader.nodes.iter().for_each(|node| node.leave());
        cluster.sleep(15 * SECOND).await;
        let status = status(story).await;
        let is_listed = status.nodes.iter().any(|it| it.info.process.address == dead.address);
        assert!(
            is_listed || status.unheard.contains(&dead.address),
            "status has forgotten a dead node"
        );
        Ok(())
    });
    assert_eq!(report.violation, None);
}

/// The folder is as 3cd6cf4 leaves it, without a label.
#[test]
fn a_release_that_is_refused_leaves_no_label_in_the_folder() {
    stage(Scenario::calm(3), async |cluster, _| {
        let node = &cluster.nodes()[0];
        let labels = || node.drive.borrow().count_files("founding-");
        cluster.take_down(node);
        node.drive.borrow().remove_files("founding-");
        for (later, expected) in [(2, 0), (0, 1)] {
            node.protocols.set(release(later));
            cluster.bring_up(node);
            cluster.sleep(SECOND).await;
            assert_eq!(labels(), expected, "{later} releases later");
            cluster.take_down(node);
        }
    });
}

/// The power fails again and again while the nodes raise the version in their folders.
#[test]
fn a_stopped_cluster_of_a_version_that_is_only_opened_raises_it_and_then_refuses_its_old_release() {
    for version in [9, 10] {
        let old = ProtocolRange { oldest: version, newest: version };
        let report = run(seed(), Scenario::calm(5), async move |cluster, _| {
            let restart = |protocols| {
                cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
                cluster.nodes().iter().for_each(|node| node.protocols.set(protocols));
                cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
            };
            restart(old);
            let operator = cluster.connect_as_operator(old);
            cluster.sleep(SECOND).await;
            admin::found(operator.rpc(), &cluster.file()).await.unwrap();
            write(&operator).await.unwrap();
            let written = operator.run(|tx| tx.get("key")).await.unwrap();
            for _ in 0..5 {
                restart(ProtocolRange::OWN);
                cluster.sleep(cluster.rng.millis(0.1, 5.0)).await;
            }
            let client = cluster.connect_as_operator(ProtocolRange::OWN);
            assert_eq!(client.run(|tx| tx.get("key")).await.unwrap(), written);
            let status = admin::status(client.rpc(), &cluster.file()).await.unwrap();
            assert_eq!(status.cluster_version, Some(ProtocolRange::OWN.oldest));
            let refusal = write(&cluster.connect_as_operator(old)).await.unwrap_err();
            assert!(refusal.to_string().contains("no version in common"), "{refusal}");

            restart(old);
            cluster.sleep(5 * SECOND).await;
            let operator = cluster.connect_as_operator(old);
            assert!(admin::status(operator.rpc(), &cluster.file()).await.is_err());
            restart(ProtocolRange::OWN);
            write(&client).await.unwrap();
            Ok(())
        });
        assert_eq!(report.violation, None, "from version {version}");
    }
}

#[test]
fn a_folder_is_upgraded_only_once_the_old_release_has_stopped_and_then_before_the_node_joins() {
    let old = ProtocolRange { oldest: 10, newest: 10 };
    let report = run(seed(), Scenario::calm(5), async move |cluster, _| {
        let (nodes, operator) = (cluster.nodes(), cluster.connect_as_operator(old));
        let restart = async |node: &Rc<Node>, protocols| {
            cluster.take_down(node);
            node.protocols.set(protocols);
            cluster.bring_up(node);
            cluster.sleep(3 * SECOND).await;
        };
        let answers = async |node: &Node| operator.rpc().peer(&node.address).ping().await.is_ok();
        for node in &nodes {
            restart(node, old).await;
        }
        admin::found(operator.rpc(), &cluster.file()).await.unwrap();
        write(&operator).await.unwrap();

        restart(&nodes[0], ProtocolRange::OWN).await;
        restart(&nodes[0], old).await;
        assert!(answers(&nodes[0]).await, "a node that was upgraded too early cannot go back");

        nodes[1..].iter().for_each(|node| cluster.take_down(node));
        restart(&nodes[0], ProtocolRange::OWN).await;
        let new = cluster.connect_as_operator(ProtocolRange::OWN);
        new.rpc().peer(&nodes[0].address).ping().await.unwrap();
        restart(&nodes[0], old).await;
        assert!(!answers(&nodes[0]).await, "the old release runs on an upgraded folder");
        Ok(())
    });
    assert_eq!(report.violation, None);
}

//! Names that lead to another node than their own: by a stale record, or as aliases.

use std::{cell::Cell, rc::Rc};

use ledgerline_client::{
    admin::{self, Liveness},
    check::check,
};
use ledgerline_protocol::{
    Address, Trust, Version,
    messages::control::Identify,
    status::{Misdial, health},
};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    run::run,
    scenario::Scenario,
    story::Story,
    world::{Barrier, Link, MachineId, StaleName},
};
use ledgerline_stories::{
    SECOND,
    inspect::{machine_at, status, view},
    seed, stage,
};

use super::foundings::{application, get, set};

fn address(machine: &Machine) -> &Address {
    &machine.nodes[0].address
}

/// Has each of `names` lead to one node, for the machines `at`.
fn mislead(
    cluster: &Cluster,
    at: &[MachineId],
    names: &[&Address],
    to: &Address,
) -> Vec<StaleName> {
    let record = |at, name: &Address| StaleName { at, name: name.clone(), leads_to: to.clone() };
    let records = at.iter().flat_map(|&at| names.iter().map(move |name| record(at, name)));
    let records = Vec::from_iter(records);
    cluster.network.cache_names(&records);
    records
}

fn cut_off(cluster: &Cluster, side: &[MachineId]) -> Vec<Link> {
    let links = ledgerline_sim::mistakes::links_out_of(cluster, side);
    cluster.network.cut(&links);
    links
}

fn logs(cluster: &Cluster, story: &Story) -> Vec<Rc<Machine>> {
    let team = view(story).cluster_state.generation.as_ref().unwrap().logs.teams[0].clone();
    team.iter().map(|log| machine_at(cluster, &log.address)).collect()
}

#[test]
fn no_node_answers_for_another_and_the_right_one_is_reached_once_the_record_expires() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (machines, rpc) = (cluster.machines(), story.operator.database.rpc().unaffiliated());
        let (meant, other) = (address(&machines[0]), address(&machines[1]));
        let stale = mislead(cluster, &[story.operator.machine], &[meant], other);
        assert_eq!(rpc.seed(meant).call(&Identify).await.unwrap().info.process.address, *other);

        let signs_of_life = rpc.peer(meant).signs_of_life();
        for _ in 0..2 {
            let reply = rpc.call(meant, &Identify).await.map(|it| it.info.process.address);
            assert!(matches!(reply, Err(RpcError::NotSent(_))), "{meant} answered as {reply:?}");
        }
        assert_eq!(rpc.peer(meant).signs_of_life(), signs_of_life);
        cluster.network.expire_names(&stale);
        assert_eq!(rpc.call(meant, &Identify).await.unwrap().info.process.address, *meant);
    });
}

#[test]
fn a_minority_that_takes_one_node_for_all_the_others_commits_nothing() {
    stage(Scenario::calm(7), async |cluster, story| {
        let coordinators = view(story).cluster_state.coordinators.clone();
        let votes = |machine: &Rc<Machine>| coordinators.includes(address(machine));
        let double = logs(cluster, story).into_iter().find(votes).unwrap();
        let others = cluster.machines().into_iter().filter(|it| it.id != double.id);
        let (voters, spares): (Vec<_>, Vec<_>) = others.partition(votes);
        let desk = cluster.network.add_machine();
        let island = [double.id, voters[0].id, spares[0].id, desk];
        let names = Vec::from_iter(voters[1..].iter().map(|it| address(it)));
        mislead(cluster, &island[1..], &names, address(&double));
        cut_off(cluster, &island);

        let database = cluster.connect(&cluster.director, desk, Trust::Client);
        let outcome = database.runtime().timeout(20 * SECOND, set(&database, "minority")).await;
        assert!(!matches!(outcome, Ok(Ok(()))), "P1: two coordinators of five were a majority");
    });
}

#[test]
fn commits_resume_after_a_power_cut_that_deals_the_addresses_anew() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (machines, database) = (cluster.machines(), application(cluster));
        set(&database, "before").await.unwrap();
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        let (everywhere, next) = (cluster.network.machines(), machines.iter().cycle().skip(1));
        let stale = machines.iter().zip(next);
        let stale =
            stale.flat_map(|(a, b)| mislead(cluster, &everywhere, &[address(a)], address(b)));
        let stale = Vec::from_iter(stale);
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(5 * SECOND).await;
        cluster.network.expire_names(&stale);
        story.within(5 * SECOND, "resume commits", story.commit()).await.unwrap();
        assert_eq!(get(&database).await.unwrap().as_deref(), Some("before"));
    });
}

#[test]
fn a_client_that_takes_one_log_for_all_four_gets_no_stale_read_version() {
    stage(Scenario::calm(7), async |cluster, story| {
        let (writer, desk) = (application(cluster), cluster.network.add_machine());
        let front = view(story).cluster_state.generation.as_ref().unwrap().sequencer.clone();
        let logs = logs(cluster, story);
        let names = Vec::from_iter(logs.iter().map(|it| address(it)));
        mislead(cluster, &[desk], &names, names[0]);
        let reader = cluster.connect(&cluster.director, desk, Trust::Client);

        let acknowledged = Cell::new(Version(0));
        let read = super::confirmations::keep_reading_since(cluster, &reader, &acknowledged);
        race(read, async {
            cluster.sleep(SECOND).await;
            cut_off(cluster, &[desk, logs[0].id, machine_at(cluster, &front.address).id]);
            cluster.sleep(2 * SECOND).await;
            let transaction = writer.begin();
            transaction.set("key", "value");
            acknowledged.set(transaction.commit().await.unwrap().unwrap().version);
            cluster.sleep(SECOND).await;
        })
        .await;
    });
}

#[test]
fn status_names_a_misdial_for_as_long_as_it_lasts() {
    stage(Scenario::calm(5), async |cluster, story| {
        let machines = cluster.machines();
        let [caller, dialled, reached] = [0, 1, 2].map(|index| address(&machines[index]).clone());
        let stale = mislead(cluster, &[machines[0].id], &[&dialled], &reached);
        cluster.network.reset_connections(machines[0].id, 1.0);
        cluster.sleep(10 * SECOND).await;
        let (during, misdial) = (status(story).await, Misdial { dialled, reached });
        assert_eq!(health::misdials(&during), [(&misdial, vec![&caller])].into());
        assert!(!health::is_healthy(&during));
        cluster.network.expire_names(&stale);
        cluster.sleep(5 * SECOND).await;
        assert!(health::misdials(&status(story).await).is_empty());
    });
}

#[test]
fn no_command_takes_one_nodes_word_for_anothers() {
    stage(Scenario::calm(3), async |cluster, story| {
        let (machines, desk) = (cluster.machines(), cluster.network.add_machine());
        let (hidden, other) = (address(&machines[0]), address(&machines[1]));
        mislead(cluster, &[desk], &[hidden], other);
        let operator = cluster.connect(&cluster.director, desk, Trust::Operator);

        let version = story.operator.database.revoke_tenant("gone").await.unwrap();
        let nodes = [hidden.clone(), other.clone()];
        assert_eq!(operator.confirm_tenants(version, &nodes).await, nodes[..1]);
        assert!(!check(&operator, |_| {}).await.unwrap().is_clean());
    });
}

#[test]
fn a_machine_whose_name_leads_to_another_does_not_pass_for_stopped() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (machines, everywhere) = (cluster.machines(), cluster.network.machines());
        mislead(cluster, &everywhere, &[address(&machines[0])], address(&machines[1]));
        cut_off(cluster, &[machines[0].id]);
        assert_is_in_doubt(cluster, story, &machines[0]).await;
    });
}

#[test]
fn a_machine_whose_firewall_forges_resets_does_not_pass_for_stopped() {
    stage(Scenario::calm(5), async |cluster, story| {
        let hidden = &cluster.machines()[0];
        let links = ledgerline_sim::mistakes::links_out_of(cluster, &[hidden.id]);
        cluster.network.bar_dials(&links, Barrier::Refuse);
        cluster.network.reset_connections(hidden.id, 1.0);
        assert_is_in_doubt(cluster, story, hidden).await;
    });
}

async fn assert_is_in_doubt(cluster: &Cluster, story: &Story, machine: &Machine) {
    cluster.sleep(8 * SECOND).await;
    let (rpc, file) = (story.operator.database.rpc(), cluster.file());
    let verdict = Liveness::of_machine(rpc, &file, &machine.name).await;
    assert!(matches!(verdict, Liveness::Silent(_)), "a running machine is called {verdict:?}");
}

#[test]
fn a_new_node_whose_seeds_have_led_to_itself_joins_once_the_records_expire() {
    stage(Scenario::calm(3), async |cluster, story| {
        let (newcomer, seeds) = (cluster.add_machine(&[Default::default()]), cluster.file().seeds);
        let stale = mislead(cluster, &[newcomer.id], &Vec::from_iter(&seeds), address(&newcomer));
        cluster.sleep(2 * SECOND).await;
        cluster.network.expire_names(&stale);
        cluster.sleep(10 * SECOND).await;
        assert_eq!(status(story).await.nodes.len(), 4, "the new node has not joined");
    });
}

#[test]
fn a_cluster_is_founded_joined_and_used_through_aliases_alone() {
    let report = run(seed(), Scenario::calm(5), async |cluster, history| {
        let (nodes, everywhere) = (cluster.nodes(), Vec::from_iter((0..20).map(MachineId)));
        let aliases = Vec::from_iter(nodes.iter().map(|it| Address::new(format!("to-{it:?}"))));
        cluster.set_seeds(&aliases);
        for (alias, node) in aliases.iter().zip(&nodes) {
            mislead(&cluster, &everywhere, &[alias], &node.address);
            cluster.take_down(node);
            cluster.bring_up(node);
        }
        let story = Story::found(cluster.clone(), history).await?;
        let newcomer = cluster.add_machine(&[Default::default()]);
        story.heal().await?;
        let database = application(&cluster);
        set(&database, "value").await.unwrap();
        let status = admin::status(database.rpc(), &cluster.file()).await.unwrap();
        assert!(status.nodes.iter().any(|it| it.info.process.machine == newcomer.name));
        assert!(status.nodes.iter().all(|it| it.report.misdials.is_empty()));
        assert_eq!(database.rpc().misdials(), []);
        Ok(())
    });
    assert_eq!(report.violation, None);
}

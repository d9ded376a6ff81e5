//! Stories in which the machines that a forced recovery did without come back with their history.

use std::{future::pending, rc::Rc, sync::Arc, time::Duration};

use futures::{TryStreamExt, future::join_all};
use ledgerline_client::{
    Database, Error, Tenant,
    admin::{self, Cleared, Histories, Plan, Refounding, SetAsideLog},
};
use ledgerline_protocol::{
    Address, FoundingId, ProtocolRange, Trust, Version,
    messages::control::{Configure, Identify, Learn},
    status::{NodeClass, health::set_aside},
};
use ledgerline_rpc::Rpc;
use ledgerline_runtime::race;

use ledgerline_sim::{
    backup::BackupDrill,
    cluster::{Cluster, Machine},
    operator::Operator,
    scenario::Scenario,
    story::Story,
    untested::{self, CarryOut},
    world::{Barrier, Link},
};
use ledgerline_stories::{
    SECOND,
    foundings::{cluster_state, erase, on_seeds},
    inspect::links_between,
};

use super::foundings::{application, get, set};

type Machines = Vec<Rc<Machine>>;

fn play(plot: impl AsyncFn(&Rc<Cluster>, &Story) + Copy + Sync + 'static) {
    on_seeds(8, Scenario::calm(5), plot);
}

/// A cluster whose key is "dropped" in the history of `dropped`, and "new" in that of `forced`.
struct Fork {
    dropped: Machines,
    dropped_id: FoundingId,
    forced: Machines,
    forced_id: FoundingId,
}

/// Two machines with a copy of the data and a log go off, and the other three go on. Then those go off,
/// and the two are forced on with a spare. The first of each side has a copy of the data.
async fn fork(cluster: &Rc<Cluster>, story: &Story) -> Fork {
    fork_after(cluster, story, async |_| {}).await
}

/// Runs `meanwhile` with the two machines that are off, before the other three go off.
async fn fork_after(
    cluster: &Rc<Cluster>,
    story: &Story,
    meanwhile: impl AsyncFnOnce(&Machines),
) -> Fork {
    let database = &story.operator.database;
    set(database, "old").await.unwrap();
    let (before, mut forced) = (cluster_state(database), cluster.machines());
    let logs = &before.generation.as_ref().unwrap().logs.teams[0];
    let lacks_copy = |it: &Rc<Machine>| before.founders.iter().all(|at| at.machine != it.name);
    forced.sort_by_key(lacks_copy);
    forced[1..].sort_by_key(|it| logs.iter().all(|log| log.machine != it.name));
    let mut dropped = forced.split_off(2);
    dropped.sort_by_key(lacks_copy);
    cut_power(cluster, &forced);
    cluster.sleep(3 * SECOND).await;
    set(database, "dropped").await.unwrap();
    meanwhile(&forced).await;
    cut_power(cluster, &dropped);
    let forced_id = force_with_spare(cluster, &mut forced, "new").await;
    Fork { dropped, dropped_id: before.founding.id, forced, forced_id }
}

async fn force_with_spare(cluster: &Rc<Cluster>, side: &mut Machines, value: &str) -> FoundingId {
    restore_power(cluster, side);
    side.push(cluster.add_machine(&[NodeClass::Any]));
    cluster.sleep(3 * SECOND).await;
    let (operator, file) = (Operator::new(cluster), cluster.file());
    let plan = Refounding::force(operator.database.rpc(), &file, &addresses(side)).await.unwrap();
    assert!(plan.supersedes());
    let id = carry_out(cluster, plan).await;
    set(&application(cluster), value).await.unwrap();
    id
}

async fn carry_out(cluster: &Rc<Cluster>, plan: Refounding) -> FoundingId {
    plan.carry_out(Operator::new(cluster).database.rpc(), &cluster.file()).await.unwrap();
    plan.cluster_state().founding.id
}

async fn survey(cluster: &Rc<Cluster>) -> Histories {
    Histories::survey(Operator::new(cluster).database.rpc(), &cluster.file(), &[]).await.unwrap()
}

async fn choose(cluster: &Rc<Cluster>, id: FoundingId) -> FoundingId {
    let plan = Refounding::choose(&survey(cluster).await, &cluster.file(), id);
    carry_out(cluster, plan.unwrap()).await
}

/// Makes `machine`, which is off, one that the `plan`'s command has reached, and that lost power before the
/// recovery could use it. So it is of the new founding, whatever its log and its stores hold.
pub(super) async fn enrol(cluster: &Rc<Cluster>, plan: &Refounding, machine: &Rc<Machine>) {
    let others = cluster.network.machines().into_iter().filter(|it| *it != machine.id);
    let links = links_between(machine, others);
    cluster.network.cut(&links);
    cluster.restore_power(machine);
    let rpc = operator_rpc(cluster);
    let learn = Learn(Arc::new(plan.cluster_state().clone()));
    while rpc.call(&machine.nodes[0].address, &learn).await != Ok(true) {
        cluster.sleep(SECOND / 100).await;
    }
    cluster.cut_power(machine);
    cluster.network.heal(&links);
}

/// It reaches the nodes of every founding.
fn operator_rpc(cluster: &Cluster) -> Rpc {
    cluster.connect_as_operator(ProtocolRange::OWN).rpc().unaffiliated()
}

fn cut_power(cluster: &Cluster, machines: &[Rc<Machine>]) {
    machines.iter().for_each(|machine| cluster.cut_power(machine));
}

fn restore_power(cluster: &Rc<Cluster>, machines: &[Rc<Machine>]) {
    machines.iter().for_each(|machine| cluster.restore_power(machine));
}

fn addresses(machines: &[Rc<Machine>]) -> Vec<Address> {
    machines.iter().map(|machine| machine.nodes[0].address.clone()).collect()
}

fn links(these: &[Rc<Machine>], those: &[Rc<Machine>]) -> Vec<Link> {
    these.iter().flat_map(|machine| links_between(machine, those.iter().map(|it| it.id))).collect()
}

async fn assert_reads(database: &Database, value: &str) {
    assert_eq!(get(database).await, Ok(Some(value.into())));
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(outcome: Result<T, Error>, words: &str) {
    assert!(matches!(&outcome, Err(Error::Refused(why)) if why.contains(words)), "{outcome:?}");
}

async fn assert_status_says(cluster: &Rc<Cluster>, words: &str) {
    let status = admin::status(Operator::new(cluster).database.rpc(), &cluster.file()).await;
    let status = status.unwrap();
    assert!(!status.available && !status.is_quorum_lost);
    assert!(status.waiting_for.as_ref().is_some_and(|it| it.contains(words)), "{status:?}");
}

async fn present(database: &Database) -> Version {
    database.run(|tx| tx.read_version()).await.unwrap()
}

/// Runs `work` while a client of the dropped history, which cannot reach the new one, tries to commit.
async fn beside_old_client(
    cluster: &Cluster,
    story: &Story,
    fork: &Fork,
    work: impl Future<Output = ()>,
) {
    let old = &story.operator;
    fork.forced.iter().for_each(|it| cluster.network.cut(&links_between(it, [old.machine])));
    let write = async {
        loop {
            assert!(set(&old.database, "lost").await.is_err(), "the dropped history committed");
            cluster.sleep(SECOND / 100).await;
        }
    };
    race(work, write).await;
}

#[test]
fn machines_that_were_only_off_commit_nothing_when_they_boot() {
    play(async |cluster, story| {
        let fork = fork(cluster, story).await;
        let boot = async {
            restore_power(cluster, &fork.dropped);
            for _ in 0..20 {
                assert_reads(&application(cluster), "new").await;
                cluster.sleep(SECOND / 4).await;
            }
        };
        beside_old_client(cluster, story, &fork, boot).await;
        assert_refused(get(&story.operator.database).await, "superseded");
    });
}

/// The new history cannot dial the three, and their cluster file names none of its nodes.
async fn boot_out_of_reach(cluster: &Rc<Cluster>, story: &Story, fork: &Fork) {
    let links = links(&fork.forced, &fork.dropped);
    let outward = links.into_iter().filter(|it| fork.forced.iter().any(|at| at.id == it.from));
    cluster.network.bar_dials(&Vec::from_iter(outward), Barrier::Drop);
    cluster.set_seeds(&addresses(&fork.dropped));
    restore_power(cluster, &fork.dropped);
    beside_old_client(cluster, story, fork, cluster.sleep(10 * SECOND)).await;
    assert_refused(get(&application(cluster)).await, "superseded");
}

#[test]
fn a_history_that_boots_finds_its_successor_among_its_former_members() {
    play(async |cluster, story| {
        boot_out_of_reach(cluster, story, &fork(cluster, story).await).await;
    });
}

/// Their cluster state names none of the new history's nodes either. Only their contacts do.
#[test]
fn a_history_that_boots_finds_its_successor_among_members_that_it_has_replaced() {
    play(async |cluster, story| {
        let (old, file) = (&story.operator.database, cluster.file());
        let replace = async |off: &Machines| {
            for machine in off {
                untested::declare_lost(old.rpc(), &file, machine.name.clone()).await.unwrap();
            }
            cluster.sleep(60 * SECOND).await;
            let known = cluster_state(old);
            assert!(off.iter().all(|it| known.addresses_on(&it.name).is_empty()), "{known:?}");
        };
        boot_out_of_reach(cluster, story, &fork_after(cluster, story, replace).await).await;
    });
}

#[test]
fn a_history_stays_stopped_through_a_power_cut_although_its_successor_is_gone() {
    play(async |cluster, story| {
        let fork = fork(cluster, story).await;
        restore_power(cluster, &fork.dropped);
        cluster.sleep(3 * SECOND).await;
        cut_power(cluster, &cluster.machines());
        restore_power(cluster, &fork.dropped);
        let newcomer = cluster.add_machine(&[NodeClass::Any]);
        beside_old_client(cluster, story, &fork, cluster.sleep(10 * SECOND)).await;
        assert_refused(get(&application(cluster)).await, "superseded");
        assert_status_says(cluster, "ledgerline history").await;
        let (operator, file) = (Operator::new(cluster), cluster.file());
        assert!(Refounding::readdress(operator.database.rpc(), &file, &[]).await.is_err());

        // The empty node has not joined them, and so can join the successor.
        restore_power(cluster, &fork.forced);
        cluster.sleep(10 * SECOND).await;
        let histories = survey(cluster).await;
        let members = histories.history(fork.forced_id).nodes;
        assert!(members.iter().any(|it| it.info.process.machine == newcomer.name));
    });
}

#[test]
fn a_history_that_was_cut_off_gets_no_newcomer_and_stops_when_it_is_reached() {
    play(async |cluster, story| {
        let (fork, old) = (fork(cluster, story).await, &story.operator);
        let partition = links(&fork.forced, &fork.dropped);
        cluster.network.cut(&partition);
        fork.forced.iter().for_each(|it| cluster.network.cut(&links_between(it, [old.machine])));
        restore_power(cluster, &fork.dropped);
        // With all five coordinators of its last state, it could start by itself.
        for machine in &fork.forced[..2] {
            let (file, name) = (cluster.file(), machine.name.clone());
            cluster.sleep(2 * SECOND).await;
            _ = untested::declare_lost(old.database.rpc(), &file, name).await;
        }
        while get(&old.database).await != Ok(Some("dropped".into())) {
            cluster.sleep(SECOND).await;
        }
        for _ in 0..10 {
            assert_reads(&application(cluster), "new").await;
        }

        // This client hears from the successor only after it has joined the majority.
        let machine = cluster.network.add_machine();
        let far = Vec::from_iter(fork.forced.iter().flat_map(|it| links_between(it, [machine])));
        cluster.network.slow_down(&far, SECOND / 4);
        let late = cluster.connect(&cluster.director, machine, Trust::Client);
        cluster.sleep(3 * SECOND).await;
        assert_refused(get(&late).await, "superseded");

        cluster.network.heal(&partition);
        cluster.sleep(5 * SECOND).await;
        beside_old_client(cluster, story, &fork, cluster.sleep(5 * SECOND)).await;
    });
}

#[test]
fn a_superseded_history_can_be_taken_back_and_so_can_the_one_that_it_then_supersedes() {
    play(async |cluster, story| {
        let fork = fork(cluster, story).await;
        let new = application(cluster);
        restore_power(cluster, &fork.dropped);
        cluster.sleep(60 * SECOND).await;
        let refusal = Refounding::choose(&survey(cluster).await, &cluster.file(), fork.forced_id);
        assert!(refusal.is_err(), "it serves already");
        let mut highest = present(&new).await;
        for (id, value) in [(fork.dropped_id, "dropped"), (fork.forced_id, "new")] {
            choose(cluster, id).await;
            let database = application(cluster);
            assert_reads(&database, value).await;
            assert_refused(set(&new, "lost").await, "founded again");
            let before = std::mem::replace(&mut highest, present(&database).await);
            assert!(before < highest, "the versions went back");
        }
    });
}

#[test]
fn a_superseded_history_is_read_out_and_takes_neither_newcomers_nor_the_backup() {
    play(async |cluster, story| {
        BackupDrill::new(cluster, &story.operator.database).start().await;
        let fork = fork(cluster, story).await;
        restore_power(cluster, &fork.dropped);
        cluster.sleep(20 * SECOND).await;
        let plan = Refounding::read_out(&survey(cluster).await, fork.dropped_id).unwrap();
        cut_power(cluster, &fork.forced);
        cluster.sleep(SECOND).await;
        let backup = || cluster.bucket.tamper(|objects| objects.clone());
        let before = backup();
        let (id, reader) = (carry_out(cluster, plan).await, application(cluster));
        reader.rpc().cluster_identity().join(id);
        assert_reads(&reader, "dropped").await;
        assert_refused(get(&application(cluster)).await, "read out");
        cluster.sleep(30 * SECOND).await;
        assert!(backup() == before, "it wrote to the backup of the history that serves");

        restore_power(cluster, &fork.forced);
        cluster.sleep(10 * SECOND).await;
        assert_reads(&application(cluster), "new").await;
        assert_reads(&reader, "dropped").await;
        choose(cluster, id).await;
        assert_reads(&application(cluster), "dropped").await;
    });
}

#[test]
fn two_histories_with_one_parent_wait_for_an_operator() {
    play(async |cluster, story| {
        let fork = fork(cluster, story).await;
        cut_power(cluster, &fork.forced);
        let mut rival = fork.dropped[..2].to_vec();
        force_with_spare(cluster, &mut rival, "rival").await;
        restore_power(cluster, &fork.forced);
        restore_power(cluster, &fork.dropped[2..]);
        cluster.sleep(5 * SECOND).await;
        assert_refused(get(&application(cluster)).await, "founded again");
        assert_status_says(cluster, "choose one").await;

        choose(cluster, fork.forced_id).await;
        assert_reads(&application(cluster), "new").await;
        cut_power(cluster, &rival);
        rival.iter().for_each(|machine| erase(machine));
        restore_power(cluster, &rival);
        cluster.sleep(10 * SECOND).await;
        let histories = survey(cluster).await.all().into_iter().map(|it| it.nodes.len()).max();
        assert_eq!(histories, Some(6), "erased nodes join the chosen history");
    });
}

/// The last three machines have the stores, and no log.
fn separate_roles() -> Scenario {
    let mut scenario = Scenario::calm(13);
    scenario.machines[..10].fill(vec![NodeClass::Pipeline]);
    scenario.machines[10..].fill(vec![NodeClass::Storage]);
    scenario
}

/// The machines that are off while a recovery is planned from the others' snapshots.
struct Late {
    founding: FoundingId,
    logs: Machines,
    stores: Machines,
}

/// Commits "old", copies the disks, commits "dropped" in the same generation, and cuts the power `after` that.
/// Three logs and two stores stay off. All others start from their copies.
async fn start_from_snapshots(cluster: &Rc<Cluster>, story: &Story, after: Duration) -> Late {
    let (database, machines) = (&story.operator.database, cluster.machines());
    cluster.sleep(60 * SECOND).await;
    set(database, "old").await.unwrap();
    cluster.sleep(SECOND).await;
    let before = cluster_state(database);
    let disks = Vec::from_iter(machines.iter().map(|it| it.nodes[0].drive.borrow().image()));
    set(database, "dropped").await.unwrap();
    cluster.sleep(after).await;
    assert_eq!(cluster_state(database).revision, before.revision);
    cut_power(cluster, &machines);
    let team = &before.generation.as_ref().unwrap().logs.teams[0];
    let logs = Vec::from_iter(team[1..].iter().map(|it| cluster.machine_at(&it.address).unwrap()));
    let stores = machines[11..].to_vec();
    for (machine, disk) in machines.iter().zip(&disks) {
        if logs.iter().chain(&stores).all(|late| late.id != machine.id) {
            machine.nodes[0].drive.borrow_mut().restore(disk);
            cluster.restore_power(machine);
        }
    }
    let off = addresses(&[&logs[..], &stores].concat());
    let on = Vec::from_iter(addresses(&machines).into_iter().filter(|it| !off.contains(it)));
    seed_with_some_of(cluster, &on);
    cluster.sleep(5 * SECOND).await;
    // After a power cut, coordinators wait for those of them that are missing.
    for late in logs.iter().chain(&stores) {
        if before.coordinators.includes(&late.nodes[0].address) {
            _ = untested::declare_lost(database.rpc(), &cluster.file(), late.name.clone()).await;
        }
    }
    cluster.sleep(5 * SECOND).await;
    Late { founding: before.founding.id, logs, stores }
}

/// If the cluster file names none of `nodes`, puts some first in it, as the commands advise.
fn seed_with_some_of(cluster: &Cluster, nodes: &[Address]) {
    let seeds = cluster.file().seeds;
    if !nodes.iter().any(|node| seeds.contains(node)) {
        cluster.set_seeds(&[&nodes[..3], &seeds].concat());
    }
}

async fn plan_force(cluster: &Rc<Cluster>) -> Refounding {
    let (operator, file) = (Operator::new(cluster), cluster.file());
    match Refounding::force(operator.database.rpc(), &file, &[]).await {
        Err(error) if error.to_string().contains("fewer than three machines answer") => {
            Refounding::force(operator.database.rpc(), &file, &addresses(&cluster.machines())).await
        }
        plan => plan,
    }
    .unwrap()
}

/// Whether each of the `machines` is of founding `id`.
async fn are_of(cluster: &Rc<Cluster>, machines: &[Rc<Machine>], id: FoundingId) -> Vec<bool> {
    let (rpc, mut found) = (operator_rpc(cluster), Vec::new());
    for address in addresses(machines) {
        found.push(rpc.call(&address, &Identify).await.unwrap().founding == Some(id));
    }
    found
}

#[test]
fn late_nodes_that_are_past_the_branch_point_stay_out_and_their_history_is_taken_back() {
    on_seeds(40, separate_roles(), async |cluster, story| {
        let Late { founding, logs, stores } =
            start_from_snapshots(cluster, story, 20 * SECOND).await;
        carry_out(cluster, plan_force(cluster).await).await;
        let (late, new) = ([logs, stores].concat(), application(cluster));
        assert_reads(&new, "old").await;
        restore_power(cluster, &late);
        cluster.sleep(30 * SECOND).await;
        assert_reads(&new, "old").await;
        assert_reads(&application(cluster), "old").await;
        assert_eq!(are_of(cluster, &late, founding).await, [true; 5]);

        let (operator, file) = (Operator::new(cluster), cluster.file());
        let histories = Histories::survey(operator.database.rpc(), &file, &addresses(&late)).await;
        let plan = Refounding::choose(&histories.unwrap(), &file, founding).unwrap();
        let nodes = plan.nodes().to_vec();
        carry_out(cluster, plan).await;
        seed_with_some_of(cluster, &nodes);
        assert_reads(&application(cluster), "dropped").await;
    });
}

/// The power fails as the commit is acknowledged, so no watermark on disk covers it, and no store has it.
#[test]
fn a_late_log_keeps_its_tail_and_a_late_store_with_nothing_beyond_the_point_rejoins() {
    on_seeds(4, separate_roles(), async |cluster, story| {
        let Late { founding, logs, stores } =
            start_from_snapshots(cluster, story, Duration::ZERO).await;
        let forced = carry_out(cluster, plan_force(cluster).await).await;
        restore_power(cluster, &[&logs[..], &stores].concat());
        cluster.sleep(30 * SECOND).await;
        assert_eq!(are_of(cluster, &stores, forced).await, [true; 2]);
        // Of the three logs that had it, one may be the one that was put back.
        let stayed = are_of(cluster, &logs, founding).await;
        assert!(stayed.iter().filter(|it| **it).count() >= 2, "{stayed:?}");
    });
}

/// The command is interrupted before it has declared the late logs lost, so the recovery waits for them.
#[test]
fn late_logs_let_a_first_recovery_end_and_join_it_only_if_it_waits_for_them() {
    on_seeds(4, separate_roles(), async |cluster, story| {
        let Late { founding, logs, stores } =
            start_from_snapshots(cluster, story, 20 * SECOND).await;
        let plan = plan_force(cluster).await;
        restore_power(cluster, &stores);
        let (rpc, learn) = (operator_rpc(cluster), Learn(Arc::new(plan.cluster_state().clone())));
        join_all(plan.nodes().iter().map(|node| rpc.call(node, &learn))).await;
        cluster.sleep(20 * SECOND).await;
        restore_power(cluster, &logs);
        cluster.sleep(5 * SECOND).await;
        assert_eq!(are_of(cluster, &logs, founding).await, [true; 3]);
        assert_reads(&application(cluster), "dropped").await;
    });
}

/// How many of the `machines` can show the write of "dropped" among their logs' dropped commits.
async fn count_keepers(cluster: &Cluster, machines: &[Rc<Machine>]) -> usize {
    let (rpc, mut count) = (operator_rpc(cluster), 0);
    for node in addresses(machines) {
        let batches = SetAsideLog { node }.batches(&rpc).try_concat().await.unwrap();
        let has = |value: &[u8]| {
            batches.iter().any(|it| it.mutations.iter().any(|it| it.operand == value))
        };
        assert!(!has(b"old"), "the recovery has kept that commit");
        count += usize::from(has(b"dropped"));
    }
    count
}

#[test]
fn logs_that_join_a_recovery_which_ends_without_them_keep_their_commits_until_discarded() {
    on_seeds(4, separate_roles(), async |cluster, story| {
        let Late { logs, stores, .. } = start_from_snapshots(cluster, story, Duration::ZERO).await;
        let plan = plan_force(cluster).await;
        for log in &logs {
            enrol(cluster, &plan, log).await;
        }
        let forced = carry_out(cluster, plan).await;
        restore_power(cluster, &[&logs[..], &stores].concat());
        cluster.sleep(60 * SECOND).await;
        let restart = async || {
            cut_power(cluster, &logs);
            restore_power(cluster, &logs);
            cluster.sleep(20 * SECOND).await;
        };
        restart().await;
        assert_eq!(are_of(cluster, &logs, forced).await, [true; 3]);
        assert_reads(&application(cluster), "old").await;
        // Of the three logs that had it, one may be the one that was put back.
        assert!(count_keepers(cluster, &logs).await >= 2, "an acknowledged commit was erased");

        let (operator, file) = (Operator::new(cluster), cluster.file());
        let (rpc, names) = (operator.database.rpc(), logs.iter().map(|it| it.name.clone()));
        admin::configure(rpc, &file, Configure::Exclude(names.collect())).await.unwrap();
        cluster.sleep(60 * SECOND).await;
        let status = admin::status(rpc, &file).await.unwrap();
        let keepers = Vec::from_iter(status.nodes.iter().filter(|it| set_aside(it) == ["log"]));
        assert!(keepers.len() >= 2);
        assert!(keepers.iter().all(|it| !status.safe_to_remove.contains(&it.info.process.machine)));

        for node in addresses(&logs) {
            SetAsideLog { node }.discard(rpc).await.unwrap();
        }
        cluster.sleep(5 * SECOND).await;
        restart().await;
        assert_eq!(count_keepers(cluster, &logs).await, 0);
        assert_eq!(admin::status(rpc, &file).await.unwrap().safe_to_remove.len(), 3);
    });
}

#[test]
fn the_commits_of_a_superseded_history_whose_stores_have_left_are_read_from_its_logs() {
    on_seeds(4, separate_roles(), async |cluster, story| {
        let Late { logs, stores, .. } = start_from_snapshots(cluster, story, Duration::ZERO).await;
        let forced = carry_out(cluster, plan_force(cluster).await).await;
        restore_power(cluster, &[&logs[..], &stores].concat());
        cluster.sleep(90 * SECOND).await;
        assert_eq!(are_of(cluster, &stores, forced).await, [true; 2]);
        assert!(count_keepers(cluster, &logs).await >= 2);
    });
}

/// Whether some log on the `machines` shows a write of `value` among its dropped commits.
async fn is_shown(cluster: &Cluster, machines: &[Rc<Machine>], value: &[u8]) -> bool {
    let (rpc, mut batches) = (operator_rpc(cluster), Vec::new());
    for node in addresses(machines) {
        batches.extend(SetAsideLog { node }.batches(&rpc).try_concat().await.unwrap());
    }
    batches.iter().any(|it| it.mutations.iter().any(|it| it.operand == value))
}

#[test]
fn the_logs_of_a_history_that_is_read_out_still_show_its_dropped_commits() {
    on_seeds(3, Scenario::calm(5), async |cluster, story| {
        let Fork { dropped, dropped_id, forced, .. } = fork(cluster, story).await;
        restore_power(cluster, &dropped);
        cluster.sleep(5 * SECOND).await;
        assert!(is_shown(cluster, &dropped, b"dropped").await);
        cut_power(cluster, &forced);
        carry_out(cluster, Refounding::read_out(&survey(cluster).await, dropped_id).unwrap()).await;
        cluster.sleep(60 * SECOND).await;
        cut_power(cluster, &dropped);
        restore_power(cluster, &dropped);
        cluster.sleep(5 * SECOND).await;
        assert!(is_shown(cluster, &dropped, b"dropped").await, "the read-out hides the commit");
    });
}

#[test]
fn the_logs_of_an_overruled_history_show_its_commits() {
    on_seeds(3, Scenario::calm(5), async |cluster, story| {
        let Fork { dropped, dropped_id, forced, .. } = fork(cluster, story).await;
        restore_power(cluster, &dropped);
        cluster.sleep(5 * SECOND).await;
        choose(cluster, dropped_id).await;
        cluster.sleep(5 * SECOND).await;
        assert!(is_shown(cluster, &forced, b"new").await);
    });
}

/// Starts copies of the `originals`' disks elsewhere, as the seeds.
fn start_copies(cluster: &Rc<Cluster>, originals: &[Rc<Machine>]) -> Machines {
    let disks = Vec::from_iter(originals.iter().map(|it| it.nodes[0].drive.borrow().image()));
    ledgerline_stories::foundings::start_copies(cluster, &disks)
}

/// Neither side may stop the other, whoever hears of whom.
async fn assert_both_serve(cluster: &Rc<Cluster>, originals: &[Rc<Machine>], old: &Database) {
    let clone = application(cluster);
    set(&clone, "clone").await.unwrap();
    cluster.set_seeds(&addresses(originals));
    restore_power(cluster, originals);
    cluster.sleep(20 * SECOND).await;
    while get(old).await.is_err() {
        cluster.sleep(SECOND).await;
    }
    assert_reads(old, "original").await;
    assert_reads(&clone, "clone").await;
}

#[test]
fn a_forced_clone_at_other_addresses_does_not_stop_its_original() {
    play(async |cluster, story| {
        let (old, originals) = (&story.operator.database, cluster.machines());
        set(old, "original").await.unwrap();
        cut_power(cluster, &originals);
        start_copies(cluster, &originals);
        cluster.sleep(3 * SECOND).await;
        let operator = Operator::new(cluster);
        let plan = Refounding::force(operator.database.rpc(), &cluster.file(), &[]).await.unwrap();
        carry_out(cluster, plan).await;
        assert_both_serve(cluster, &originals, old).await;
    });
}

#[test]
fn an_original_loses_no_node_to_a_clone_that_has_one_of_its_addresses() {
    play(async |cluster, story| {
        let (old, mut originals) = (&story.operator.database, cluster.machines());
        set(old, "original").await.unwrap();
        cluster.sleep(SECOND).await;
        cut_power(cluster, &originals);
        let taken = originals.split_off(4);
        let copies = start_copies(cluster, &originals);
        restore_power(cluster, &taken);
        cluster.sleep(3 * SECOND).await;
        let (operator, file) = (Operator::new(cluster), cluster.file());
        let plan = Refounding::readdress(operator.database.rpc(), &file, &addresses(&taken)).await;
        carry_out(cluster, plan.unwrap()).await;
        assert_eq!(cluster.file().seeds, addresses(&copies));
        let give_up_the_fifth = async {
            cluster.sleep(15 * SECOND).await;
            let (operator, name) = (Operator::new(cluster), taken[0].name.clone());
            untested::declare_lost(operator.database.rpc(), &cluster.file(), name).await.unwrap();
            pending().await
        };
        race(assert_both_serve(cluster, &originals, old), give_up_the_fifth).await;
    });
}

/// The history keeps three logs, which are enough to found it again, and none of its stores.
#[test]
fn a_history_without_its_shard_map_is_neither_chosen_nor_read_out() {
    on_seeds(4, separate_roles(), async |cluster, story| {
        let Late { founding, logs, stores } =
            start_from_snapshots(cluster, story, 20 * SECOND).await;
        carry_out(cluster, plan_force(cluster).await).await;
        stores.iter().for_each(|store| erase(store));
        restore_power(cluster, &[logs, stores].concat());
        cluster.sleep(30 * SECOND).await;

        let (operator, file) = (Operator::new(cluster), cluster.file());
        let (rpc, all) = (operator.database.rpc(), addresses(&cluster.machines()));
        let histories = Histories::survey(rpc, &file, &all).await.unwrap();
        let chosen = Refounding::choose(&histories, &file, founding).unwrap();
        for plan in [chosen, Refounding::read_out(&histories, founding).unwrap()] {
            let refusal = Cleared::test(&plan, rpc, &file, &[]).await.err();
            let refusal = refusal.expect("would start a history that cannot serve").to_string();
            assert!(refusal.contains("lack its shard map"), "{refusal}");
        }
        assert_reads(&application(cluster), "old").await;
    });
}

/// The stores go off just after the logs have moved, so they need the earlier ones, which then stay off.
#[test]
fn a_history_is_not_chosen_while_its_stores_need_a_retired_log_that_is_off() {
    let mut scenario = Scenario::calm(20);
    scenario.machines[..17].fill(vec![NodeClass::Pipeline]);
    scenario.machines[17..].fill(vec![NodeClass::Storage]);
    on_seeds(2, scenario, async |cluster, story| {
        let (database, machines) = (&story.operator.database, cluster.machines());
        let logs = || {
            let team = cluster_state(database).generation.clone().unwrap().logs.teams.remove(0);
            Vec::from_iter(team.iter().flat_map(|log| cluster.machine_at(&log.address)))
        };
        cluster.sleep(20 * SECOND).await;
        let (founding, retired) = (cluster_state(database).founding.id, logs());
        let is_among = |these: &[Rc<Machine>], it: &Machine| these.iter().any(|at| at.id == it.id);
        let disks = Vec::from_iter(machines.iter().map(|it| it.nodes[0].drive.borrow().image()));
        cluster.sleep(12 * SECOND).await;
        set(database, "dropped").await.unwrap();
        let names = retired.iter().map(|it| it.name.clone()).collect();
        assert!(story.operator.configure(Configure::Exclude(names)).await);
        while logs().iter().any(|log| is_among(&retired, log)) {
            cluster.sleep(SECOND / 100).await;
        }
        set(database, "dropped").await.unwrap();
        let late = [&logs()[..3], &machines[18..]].concat();
        cut_power(cluster, &machines);
        let (spared, mut forced) = (&retired[1..], Vec::new());
        for (machine, disk) in machines.iter().zip(&disks) {
            if !is_among(&late, machine) && !is_among(spared, machine) {
                machine.nodes[0].drive.borrow_mut().restore(disk);
                forced.push(machine.clone());
            }
        }
        restore_power(cluster, &forced);
        seed_with_some_of(cluster, &addresses(&forced));
        cluster.sleep(5 * SECOND).await;
        for off in late.iter().chain(spared) {
            _ = untested::declare_lost(database.rpc(), &cluster.file(), off.name.clone()).await;
        }
        cluster.sleep(5 * SECOND).await;
        carry_out(cluster, plan_force(cluster).await).await;
        cluster.cut_power(&retired[0]);
        restore_power(cluster, &late);
        cluster.sleep(15 * SECOND).await;

        let choose = async || {
            let (operator, file) = (Operator::new(cluster), cluster.file());
            let all = addresses(&machines);
            let histories = Histories::survey(operator.database.rpc(), &file, &all).await;
            Refounding::choose(&histories.unwrap(), &file, founding)
        };
        let refusal = choose().await.err().expect("its stores could never catch up").to_string();
        assert!(refusal.contains(spared[0].nodes[0].address.as_str()), "{refusal}");
        restore_power(cluster, spared);
        cluster.sleep(15 * SECOND).await;
        let plan = choose().await.unwrap();
        let nodes = plan.nodes().to_vec();
        carry_out(cluster, plan).await;
        seed_with_some_of(cluster, &nodes);
        assert_reads(&application(cluster), "dropped").await;
    });
}

#[test]
fn a_history_is_not_chosen_unasked_without_a_node_that_only_stores() {
    on_seeds(2, separate_roles(), async |cluster, story| {
        let Late { founding, logs, stores } =
            start_from_snapshots(cluster, story, 20 * SECOND).await;
        carry_out(cluster, plan_force(cluster).await).await;
        restore_power(cluster, &[&logs, &stores[..1]].concat());
        cluster.set_seeds(&addresses(&cluster.machines()[..12]));
        cluster.sleep(30 * SECOND).await;

        let (rpc, file) = (operator_rpc(cluster), cluster.file());
        let plan = Refounding::choose(&survey(cluster).await, &file, founding).unwrap();
        let verdicts = plan.test_absent(&rpc, &file).await;
        assert!(verdicts.contains_key(&stores[1].name), "it was not tested: {verdicts:?}");
    });
}

#[test]
fn a_clone_whose_cluster_file_names_its_original_is_not_forced_unasked() {
    on_seeds(2, Scenario::calm(5), async |cluster, _| {
        let originals = cluster.machines();
        cut_power(cluster, &originals);
        start_copies(cluster, &originals);
        cluster.sleep(3 * SECOND).await;
        let (operator, mut file) = (Operator::new(cluster), cluster.file());
        file.seeds.extend(addresses(&originals));
        let rpc = operator.database.rpc();
        let mut plan = Refounding::force(rpc, &file, &[]).await.unwrap();
        let gone = Vec::from_iter(originals.iter().map(|it| it.name.to_string()));
        let refusal = Cleared::test(&plan, rpc, &file, &gone).await.err();
        let refusal = refusal.expect("would supersede the original").to_string();
        assert!(refusal.contains("--moved"), "{refusal}");
        plan.confirm_move();
        assert!(Cleared::test(&plan, rpc, &file, &gone).await.is_ok() && plan.supersedes());
    });
}

#[test]
fn a_revocation_that_a_forced_recovery_drops_gives_no_rights_back() {
    on_seeds(2, Scenario::calm(5), async |cluster, story| {
        let operator = &story.operator.database;
        let record = Tenant { read: vec!["t/".into()], ..Tenant::default() };
        for name in ["kept", "revoked"] {
            operator.set_tenant(name, &record).await.unwrap();
        }
        let revoke = async |_: &Machines| _ = operator.revoke_tenant("revoked").await.unwrap();
        fork_after(cluster, story, revoke).await;
        let read_as = async |name| {
            let machine = cluster.network.add_machine_of(name, "secret");
            let tenant = cluster.connect(&cluster.director, machine, Trust::Client);
            tenant.run(|tx| tx.get("t/x")).await
        };
        assert_refused(read_as("revoked").await, "suspended");

        let operator = Operator::new(cluster).database.clone();
        operator.revoke_tenant("revoked").await.unwrap();
        cluster.sleep(SECOND).await;
        assert_refused(read_as("kept").await, "suspended");
        operator.resume_tenants().await.unwrap();
        cluster.sleep(SECOND).await;
        assert_eq!(read_as("kept").await, Ok(None));
        assert_refused(read_as("revoked").await, "revoked");
    });
}

//! Stories in which a cluster is founded a second time, or loses more than it can survive.

use std::{cell::Cell, rc::Rc};

use ledgerline_client::{
    Database, Error, Options, Transaction,
    admin::{Refounding, WriteOff},
};
use ledgerline_protocol::{
    Address, KeyRange, MutationKind, Trust, messages::control::Configure, shard_map,
    status::NodeClass,
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    audit,
    cluster::{Cluster, Machine},
    model::History,
    operator::Operator,
    scenario::Scenario,
    story::Story,
    untested::CarryOut,
};
use ledgerline_stories::{
    SECOND,
    foundings::{cluster_state, erase, force_recovery, on_seeds},
};

use super::supersession::enrol;

/// Unless `STORY_SEED` names one.
const SEEDS: u64 = 40;

fn on_every_seed(
    scenario: Scenario,
    plot: impl AsyncFn(&Rc<Cluster>, &Story) + Copy + Sync + 'static,
) {
    on_seeds(SEEDS, scenario, plot);
}

pub(super) fn application(cluster: &Cluster) -> Database {
    cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Client)
}

pub(super) async fn set(database: &Database, value: &str) -> Result<(), Error> {
    let write = async |tx: Transaction| {
        tx.set("k", value);
        Ok(())
    };
    database.run(write).await
}

pub(super) async fn get(database: &Database) -> Result<Option<String>, Error> {
    let value = database.run(async |tx: Transaction| tx.get("k").await).await?;
    Ok(value.map(|value| String::from_utf8_lossy(&value).into_owned()))
}

async fn generation_at(machine: &Machine) -> u64 {
    machine.nodes[0].handle().unwrap().observe().await.unwrap().generation
}

fn assert_refused<T: std::fmt::Debug>(outcome: Result<T, Error>) {
    let is_explained =
        matches!(&outcome, Err(Error::Refused(why)) if why.contains("founded again"));
    assert!(is_explained, "{outcome:?}");
}

/// Of six machines, makes the one that is no seed a coordinator, and stops it. Then founds the
/// cluster again on the others, erased, with the same file.
async fn found_again(cluster: &Rc<Cluster>, story: &Story) -> (Story, Rc<Machine>) {
    let is_seed = |it: &Rc<Machine>| cluster.file().seeds.contains(&it.nodes[0].address);
    let (seeds, mut rest): (Vec<_>, Vec<_>) = cluster.machines().into_iter().partition(is_seed);
    let (straggler, old) = (rest.remove(0), &story.operator.database);
    set(old, "first").await.unwrap();
    assert!(story.operator.configure(Configure::Exclude(vec![seeds[0].name.clone()])).await);
    while !cluster_state(old).coordinators.includes(&straggler.nodes[0].address) {
        cluster.sleep(SECOND).await;
    }
    cluster.sleep(SECOND).await;
    cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
    for seed in &seeds {
        erase(seed);
        cluster.restore_power(seed);
    }
    let second = Story::found(cluster.clone(), History::default()).await.unwrap();
    set(&second.operator.database, "second").await.unwrap();
    (second, straggler)
}

#[test]
fn a_node_of_an_earlier_founding_is_refused_and_neither_side_changes() {
    on_every_seed(Scenario::calm(6), async |cluster, story| {
        let (second, straggler) = found_again(cluster, story).await;
        cluster.restore_power(&straggler);
        cluster.sleep(10 * SECOND).await;
        assert_eq!(get(&application(cluster)).await, Ok(Some("second".into())));
        assert_eq!(generation_at(&straggler).await, story.operator.generation());
        assert_eq!(second.operator.with_status(|status| status.nodes.len()), Some(5));

        cluster.cut_power(&straggler);
        erase(&straggler);
        cluster.restore_power(&straggler);
        second.heal().await.unwrap();
    });
}

fn damage_identity(machine: &Machine) {
    machine.nodes[0].drive.borrow().spoil_sector("identity.", 0);
}

#[test]
fn a_node_of_an_earlier_founding_is_refused_although_its_identity_is_damaged() {
    on_every_seed(Scenario::calm(6), async |cluster, story| {
        let (second, straggler) = found_again(cluster, story).await;
        damage_identity(&straggler);
        cluster.restore_power(&straggler);
        cluster.sleep(10 * SECOND).await;
        assert_eq!(second.operator.with_status(|status| status.nodes.len()), Some(5));
        assert_eq!(get(&application(cluster)).await, Ok(Some("second".into())));
    });
}

#[test]
fn a_node_whose_identity_is_damaged_goes_on_in_its_own_founding() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        set(&story.operator.database, "first").await.unwrap();
        let machine = cluster.machines().remove(cluster.rng.below(5));
        cluster.cut_power(&machine);
        damage_identity(&machine);
        cluster.restore_power(&machine);
        cluster.sleep(10 * SECOND).await;
        story.heal().await.unwrap();
        assert!(generation_at(&machine).await > 0);
        assert_eq!(get(&application(cluster)).await, Ok(Some("first".into())));
    });
}

#[test]
fn a_client_that_outlives_its_founding_is_refused() {
    on_every_seed(Scenario::calm(6), async |cluster, story| {
        let (second, _) = found_again(cluster, story).await;
        assert_refused(set(&story.operator.database, "stale").await);
        assert_refused(get(&story.operator.database).await);
        assert_eq!(get(&second.operator.database).await, Ok(Some("second".into())));
    });
}

#[test]
fn newcomers_join_the_founding_of_most_seeds_whoever_speaks_first() {
    on_every_seed(Scenario::calm(5), async |cluster, _| {
        let machines = cluster.machines();
        let old_disk = machines[0].nodes[0].drive.borrow().image();
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        machines.iter().for_each(|machine| erase(machine));
        machines.iter().for_each(|machine| cluster.restore_power(machine));
        let second = Story::found(cluster.clone(), History::default()).await.unwrap();
        set(&second.operator.database, "second").await.unwrap();

        machines[..2].iter().for_each(|machine| cluster.cut_power(machine));
        machines[0].nodes[0].drive.borrow_mut().restore(&old_disk);
        erase(&machines[1]);
        machines[..2].iter().for_each(|machine| cluster.restore_power(machine));
        for _ in 0..5 {
            assert_eq!(get(&application(cluster)).await, Ok(Some("second".into())));
        }
        cluster.sleep(5 * SECOND).await;
        assert_eq!(generation_at(&machines[1]).await, second.operator.generation());
    });
}

/// Stops two of the five coordinators, which have a copy of the data and a log between them.
/// The rest commit, and then the other three coordinators come back empty from a power cut.
/// Machines beyond the five are left without power.
async fn lose_the_newest_cluster_state(cluster: &Rc<Cluster>, story: &Story, latecomers: usize) {
    let database = &story.operator.database;
    set(database, "old").await.unwrap();
    let (before, mut five) = (cluster_state(database), cluster.machines());
    let logs = &before.generation.as_ref().unwrap().logs.teams[0];
    let has_log = |it: &Machine| logs.iter().any(|log| log.machine == it.name);
    five.sort_by_key(|it| before.founders.iter().all(|founder| founder.machine != it.name));
    five[1..].sort_by_key(|it| !has_log(it));
    let ids: Vec<_> = five.iter().map(|machine| machine.id).collect();
    five[..2].iter().for_each(|machine| cluster.cut_power(machine));
    cluster.sleep(3 * SECOND).await;
    set(database, "acknowledged").await.unwrap();
    for _ in 0..latecomers {
        cluster.add_machine(&[NodeClass::Any]);
    }
    cluster.sleep(SECOND).await;

    let is_down = |it: &Machine| ids[..2].contains(&it.id);
    cluster.machines().iter().filter(|it| !is_down(it)).for_each(|it| cluster.cut_power(it));
    five[2..].iter().for_each(|machine| erase(machine));
    five.iter().for_each(|machine| cluster.restore_power(machine));
    cluster.sleep(10 * SECOND).await;
    // An empty disk must not pass for a good one after a restart.
    five.iter().for_each(|machine| cluster.cut_power(machine));
    five.iter().for_each(|machine| cluster.restore_power(machine));
    cluster.sleep(10 * SECOND).await;
}

#[test]
fn three_empty_coordinators_stop_the_cluster_until_a_recovery_is_forced() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        let rpc = story.operator.database.rpc();
        assert!(Refounding::force(rpc, &cluster.file(), &[]).await.is_err());
        lose_the_newest_cluster_state(cluster, story, 0).await;
        let reader = application(cluster);
        let read = story.within(10 * SECOND, "answer", get(&reader)).await;
        assert!(read.is_err(), "rolled back in silence, to {read:?}");
        let said = story.operator.with_status(|status| status.waiting_for.clone());
        let said = said.flatten().unwrap();
        assert!(said.contains("empty disk") && said.contains("force-recover"), "{said}");

        force_recovery(cluster).await;
        let newcomer = application(cluster);
        assert_eq!(get(&newcomer).await, Ok(Some("old".into())));
        set(&newcomer, "new").await.unwrap();
        assert_refused(get(&story.operator.database).await);
    });
}

/// Only the three know of the generation that has the last commit. They lose their logs too, and no
/// store has that commit on disk, so nothing else would show that it is gone.
#[test]
fn three_coordinators_that_lose_identity_and_register_roll_nothing_back() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        let (database, mut machines) = (&story.operator.database, cluster.machines());
        set(database, "old").await.unwrap();
        let logs = cluster_state(database).generation.clone().unwrap().logs.teams.remove(0);
        machines.sort_by_key(|it| logs.iter().all(|log| log.machine != it.name));
        machines[..2].iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(3 * SECOND).await;
        set(database, "acknowledged").await.unwrap();
        for machine in &machines[2..] {
            cluster.cut_power(machine);
            damage_identity(machine);
            machine.nodes[0].drive.borrow().spoil_sector("register.", 0);
            machine.nodes[0].drive.borrow().remove_files("log-");
        }
        for _ in 0..2 {
            machines.iter().for_each(|machine| cluster.restore_power(machine));
            let read = story.within(10 * SECOND, "answer", get(&application(cluster))).await;
            assert!(read.is_err(), "went on with no proof, and read {read:?}");
            machines.iter().for_each(|machine| cluster.cut_power(machine));
        }
    });
}

#[test]
fn a_node_that_knows_the_dropped_history_stays_out() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        lose_the_newest_cluster_state(cluster, story, 1).await;
        force_recovery(cluster).await;
        let (newcomer, witness) = (application(cluster), cluster.machines().pop().unwrap());
        set(&newcomer, "new").await.unwrap();
        cluster.restore_power(&witness);
        cluster.sleep(10 * SECOND).await;
        assert_eq!(get(&newcomer).await, Ok(Some("new".into())));
        let seen = witness.nodes[0].handle().unwrap().observe().await.unwrap();
        assert_eq!(seen.unready, Some("it is not in touch with a controller"));
    });
}

/// Without its identity it cannot tell what it knew, so it obeys the command, and joins as a new node.
#[test]
fn a_folder_of_the_dropped_history_whose_identity_is_damaged_does_no_harm() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        let images = std::cell::RefCell::new(Vec::new());
        let watch = async {
            while get(&story.operator.database).await != Ok(Some("acknowledged".into())) {
                cluster.sleep(SECOND / 20).await;
            }
            let image = |it: &Rc<Machine>| (it.clone(), it.nodes[0].drive.borrow().image());
            images.replace(cluster.machines().iter().map(image).collect());
            std::future::pending().await
        };
        race(lose_the_newest_cluster_state(cluster, story, 0), watch).await;
        let plan = force_recovery(cluster).await;
        let newcomer = application(cluster);
        assert_eq!(get(&newcomer).await, Ok(Some("old".into())));
        let second = Story::watch(cluster.clone(), Operator::new(cluster), History::default());
        assert_eq!(images.borrow().len(), 5);
        for (machine, image) in images.take() {
            second.heal().await.unwrap();
            cluster.cut_power(&machine);
            machine.nodes[0].drive.borrow_mut().restore(&image);
            damage_identity(&machine);
            enrol(cluster, &plan, &machine).await;
            cluster.restore_power(&machine);
            cluster.sleep(5 * SECOND).await;
            assert!(
                second
                    .operator
                    .configure(Configure::Proxies(Some(cluster.rng.pick(&[1, 2]))))
                    .await
            );
            cluster.sleep(3 * SECOND).await;
            for _ in 0..5 {
                assert_eq!(get(&application(cluster)).await, Ok(Some("old".into())));
            }
        }
        second.heal().await.unwrap();
    });
}

#[test]
fn the_label_follows_a_forced_recovery() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        lose_the_newest_cluster_state(cluster, story, 0).await;
        let machine = cluster.machines().remove(cluster.rng.below(5));
        let cut = async {
            cluster.sleep(cluster.rng.millis(1.0, 40.0)).await;
            cluster.cut_power(&machine);
            cluster.restore_power(&machine);
        };
        let (operator, file) = (Operator::new(cluster), cluster.file());
        let rpc = operator.database.rpc();
        let plan = Refounding::force(rpc, &file, &[]).await.unwrap();
        if futures::join!(plan.carry_out(rpc, &file), cut).0.is_err() {
            return;
        }
        let second = Story::watch(cluster.clone(), Operator::new(cluster), History::default());
        second.heal().await.unwrap();
        cluster.cut_power(&machine);
        assert_eq!(machine.nodes[0].drive.borrow().count_files("founding-"), 1);
        damage_identity(&machine);
        cluster.restore_power(&machine);
        cluster.sleep(10 * SECOND).await;
        second.heal().await.unwrap();
        assert_eq!(get(&application(cluster)).await, Ok(Some("old".into())));
    });
}

/// The power fails in the middle of commits and changes of the cluster state.
#[test]
fn a_cluster_whose_addresses_have_all_changed_goes_on_and_loses_nothing() {
    on_every_seed(Scenario::calm(7), async |cluster, story| {
        let (old, acknowledged) = (cluster.machines(), Cell::new(0));
        set(&story.operator.database, "0").await.unwrap();
        let commit = async {
            loop {
                set(&story.operator.database, &(acknowledged.get() + 1).to_string()).await.unwrap();
                acknowledged.set(acknowledged.get() + 1);
            }
        };
        let recover = async {
            for proxies in [2, 1].into_iter().cycle() {
                story.operator.configure(Configure::Proxies(Some(proxies))).await;
            }
        };
        race(race(commit, recover), cluster.sleep(cluster.rng.millis(100.0, 300.0))).await;
        old.iter().for_each(|machine| cluster.cut_power(machine));
        let new: Vec<_> = old.iter().map(|_| cluster.add_machine(&[NodeClass::Any])).collect();
        let addresses: Vec<_> =
            new.iter().map(|machine| machine.nodes[0].address.clone()).collect();
        cluster.set_seeds(&addresses[..3]);
        for (old, new) in old.iter().zip(&new) {
            cluster.cut_power(new);
            new.nodes[0].drive.borrow_mut().restore(&old.nodes[0].drive.borrow().image());
            cluster.restore_power(new);
        }
        cluster.sleep(3 * SECOND).await;

        let (operator, file) = (Operator::new(cluster), cluster.file());
        let rpc = operator.database.rpc();
        assert!(Refounding::readdress(rpc, &file, &[]).await.is_err(), "without two coordinators");
        let plan = Refounding::readdress(rpc, &file, &addresses).await.unwrap();
        plan.carry_out(rpc, &file).await.unwrap();
        let newcomer = application(cluster);
        let found: u32 = get(&newcomer).await.unwrap().unwrap().parse().unwrap();
        assert!(found >= acknowledged.get(), "{found} of {acknowledged:?}");
        set(&newcomer, "new").await.unwrap();
    });
}

#[test]
fn shards_without_a_copy_are_written_off_and_the_rest_is_kept() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.shard_bytes_max = 16 << 10;
    on_every_seed(scenario, async |cluster, story| {
        let database = &story.operator.database;
        let added = [(); 3].map(|()| cluster.add_machine(&[NodeClass::Storage]));
        let keys = || (0..60u8).map(|key| [b'f', key]);
        let write_all = async |value: u8| {
            for key in keys() {
                let write = async |tx: Transaction| {
                    tx.set(key, [value; 2000]);
                    Ok(())
                };
                database.run(write).await.unwrap();
            }
        };
        write_all(1).await;
        cluster.sleep(5 * SECOND).await;
        story.heal().await.unwrap();
        assert!(WriteOff::plan(database, &cluster.file()).await.unwrap().is_none());

        // With one owner that is neither a coordinator nor a log, the rest of the cluster survives.
        let shards = database.run(|tx| tx.locations(KeyRange::USER)).await.unwrap();
        let is_added = |at: &Address| added.iter().any(|it| it.nodes[0].address == *at);
        let victim = shards.iter().find(|shard| shard.addresses.iter().any(is_added)).unwrap();
        let owners = victim.addresses.iter().map(|at| cluster.machine_at(at).unwrap());
        let owners: Vec<_> = owners.collect();
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        cluster.sleep(3 * SECOND).await;

        let plan = WriteOff::plan(database, &cluster.file()).await.unwrap().unwrap();
        plan.carry_out(database, &cluster.file()).await.unwrap();
        // Their old copies must not show.
        owners.iter().for_each(|owner| cluster.restore_power(owner));
        for key in keys() {
            let value = database.run(async |tx: Transaction| tx.get(key).await).await.unwrap();
            assert_eq!(value.is_none(), plan.ranges().any(|range| range.contains(&key)));
        }
        write_all(2).await;
        story.heal().await.unwrap();
        let contents = audit::read_all(database, KeyRange::USER).await.unwrap();
        while audit::check_replicas(cluster, database, &contents).await.unwrap().is_some() {
            cluster.sleep(SECOND).await;
        }
    });
}

/// Has the user keys on three machines alone, which have no other role, and returns those.
async fn three_storage_machines(cluster: &Rc<Cluster>, story: &Story) -> Vec<Rc<Machine>> {
    let database = &story.operator.database;
    let added = [(); 3].map(|()| cluster.add_machine(&[NodeClass::Storage]));
    let is_added = |at: &Address| added.iter().any(|it| it.nodes[0].address == *at);
    loop {
        cluster.sleep(SECOND).await;
        let shards = database.run(|tx| tx.locations(KeyRange::USER)).await.unwrap();
        let owners = &shards[0].addresses;
        if owners.iter().any(is_added) {
            story.heal().await.unwrap();
            return owners.iter().map(|at| cluster.machine_at(at).unwrap()).collect();
        }
    }
}

#[test]
fn a_change_feed_agrees_with_a_shard_that_is_written_to_while_it_is_written_off() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        let (database, range) = (&story.operator.database, KeyRange::single(b"count"));
        let owners = three_storage_machines(cluster, story).await;
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        cluster.sleep(3 * SECOND).await;
        let plan = WriteOff::plan(database, &cluster.file()).await.unwrap().unwrap();
        let before = database.run(|tx| tx.read_version()).await.unwrap();

        let is_over = Cell::new(false);
        let add = async |_| {
            while !is_over.get() {
                let add = async |tx: Transaction| {
                    tx.add("count", 1);
                    Ok(())
                };
                database.run(add).await.unwrap();
            }
        };
        let write_off = async {
            plan.carry_out(database, &cluster.file()).await.unwrap();
            is_over.set(true);
        };
        futures::join!(futures::future::join_all((0..3).map(add)), write_off);

        let read = async |tx: Transaction| Ok((tx.get("count").await?, tx.read_version().await?));
        let (stored, after) = database.run(read).await.unwrap();
        let (mut feed, mut through, mut count) = (database.changes(range, before), before, 0);
        while through < after {
            let changes = feed.next().await.unwrap();
            for mutation in changes.commits.iter().flat_map(|commit| commit.mutations.iter()) {
                count = if mutation.kind == MutationKind::Add { count + 1 } else { 0 };
            }
            through = changes.through;
        }
        assert_eq!(stored.map_or(0, |it| u64::from_le_bytes(it[..].try_into().unwrap())), count);
    });
}

#[test]
fn a_shard_is_written_off_although_an_owner_is_up_with_a_useless_old_disk() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        let database = &story.operator.database;
        let owners = three_storage_machines(cluster, story).await;
        let drive = &owners[0].nodes[0].drive;
        let old_disk = drive.borrow().image();
        for _ in 0..90 {
            set(database, "new").await.unwrap();
            cluster.sleep(SECOND).await;
        }
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        drive.borrow_mut().restore(&old_disk);
        cluster.restore_power(&owners[0]);
        cluster.sleep(60 * SECOND).await;

        let said = story.operator.with_status(|status| status.waiting_for.clone()).flatten();
        let plan = WriteOff::plan(database, &cluster.file()).await.unwrap();
        let plan =
            plan.unwrap_or_else(|| panic!("nothing to write off, yet it waits for {said:?}"));
        plan.carry_out(database, &cluster.file()).await.unwrap();
        assert_eq!(get(database).await, Ok(None));
    });
}

#[test]
fn a_shard_is_not_written_off_if_a_copy_is_back_before_the_operator_agrees() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        let database = &story.operator.database;
        set(database, "kept").await.unwrap();
        let owners = three_storage_machines(cluster, story).await;
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        cluster.sleep(3 * SECOND).await;
        let plan = WriteOff::plan(database, &cluster.file()).await.unwrap().unwrap();
        owners[..cluster.rng.within(1..=3)].iter().for_each(|owner| cluster.restore_power(owner));
        cluster.sleep(cluster.rng.millis(10.0, 3000.0)).await;
        assert!(plan.carry_out(database, &cluster.file()).await.is_err());
        assert_eq!(get(database).await, Ok(Some("kept".into())));
    });
}

/// The command is killed as soon as it has changed the map.
#[test]
fn a_write_off_is_completed_whatever_becomes_of_its_command() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        let database = &story.operator.database.with_options(Options::system());
        let owners = three_storage_machines(cluster, story).await;
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        cluster.sleep(3 * SECOND).await;
        let plan = WriteOff::plan(database, &cluster.file()).await.unwrap().unwrap();
        let key = shard_map::written_off_key(&plan.ranges().next().unwrap().begin);
        let is_marked = async || database.run(|tx| tx.get(&key)).await.unwrap().is_some();
        let handed_over = async { while !is_marked().await {} };
        race(handed_over, async { plan.carry_out(database, &cluster.file()).await.unwrap() }).await;
        assert_eq!(get(database).await, Ok(None));
        cluster.sleep(20 * SECOND).await;
        assert!(!is_marked().await);
    });
}

/// Status goes on counting the old owners, until the distributor learns that it has been deposed.
#[test]
fn a_write_off_ends_only_when_its_shards_have_been_copied() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        let database = &story.operator.database;
        let owners = three_storage_machines(cluster, story).await;
        owners.iter().for_each(|owner| cluster.cut_power(owner));
        cluster.sleep(3 * SECOND).await;
        let plan = WriteOff::plan(database, &cluster.file()).await.unwrap().unwrap();
        let (before, system) =
            (plan.ranges().next().unwrap(), database.with_options(Options::system()));
        let key = shard_map::shard_key(&before.begin);
        let shard = async || {
            let row = system.run(|tx| tx.get(&key)).await.unwrap();
            shard_map::Shard::decode(&row.unwrap()).unwrap()
        };
        let come_back = async {
            while shard().await.owners.len() > 1 {}
            let heir = cluster.machine_at(&shard().await.owners[0].address).unwrap();
            cluster.cut_power(&heir);
            owners.iter().for_each(|owner| cluster.restore_power(owner));
            cluster.sleep(2 * SECOND).await;
            cluster.restore_power(&heir);
        };
        let file = cluster.file();
        futures::join!(plan.carry_out(database, &file), come_back).0.unwrap();
        assert!(shard().await.owners.len() > 1);
        assert_eq!(get(database).await, Ok(None));
    });
}

#[test]
fn a_shard_is_written_off_again_if_its_new_owner_dies() {
    on_every_seed(Scenario::calm(5), async |cluster, story| {
        let (database, file) = (&story.operator.database, cluster.file());
        let owners = three_storage_machines(cluster, story).await;
        for owner in &owners {
            cluster.cut_power(owner);
            erase(owner);
            cluster.restore_power(owner);
        }
        cluster.sleep(20 * SECOND).await;
        let plan = WriteOff::plan(database, &file).await.unwrap().unwrap();
        let key = shard_map::shard_key(&plan.ranges().next().unwrap().begin);
        let system = database.with_options(Options::system());
        let heir = async {
            loop {
                let row = system.run(|tx| tx.get(&key)).await.unwrap();
                if let [heir] = &shard_map::Shard::decode(&row.unwrap()).unwrap().owners[..] {
                    return cluster.machine_at(&heir.address).unwrap();
                }
            }
        };
        let command = async { panic!("it ended: {:?}", plan.carry_out(database, &file).await) };
        cluster.cut_power(&*race(heir, command).await);
        cluster.sleep(10 * SECOND).await;
        if let Some(plan) = WriteOff::plan(database, &file).await.unwrap() {
            plan.carry_out(database, &file).await.unwrap();
        }
        set(database, "new").await.unwrap();
        assert_eq!(get(database).await, Ok(Some("new".into())));
    });
}

//! Three owners of a shard run without their volumes, which then return.

use super::*;

/// The servers of a team other than the map's, and its first shard.
fn a_team(model: &Model) -> (Vec<usize>, Shard) {
    let shards = model.shards();
    let is_apart = |shard: &&Shard| shard.owners != shards.last().unwrap().owners;
    let shard = shards.iter().find(is_apart).unwrap().clone();
    (shard.owners.iter().map(|owner| owner.node.0 as usize).collect(), shard)
}

/// How many of the shards that `before` did not give to the servers at these addresses are theirs now.
fn newly_placed(model: &Model, before: &[Shard], servers: &[usize]) -> usize {
    let is_new = |shard: &Shard, index: usize| {
        let replica = &model.servers[index].replica;
        let old = before.iter().find(|old| old.range.contains(&shard.range.begin)).unwrap();
        shard.owners.contains(replica) && !old.owners.contains(replica)
    };
    model.shards().iter().filter(|shard| servers.iter().any(|&it| is_new(shard, it))).count()
}

#[test]
fn owners_without_their_volumes_get_no_shards_and_the_logs_wait_for_them() {
    for (is_whole_folder, restarts) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut model = settled(9);
        model.run(45);
        let ((team, shard), before) = (a_team(&model), model.shards());
        let volumes = Vec::from_iter(team.iter().map(|&it| model.unmount(it, is_whole_folder)));
        let trim = model.trim();
        for _ in 0..9 {
            if restarts {
                model.restart_planner();
            }
            model.run(10);
        }
        assert_eq!(model.trim(), trim);
        assert_eq!(newly_placed(&model, &before, &team), 0);
        let summary = model.summary();
        let of_team = before.iter().filter(|it| it.owners == shard.owners).count() as u64;
        assert_eq!((summary.stranded_shards, &summary.stranded_on), (of_team, &shard.owners));

        team.iter().zip(volumes).for_each(|(&index, volume)| model.mount(index, volume));
        model.run(60);
        assert_healthy(&mut model);
        assert_eq!(model.summary().stranded_shards, 0);
        assert!(model.trim() > trim);
    }
}

#[test]
fn new_nodes_on_the_machines_of_a_stranded_shard_get_no_shards_while_repairs_go_on() {
    let mut model = settled(9);
    let ((team, shard), before) = (a_team(&model), model.shards());
    for (newcomer, &index) in (9..).zip(&team) {
        model.kill(index);
        model.add_server();
        model.servers[newcomer].replica.machine = model.servers[index].replica.machine.clone();
    }
    model.run(60);
    assert_eq!(newly_placed(&model, &before, &[9, 10, 11]), 0);
    for other in model.shards().iter().filter(|other| other.owners != shard.owners) {
        assert!(other.owners.iter().all(|it| !shard.owners.contains(it)), "not repaired");
    }
}

#[test]
fn moves_that_are_under_way_to_the_owners_of_a_stranded_shard_are_called_off() {
    let mut model = settled(5);
    let (team, _) = a_team(&model);
    let leaving = (0..5).find(|index| !team.contains(index)).unwrap();
    model.excluded.push(model.servers[leaving].replica.machine.clone());
    model.step();
    let before = model.shards();
    let is_in_team = |it: &Replica| team.contains(&(it.node.0 as usize));
    assert!(before.iter().any(|shard| shard.destinations().any(is_in_team)));
    team.iter().for_each(|&index| _ = model.unmount(index, false));
    model.run(30);
    assert_eq!(newly_placed(&model, &before, &team), 0);
}

#[test]
fn a_full_disk_is_relieved_while_a_shard_is_stranded() {
    let mut model = settled(9);
    let (team, _) = a_team(&model);
    team.iter().for_each(|&index| _ = model.unmount(index, false));
    model.run(5);
    let full = (0..9).find(|index| !team.contains(index)).unwrap();
    model.servers[full].disk_free_bytes = 0;
    model.run(30);
    assert_eq!(model.totals(|cell| cell.bytes)[full], 0);
    assert!(model.summary().stranded_shards > 0);
}

#[test]
fn owners_that_cannot_write_their_disks_strand_nothing() {
    let mut model = settled(3);
    model.servers.iter_mut().for_each(|server| server.disk_error = Some("full".into()));
    let trim = model.trim();
    model.run(60);
    assert_eq!(model.summary().stranded_shards, 0);
    assert!(model.trim() > trim);
}

#[test]
fn a_destination_that_only_waits_for_a_stranded_shard_is_not_reported() {
    let mut model = settled(9);
    let newcomer = start_moves_to_a_newcomer(&mut model);
    let shard = model.shards().into_iter().find(|shard| shard.moving.is_some()).unwrap();
    shard.owners.iter().for_each(|owner| _ = model.unmount(owner.node.0 as usize, false));
    model.run(5);
    assert!(model.shards().contains(&shard));
    assert_eq!(model.summary().stranded_on, shard.owners);
    model.kill(newcomer);
    model.run(1);
    assert!(model.summary().stranded_on.contains(&model.servers[newcomer].replica));
}

/// The shard is not stranded, since that destination reports it whole. The other one never arrives.
#[test]
fn a_move_is_not_called_off_while_a_destination_has_the_only_copy() {
    let mut model = settled(3);
    let machine = |model: &Model, index: usize| model.servers[index].replica.machine.clone();
    (0..2).for_each(|_| model.add_server());
    model.excluded = vec![machine(&model, 1), machine(&model, 2)];
    let moving = (0..300).find_map(|_| {
        model.step();
        model.shards().into_iter().find(|shard| shard.destinations().count() == 2)
    });
    let begin = moving.unwrap().range.begin;
    model.servers[4].deaf = true;
    model.run(5);

    (0..3).for_each(|index| model.kill(index));
    model.run(5);
    let shard = model.shards().into_iter().find(|it| it.range.begin == begin).unwrap();
    assert!(shard.destinations().count() == 2 && !model.planner.is_stranded(&shard));
    assert!(!model.planner.send(&begin, shard.owners), "the only copy was let go");
}

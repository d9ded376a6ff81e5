//! Shards leave disks that are full.

use super::*;

fn reserve() -> u64 {
    Settings::default().disk_reserve_bytes
}

fn held(model: &Model, server: usize) -> u64 {
    model.totals(|cell| cell.bytes)[server]
}

#[test]
fn owners_that_cannot_write_give_their_shards_to_new_servers() {
    let mut model = settled(3);
    for server in &mut model.servers {
        (server.disk_free_bytes, server.stuck_at) = (0, Some(model.tick));
        server.disk_error = Some("the disk is full".into());
    }
    model.run(30);
    (0..3).for_each(|_| model.add_server());
    model.run(60);
    assert!((0..3).all(|server| !is_in_use(&mut model, server)));
    assert_healthy(&mut model);
}

#[test]
fn small_disks_give_shards_away_until_they_have_room_and_do_not_take_them_back() {
    let mut model = settled(6);
    for server in 0..3 {
        model.servers[server].disk_free_bytes = held(&model, server) + reserve() - MB;
        model.servers[server].is_disk_small = true;
    }
    model.run(60);
    assert!((0..3).all(|it| model.servers[it].disk_free_bytes - held(&model, it) > reserve()));
    assert_healthy(&mut model);
    assert_at_rest(&mut model);
}

/// The fallback server has all the shards of a dead owner, and then its disk fills.
fn with_a_full_fallback_server() -> (Model, usize) {
    let mut model = settled(3);
    let fallback = add_pipeline_node(&mut model);
    model.kill(2);
    model.run(60);
    model.servers[fallback].disk_free_bytes = reserve() - MB;
    model.run(30);
    assert_eq!(model.summary().copies_min, 3, "nobody has accepted two copies");
    (model, fallback)
}

#[test]
fn a_full_fallback_server_gives_its_shards_to_another() {
    let (mut model, fallback) = with_a_full_fallback_server();
    add_pipeline_node(&mut model);
    model.run(60);
    assert!(!is_in_use(&mut model, fallback));
    assert_eq!(model.summary().copies_min, 3);
}

#[test]
fn a_full_fallback_server_drops_its_shards_once_their_owner_is_declared_lost() {
    let (mut model, fallback) = with_a_full_fallback_server();
    model.lost.push(model::replica(2).machine);
    model.run(30);
    assert!(!is_in_use(&mut model, fallback));
    assert_eq!(model.summary().copies_min, 2);
    assert_at_rest(&mut model);
    model.add_server();
    model.run(60);
    assert_healthy(&mut model);
}

#[test]
fn a_lost_machine_of_the_pipeline_lets_no_fallback_server_drop_a_copy() {
    let mut model = settled(3);
    let (fallback, lost) = (add_pipeline_node(&mut model), add_pipeline_node(&mut model));
    model.kill(lost);
    model.lost.push(model::replica(lost).machine);
    model.kill(2);
    model.run(60);
    // The owner is back, but has no room for its shards.
    (model.servers[2].down_since, model.servers[2].disk_free_bytes) = (None, 0);
    model.servers[fallback].disk_free_bytes = reserve() - MB;
    model.run(30);
    assert_eq!(model.summary().copies_min, 3);
}

#[test]
fn an_earlier_declaration_lets_no_fallback_server_drop_the_copies_of_a_failed_disk() {
    let mut model = settled(4);
    let fallback = add_pipeline_node(&mut model);
    model.kill(3);
    model.lost.push(model::replica(3).machine);
    model.run(60);
    model.servers[2].disk_error = Some("Input/output error".into());
    model.run(60);
    assert!(is_in_use(&mut model, fallback));
    model.servers[fallback].disk_free_bytes = reserve() - MB;
    model.run(30);
    assert_eq!(model.summary().copies_min, 3);
}

#[test]
fn a_declaration_lets_no_fallback_server_drop_the_copies_of_another_owner_that_is_full() {
    let mut model = settled(4);
    let (fallback, lost) = (add_pipeline_node(&mut model), model::replica(3));
    let mut untouched = model.shards();
    untouched.retain(|shard| !shard.owners.contains(&lost));
    model.kill(2);
    model.kill(3);
    model.lost.push(lost.machine);
    model.run(120);
    // The other is back, but has no room for its shards.
    (model.servers[2].down_since, model.servers[2].disk_free_bytes) = (None, 0);
    model.servers[fallback].disk_free_bytes = reserve() - MB;
    model.run(30);
    for shard in model.shards() {
        let is_untouched = untouched.iter().any(|it| it.range.covers(&shard.range));
        assert!(!is_untouched || shard.owners.len() >= 3, "the lost machine never had this shard");
    }
}

#[test]
fn a_new_distributor_knows_whose_shards_a_fallback_server_has() {
    let mut model = settled(4);
    let (fallback, lost) = (add_pipeline_node(&mut model), model::replica(3));
    let before = model.shards();
    model.kill(2);
    model.kill(3);
    model.run(120);
    model.restart_planner();
    model.lost.push(lost.machine.clone());
    (model.servers[2].down_since, model.servers[2].disk_free_bytes) = (None, 0);
    model.servers[fallback].disk_free_bytes = reserve() - MB;
    model.run(30);
    for shard in model.shards() {
        let old = before.iter().find(|it| it.range.contains(&shard.range.begin)).unwrap();
        assert_eq!(shard.owners.len(), if old.owners.contains(&lost) { 2 } else { 3 });
    }
    assert_at_rest(&mut model);
    model.add_server();
    model.run(60);
    assert_healthy(&mut model);
}

/// Nobody knows how far it had got, and the owners may be failing their reads too.
#[test]
fn a_dead_destination_does_not_hold_up_the_moves_from_owners_that_cannot_write() {
    let mut model = settled(3);
    for server in &mut model.servers {
        (server.disk_free_bytes, server.stuck_at) = (0, Some(model.tick));
        server.disk_error = Some("the disk is full".into());
    }
    model.run(30);
    let newcomer = start_moves_to_a_newcomer(&mut model);
    model.kill(newcomer);
    model.restart_planner();
    (0..3).for_each(|_| model.add_server());
    model.run(90);
    assert!((0..=newcomer).all(|server| !is_in_use(&mut model, server)));
    assert_healthy(&mut model);
}

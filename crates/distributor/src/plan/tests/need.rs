//! Shards move only where that meets a need.

use ledgerline_protocol::{Machine, Zone};

use super::*;

fn short_of_time(servers: usize) -> Model {
    let mut model = settled(servers);
    model.servers.iter_mut().for_each(|server| server.busy = 0.9);
    model
}

fn assert_none_overworked(model: &Model) {
    let reads = model.totals(|cell| cell.reads);
    let mean = reads.iter().sum::<u64>() / reads.len() as u64;
    assert!(reads.iter().all(|&it| it <= mean * 6 / 5), "{reads:?}");
}

fn next(random: &mut u64) -> u64 {
    *random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
    *random >> 33
}

/// The bytes that are copied while a tenth of the keys is read, and another after every `seconds`.
fn copied_under_a_jumping_load(mut model: Model, seconds: u64) -> u64 {
    let before = model.copied_bytes;
    for tenth in (0..60 / seconds as usize).map(|jump| jump * 3 % 10) {
        for (index, cell) in model.cells[..CELLS].iter_mut().enumerate() {
            cell.reads = if index * 10 / CELLS == tenth { 200 } else { 0 };
        }
        model.run(seconds);
    }
    model.copied_bytes - before
}

fn after_a_hot_range() -> Model {
    let mut model = short_of_time(16);
    model.cells[..CELLS].iter_mut().for_each(|cell| cell.reads = 5);
    model.cells[700..760].iter_mut().for_each(|cell| cell.reads = 500);
    model.run(60);
    model
}

/// Known issue: hot-range-leaves-servers-idle.
#[test]
#[should_panic(expected = "uneven")]
fn every_server_gets_its_share_of_a_hot_range() {
    assert_even(&after_a_hot_range().totals(|cell| cell.reads), 0.2);
}

#[test]
fn a_hot_range_is_spread_without_upsetting_the_bytes() {
    let mut model = after_a_hot_range();
    assert_none_overworked(&model);
    assert_even(&model.totals(|cell| cell.bytes), 0.2);
    assert_at_rest(&mut model);
}

#[test]
fn one_hot_key_is_not_chased_for_ever() {
    let mut model = short_of_time(8);
    model.cells[1000].reads = 100_000;
    model.run(60);
    assert!(model.totals(|cell| cell.bytes).iter().all(|&bytes| bytes < 325 * MB * 3 / 8 * 5 / 4));
    assert_at_rest(&mut model);
}

#[test]
fn noise_in_the_traffic_moves_nothing() {
    let mut model = short_of_time(16);
    let mut random = 1u64;
    let mut edits = 0;
    for second in 0..90 {
        for cell in &mut model.cells[..CELLS] {
            cell.reads = next(&mut random) % 50;
        }
        model.run(1);
        edits = if second == 30 { model.edits } else { edits };
    }
    assert_eq!(model.edits, edits);
}

#[test]
fn work_moves_only_if_a_server_is_short_of_time_and_it_has_lasted() {
    assert_eq!(copied_under_a_jumping_load(settled(16), 20), 0);
    assert_eq!(copied_under_a_jumping_load(short_of_time(16), 3), 0);
    assert!(copied_under_a_jumping_load(short_of_time(16), 20) > 50 * MB);
}

/// Users and shared folders are as uneven as in the main job, and all servers are near their limit.
#[test]
fn a_steady_uneven_load_on_noisy_machines_moves_next_to_nothing() {
    let mut model = Model::new(30);
    model.fill(30_000 * MB);
    model.run(60);
    let (before, mut random) = (model.copied_bytes, 1);
    let mut rates = vec![300.0; CELLS];
    for rank in 1..10_000 {
        rates[next(&mut random) as usize % CELLS] += 4000.0 / f64::from(rank).powf(0.9);
    }
    for _ in 0..300 {
        for (cell, rate) in model.cells.iter_mut().zip(&rates) {
            cell.reads = *rate as u64 * (50 + next(&mut random) % 100) / 100;
        }
        for server in &mut model.servers {
            server.busy = if next(&mut random).is_multiple_of(4) { 1.0 } else { 0.6 };
        }
        model.run(1);
    }
    let copied = model.copied_bytes - before;
    assert!(copied < 30_000 * MB / 100, "{} MB", copied / MB);
    assert_none_overworked(&model);
}

#[test]
fn one_server_that_drifts_too_far_does_not_have_all_evened_out() {
    let mut model = Model::new(40);
    model.fill(40_000 * MB);
    model.run(90);
    let (before, mut random) = (model.copied_bytes, 1);
    let owner = model.servers[20].replica.clone();
    for shard in model.shards().iter().filter(|shard| shard.range != KeyRange::SYSTEM) {
        let percent = if shard.owners.contains(&owner) { 112 } else { 85 + next(&mut random) % 30 };
        let cells = &mut model.cells[model::cells_of(&shard.range)];
        cells.iter_mut().for_each(|cell| cell.bytes = cell.bytes * percent / 100);
    }
    model.run(60);
    let copied = model.copied_bytes - before;
    assert!((1..40_000 * MB / 50).contains(&copied), "{} MB", copied / MB);
    assert_even(&model.totals(|cell| cell.bytes), 0.1);
}

/// The bytes of each server, once three more have joined those that `place` has changed.
fn bytes_at_rest(servers: usize, place: impl Fn(usize, &mut model::Server)) -> Vec<u64> {
    let mut model = Model::new(servers - 3);
    model.servers.iter_mut().enumerate().for_each(|(index, server)| place(index, server));
    model.fill(3250 * MB);
    model.run(30);
    for index in servers - 3..servers {
        model.add_server();
        place(index, &mut model.servers[index]);
    }
    model.run(60);
    assert_healthy(&mut model);
    assert_at_rest(&mut model);
    model.totals(|cell| cell.bytes)
}

#[test]
fn small_machines_even_out_beside_a_large_one() {
    let large = 3..15;
    let bytes = bytes_at_rest(18, |index, server| {
        if large.contains(&index) {
            server.replica.machine = Machine::new("large");
        }
    });
    assert_even(&bytes[large], 0.2);
    assert_even(&[&bytes[..3], &bytes[15..]].concat(), 0.11);
}

#[test]
fn servers_even_out_within_zones_of_different_sizes() {
    let zone = |index: usize| if index % 6 < 3 { index % 6 } else { 2 };
    let bytes = bytes_at_rest(21, |index, server| {
        server.replica.zone = Some(Zone::new(format!("z{}", zone(index))));
    });
    for within in 0..3 {
        let members = (0..21).filter(|&index| zone(index) == within);
        assert_even(&Vec::from_iter(members.map(|index| bytes[index])), 0.15);
    }
}

#[test]
fn a_small_disk_keeps_room_and_the_others_even_out() {
    let reserve = Settings::default().disk_reserve_bytes;
    let bytes = bytes_at_rest(6, |index, server| {
        if index == 5 {
            (server.is_disk_small, server.disk_free_bytes) = (true, reserve + 1500 * MB);
        }
    });
    assert!((700 * MB..1250 * MB).contains(&bytes[5]), "{bytes:?}");
    assert_even(&bytes[..5], 0.11);
}

#[test]
fn copies_wait_unless_one_is_missing_or_the_cluster_is_filling() {
    let mut model = settled(5);
    model.run(30);
    start_moves_to_a_newcomer(&mut model);
    assert!(model.summary().can_copies_wait);
    model.kill(1);
    model.step();
    assert!(!model.summary().can_copies_wait);
    model.run(30);
    assert!(model.summary().can_copies_wait);
    for bytes in [500 * MB, 0] {
        model.fill(bytes);
        model.run(1);
        assert!(!model.summary().can_copies_wait);
    }
}

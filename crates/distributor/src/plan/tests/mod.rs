mod full_disks;
mod model;
mod need;
mod stranded;

use std::collections::BTreeSet;

use ledgerline_protocol::{
    Address, KeyRange, SYSTEM_BEGIN, messages::storage::Measurement, shard_map::Shard,
    status::NodeClass,
};

use self::model::{CELLS, Model};
use super::*;

const MB: u64 = 1 << 20;

fn settled(servers: usize) -> Model {
    let mut model = Model::new(servers);
    model.fill(325 * MB);
    model.run(15);
    assert_healthy(&mut model);
    model
}

fn assert_healthy(model: &mut Model) {
    let summary = model.summary();
    assert_eq!((summary.copies_min, summary.shards_moving), (3, 0));
    for shard in model.shards() {
        let machines: BTreeSet<_> = shard.owners.iter().map(|owner| &owner.machine).collect();
        assert_eq!((shard.owners.len(), machines.len()), (3, 3));
    }
}

fn assert_even(totals: &[u64], tolerance: f64) {
    let mean = totals.iter().sum::<u64>() as f64 / totals.len() as f64;
    let is_near = |total: &u64| (*total as f64 / mean - 1.0).abs() <= tolerance;
    assert!(totals.iter().all(is_near), "uneven: {totals:?}");
}

fn assert_at_rest(model: &mut Model) {
    let edits = model.edits;
    model.run(30);
    assert_eq!(model.edits, edits, "the map never settles");
}

fn is_in_use(model: &mut Model, index: usize) -> bool {
    let node = model.servers[index].replica.node;
    model.summary().servers_in_use.iter().any(|server| server.node == node)
}

/// Runs until the last server is the destination of a move.
fn start_moves_to_a_newcomer(model: &mut Model) -> usize {
    model.add_server();
    let newcomer = model.servers.len() - 1;
    while !is_in_use(model, newcomer) {
        model.step();
    }
    newcomer
}

fn is_owner(model: &Model, index: usize) -> bool {
    model.shards().iter().any(|shard| shard.owners.contains(&model.servers[index].replica))
}

#[test]
fn a_bulk_load_is_spread_as_it_comes_and_then_left_alone() {
    let mut model = Model::new(16);
    for second in 1..=10 {
        model.fill(second * 32 * MB);
        model.run(1);
    }
    assert_even(&model.totals(|cell| cell.bytes), 0.6);
    model.run(40);
    assert_even(&model.totals(|cell| cell.bytes), 0.11);
    assert_healthy(&mut model);
    assert_at_rest(&mut model);
}

/// A server reads its bounds in one transaction, and all may do so at once.
#[test]
fn the_bounds_of_a_servers_shards_are_few_megabytes_although_its_keys_are_long() {
    let mut model = Model::new(3);
    model.cut_bytes = 10_000;
    model.fill(256_000 * MB);
    model.run(120);
    let assigned = model.assignments(model.servers[0].replica.node);
    let bytes: usize = assigned.iter().map(|range| range.begin.len() + range.end.len()).sum();
    assert!(bytes < 8 << 20, "{} shards have {bytes} bytes of bounds", assigned.len());
    assert_healthy(&mut model);
    assert_at_rest(&mut model);
}

/// What the fullest server holds, as a multiple of the mean.
fn unevenness(model: &Model) -> f64 {
    let totals = model.totals(|cell| cell.bytes);
    (totals.iter().max().unwrap() * totals.len() as u64) as f64 / totals.iter().sum::<u64>() as f64
}

#[test]
fn a_first_load_reaches_all_of_a_large_cluster_while_it_is_small() {
    let mut model = Model::new(120);
    model.run(3);
    for tick in 1..=200 {
        model.fill(tick * 10 * MB);
        model.step();
        assert!(tick < 100 || unevenness(&model) < 1.5, "{} at {tick}", unevenness(&model));
    }
    assert!(model.copied_bytes < 3 * 400 * MB, "{} MB", model.copied_bytes / MB);
}

#[test]
fn only_a_load_that_fills_the_cluster_is_slowed_for_moves() {
    let is_ever_slowed = |model: &mut Model| {
        let backlogs = (0..400).map(|_| (model.step(), model.summary().spreading_backlog).1);
        !backlogs.max().unwrap().is_zero()
    };
    let mut model = Model::new(12);
    model.run(3);
    model.fill(1000 * MB);
    assert!(is_ever_slowed(&mut model));
    (0..48).for_each(|_| model.add_server());
    assert!(!is_ever_slowed(&mut model));
    assert_even(&model.totals(|cell| cell.bytes), 0.3);
}

#[test]
fn a_load_in_key_order_is_handed_on_and_hardly_copied() {
    let mut model = Model::new(10);
    model.run(3);
    for cell in 0..CELLS {
        (model.cells[cell].bytes, model.growing_end) = (5 * MB, Some(cell));
        model.step();
        assert!(cell < 200 || unevenness(&model) < 1.5, "{} at {cell}", unevenness(&model));
    }
    model.growing_end = None;
    model.run(30);
    assert_even(&model.totals(|cell| cell.bytes), 0.11);
    assert!(model.copied_bytes < CELLS as u64 * 5 * MB * 3 / 10, "{} MB", model.copied_bytes / MB);
    assert_at_rest(&mut model);
}

#[test]
fn a_move_is_given_up_for_copying_nothing_and_not_for_being_slow() {
    for (ticks_per_cell, is_kept) in [(500, true), (7000, false)] {
        let mut model = settled(4);
        let newcomer = model.servers.len();
        model.add_server();
        model.servers[newcomer].ticks_per_cell = ticks_per_cell;
        model.run(5);
        let moves = |model: &Model| {
            let shards = model.shards().into_iter().filter(|shard| shard.moving.is_some());
            shards.map(|shard| (shard.range, shard.moving)).collect::<Vec<_>>()
        };
        let first = moves(&model);
        model.run(620);
        assert_eq!(moves(&model).iter().any(|it| first.contains(it)), is_kept);
    }
}

#[test]
fn new_servers_take_their_share_in_few_teams() {
    let mut model = settled(5);
    (5..40).for_each(|_| model.add_server());
    model.run(30);
    assert_even(&model.totals(|cell| cell.bytes), 0.11);
    let teams: BTreeSet<_> = model.shards().into_iter().map(|shard| shard.owners).collect();
    assert!(teams.len() <= 40 * 6, "{} teams", teams.len());
}

#[test]
fn loads_that_change_faster_than_shards_move_are_not_chased_without_rest() {
    let mut model = settled(12);
    let mut random = 1u64;
    let first_rest = (0..650).find(|&step| {
        for cell in &mut model.cells[..CELLS] {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
            cell.bytes = if (random >> 33).is_multiple_of(50) { 8 * MB } else { 1000 };
        }
        model.step();
        step >= 50 && model.shards().iter().all(|shard| shard.moving.is_none())
    });
    assert!(first_rest.is_some(), "shards kept moving for a minute");
}

#[test]
fn emptied_shards_are_merged() {
    let mut model = settled(16);
    model.fill(0);
    model.run(60);
    assert_eq!(model.shards().len(), 2);
    assert_healthy(&mut model);
}

#[test]
fn wiped_servers_are_replaced_at_once_from_many_sources() {
    let mut model = settled(16);
    for pair in [[0, 1], [2, 3]] {
        pair.into_iter().for_each(|index| model.wipe(index));
        model.run(1);
        assert!(model.summary().copies_min < 3);
        let moving = model.shards().into_iter().filter(|shard| shard.moving.is_some());
        let sources: BTreeSet<_> = moving.flat_map(|shard| shard.owners).collect();
        assert!(sources.len() > 10, "{} sources", sources.len());
        model.run(9);
        assert_healthy(&mut model);
    }
    assert_even(&model.totals(|cell| cell.bytes), 0.11);
}

#[test]
fn a_short_outage_is_reported_and_waited_out() {
    let mut model = settled(8);
    let edits = model.edits;
    model.kill(4);
    model.step();
    assert_eq!(model.summary().copies_min, 2);
    model.run(15);
    model.servers[4].down_since = None;
    model.step();
    assert_healthy(&mut model);
    assert_eq!(model.edits, edits);
}

/// The server is down for so many seconds, and then replays the logs for eight before anything is durable.
fn reboot(model: &mut Model, index: usize, seconds: u64) {
    model.servers[index].stuck_at.get_or_insert(model.tick);
    model.kill(index);
    model.run(seconds);
    model.servers[index].down_since = None;
    model.restart(index);
    model.run(8);
}

#[test]
fn a_server_that_is_back_just_in_time_keeps_its_shards_while_it_catches_up() {
    let mut model = settled(8);
    let copied_bytes = model.copied_bytes;
    reboot(&mut model, 4, 17);
    model.servers[4].stuck_at = None;
    model.run(5);
    assert_healthy(&mut model);
    assert_eq!(model.copied_bytes, copied_bytes);
}

#[test]
fn a_server_that_returns_during_its_repair_gets_its_share_again() {
    let mut model = settled(8);
    reboot(&mut model, 4, 21);
    model.servers[4].stuck_at = None;
    model.run(60);
    assert_even(&model.totals(|cell| cell.bytes), 0.11);
}

#[test]
fn a_server_that_keeps_restarting_and_makes_nothing_durable_is_replaced() {
    let mut model = settled(8);
    (0..5).for_each(|_| reboot(&mut model, 4, 11));
    assert!(!is_owner(&model, 4));
}

#[test]
fn a_dead_server_pins_the_logs_only_until_it_is_replaced() {
    let mut model = settled(8);
    let died_at = model.tick;
    model.kill(0);
    model.run(12);
    model.restart_planner();
    model.run(12);
    assert!(!is_in_use(&mut model, 0));
    model.run(30);
    assert_healthy(&mut model);
    assert!(model.trim().0 > died_at);
}

#[test]
fn a_server_that_makes_nothing_durable_is_replaced() {
    let mut model = settled(8);
    model.servers[5].stuck_at = Some(model.tick);
    model.run(37);
    assert!(!is_owner(&model, 5));
}

#[test]
fn a_server_that_is_behind_is_replaced_only_if_it_keeps_losing_ground() {
    let mut model = settled(8);
    model.run(60);
    let began = model.tick;
    model.servers[6].stuck_at = Some(began);
    model.run(25);
    for tick in 0..300 {
        model.servers[6].stuck_at = Some(began + tick * 3 / 2);
        model.step();
    }
    assert!(is_owner(&model, 6));
    let began = model.servers[6].stuck_at.unwrap();
    for tick in 0..480 {
        model.servers[6].stuck_at = Some(began + tick / 2);
        model.step();
    }
    assert!(!is_owner(&model, 6));
}

#[test]
fn with_nobody_to_replace_a_dead_owner_the_logs_stay_its_copy() {
    let mut model = settled(3);
    let died_at = model.tick;
    model.kill(2);
    model.run(60);
    assert_eq!(model.summary().copies_min, 2);
    assert_eq!(model.summary().irreplaceable, [model::replica(2)]);
    assert!(model.trim().0 <= died_at);
    model.add_server();
    model.run(40);
    assert_healthy(&mut model);
    assert!(model.trim().0 > died_at);
}

fn add_pipeline_node(model: &mut Model) -> usize {
    model.add_server();
    model.servers.last_mut().unwrap().class = NodeClass::Pipeline;
    model.servers.len() - 1
}

#[test]
fn a_pipeline_node_stands_in_for_want_of_a_machine_or_of_room() {
    for servers in [3, 4] {
        let mut model = settled(servers);
        let fallback = add_pipeline_node(&mut model);
        model.servers.iter_mut().take(servers).for_each(|server| server.disk_free_bytes = 0);
        let died_at = model.tick;
        model.kill(2);
        model.run(60);
        let summary = model.summary();
        assert_eq!(
            (summary.copies_min, summary.fallback_servers),
            (3, vec![model::replica(fallback)])
        );
        assert!(model.trim().0 > died_at);
        assert_at_rest(&mut model);
        model.add_server();
        model.run(30);
        assert_healthy(&mut model);
        assert!(!is_in_use(&mut model, fallback));
    }
}

#[test]
fn a_second_owner_on_one_machine_does_not_replace_a_dead_one() {
    for has_fallback in [true, false] {
        let mut model = settled(3);
        if has_fallback {
            add_pipeline_node(&mut model);
        }
        model.add_server();
        let sibling = model.servers.len() - 1;
        model.servers[sibling].replica.machine = model::replica(1).machine;
        while !is_in_use(&mut model, sibling) {
            model.step();
        }
        let died_at = model.tick;
        model.kill(0);
        model.run(60);
        assert_eq!(model.summary().copies_min, if has_fallback { 3 } else { 2 });
        assert_eq!(model.trim().0 > died_at, has_fallback);
    }
}

#[test]
fn no_pipeline_node_stands_in_for_storage_that_is_only_busy() {
    let mut model = settled(4);
    let pipeline = add_pipeline_node(&mut model);
    model.kill(2);
    for _ in 0..400 {
        model.step();
        assert!(!is_in_use(&mut model, pipeline));
        assert_eq!(model.summary().irreplaceable, []);
    }
    assert_healthy(&mut model);
}

#[test]
fn a_fallback_server_keeps_room_for_its_log() {
    let mut model = settled(3);
    let fallback = add_pipeline_node(&mut model);
    model.servers[fallback].disk_free_bytes = Settings::default().disk_reserve_bytes + 100 * MB;
    model.kill(2);
    model.run(60);
    assert!(model.totals(|cell| cell.bytes)[fallback] <= 100 * MB);
    assert_eq!(model.summary().irreplaceable, [model::replica(2)]);
}

#[test]
fn an_owner_that_is_declared_lost_pins_nothing() {
    let mut model = settled(3);
    let died_at = model.tick;
    model.kill(2);
    model.lost.push(model::replica(2).machine);
    model.run(40);
    assert!(model.summary().copies_min == 2 && model.trim().0 > died_at);
    model.add_server();
    model.run(30);
    assert_healthy(&mut model);
}

#[test]
fn the_last_owners_are_never_written_off() {
    let mut model = settled(4);
    (0..3).for_each(|index| model.kill(index));
    model.lost.extend((0..3).map(|index| model::replica(index).machine));
    model.run(40);
    assert!(model.shards().iter().all(|shard| !shard.owners.is_empty()));
}

#[test]
fn with_one_spare_for_two_dead_owners_it_makes_what_copies_it_can() {
    let mut model = settled(4);
    model.kill(0);
    model.kill(1);
    model.run(30);
    assert_eq!(model.summary().copies_min, 2);
    assert_at_rest(&mut model);
    model.servers[0].down_since = None;
    model.run(10);
    assert_healthy(&mut model);
}

#[test]
fn a_destination_holds_back_the_trim_point() {
    let mut model = settled(5);
    model.run(30);
    let newcomer = start_moves_to_a_newcomer(&mut model);
    model.servers[newcomer].stuck_at = Some(model.trim().0);
    let trim = model.trim();
    model.run(5);
    assert_eq!(model.trim(), trim);
}

#[test]
fn a_copy_from_before_the_trim_point_makes_no_owner() {
    let mut model = settled(5);
    model.run(30);
    let newcomer = start_moves_to_a_newcomer(&mut model);
    model.servers[newcomer].stuck_at = Some(model.trim().0 - 1);
    model.run(5);
    assert!(!is_owner(&model, newcomer));
}

#[test]
fn an_inventory_from_before_the_move_makes_no_owner() {
    let mut model = settled(5);
    let newcomer = start_moves_to_a_newcomer(&mut model);
    model.servers[newcomer].deaf = true;
    model.run(5);
    assert!(!is_owner(&model, newcomer));
}

#[test]
fn moves_to_a_dead_destination_are_called_off() {
    let mut model = settled(5);
    let newcomer = start_moves_to_a_newcomer(&mut model);
    model.kill(newcomer);
    model.run(10);
    assert!(!is_in_use(&mut model, newcomer));
    assert_healthy(&mut model);
}

#[test]
fn an_owner_stays_while_another_is_missing() {
    let mut model = settled(5);
    start_moves_to_a_newcomer(&mut model);
    model.kill(3);
    model.kill(4);
    model.run(5);
    model.servers[3].down_since = None;
    model.run(30);
    assert_healthy(&mut model);
}

#[test]
fn an_owner_that_has_lost_its_data_is_not_counted() {
    let mut model = settled(5);
    model.servers[4].lose_data();
    model.step();
    let summary = model.summary();
    assert!(summary.copies_min == 2 && summary.shards_moving > 0);
    model.run(2);
    assert_healthy(&mut model);
}

#[test]
fn a_restarted_owner_is_not_counted_until_it_has_been_asked_again() {
    let mut model = settled(3);
    (0..3).for_each(|index| model.restart(index));
    let summary = model.summary();
    assert!(summary.copies_min == 0 && summary.stranded_shards > 0);
    assert_eq!(model.planner.inventories().filter(|(_, is_urgent)| *is_urgent).count(), 3);
    model.step();
    assert_healthy(&mut model);
    assert!(model.planner.inventories().all(|(_, is_urgent)| !is_urgent));
}

#[test]
fn excluded_and_pipeline_machines_are_emptied() {
    let mut model = settled(8);
    model.excluded.push(model.servers[0].replica.machine.clone());
    for _ in 0..100 {
        model.step();
        assert_eq!(model.summary().copies_min, 3);
    }
    model.servers[1].class = NodeClass::Pipeline;
    model.run(10);
    assert!(!is_in_use(&mut model, 0) && !is_in_use(&mut model, 1));
    model.excluded.clear();
    model.run(10);
    assert!(is_owner(&model, 0));
}

#[test]
fn servers_that_change_address_or_machine_are_followed() {
    let mut model = settled(6);
    model.servers[0].replica.address = Address::new("elsewhere:1");
    model.servers[1].replica.machine = model.servers[2].replica.machine.clone();
    model.step();
    assert_eq!(model.summary().copies_min, 2);
    model.run(15);
    assert_healthy(&mut model);
    assert!(is_owner(&model, 0));
}

#[test]
fn an_owner_is_followed_even_while_a_shard_is_leaving_it() {
    let mut model = settled(3);
    let newcomer = start_moves_to_a_newcomer(&mut model);
    model.servers[newcomer].deaf = true;
    let Shard { owners, moving, .. } =
        model.shards().into_iter().find(|shard| shard.moving.is_some()).unwrap();
    let leaving = owners.iter().find(|owner| !moving.as_ref().unwrap().team.contains(owner));
    model.servers[leaving.unwrap().node.0 as usize].replica.address = Address::new("elsewhere:1");
    model.run(1);
    let owners = model.shards().into_iter().flat_map(|shard| shard.owners);
    let is_right = |owner| model.servers.iter().any(|server| server.replica == owner);
    assert!(owners.into_iter().all(is_right));
}

/// 40 TB on 1,000 servers: one is lost, and every partner of its sets to work at once.
#[test]
fn a_large_map_is_managed_in_small_edits() {
    const SERVERS: usize = 1000;
    const SHARDS: usize = 160_000;
    let now = Instant::default();
    let mut planner = Planner::new(&Settings::default(), 1, BatchNumber(0), now);
    let user = (1..SHARDS).map(model::key);
    let bounds: Vec<_> = ["".into()]
        .into_iter()
        .chain(user)
        .chain([SYSTEM_BEGIN.into(), KeyRange::ALL.end])
        .collect();
    for (index, pair) in bounds.windows(2).enumerate() {
        let stride = 1 + 7 * (index / SERVERS % 4);
        let members = [0, stride, 3 * stride].map(|step| model::replica((index + step) % SERVERS));
        let owners = BTreeSet::from(members).into_iter().collect();
        let range = KeyRange::new(pair[0].clone(), pair[1].clone());
        planner.restore(Shard { range, owners, moving: None });
    }
    let mut nodes: Vec<_> = (0..SERVERS)
        .map(|index| model::status(&model::replica(index), model::batch_id(1)))
        .collect();
    nodes[500].info.id = NodeId(5000);
    let membership = Membership { nodes, listening_for: Default::default(), lost: Vec::new() };
    planner.on_membership(&membership, &[], now);
    for node in membership.nodes.iter().map(|status| status.info.id) {
        let (stamp, durable) = (Some(1), model::batch_id(1));
        planner.on_inventory(
            node,
            Some(InventoryReport {
                node,
                stamp,
                durable,
                lacking: Vec::new(),
                lacking_in_quarantine: Vec::new(),
            }),
        );
    }
    assert_eq!(planner.summary(now).unwrap().copies_min, 2);
    while !planner.surveyor.has_seen_all() {
        let ranges = planner.next_survey().into_values().flatten();
        let measured = vec![Measurement { bytes: 240 * MB, ..Measurement::default() }];
        planner.on_survey(ranges.map(|range| (range, measured.clone())).collect());
    }
    assert!(planner.plan(now).unwrap().writes.len() < 10_000);
    let sources = planner.map.shares().values().filter(|share| share.outbound.moves > 0);
    assert!(sources.count() > 20);
}

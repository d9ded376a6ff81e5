//! The controller's pure parts.

use std::time::Duration;

use ledgerline_host::health::{probation::Charge, verdicts::Limits};
use ledgerline_protocol::{
    Address, BatchId, BatchNumber, BootId, ClusterState, Configuration, Coordinators, Generation,
    GenerationId, Key, LogSet, Machine, NodeId, Process, ResolverPartition, Version, Zone,
    messages::{
        control::{Configure, Heartbeat},
        log::{Memory, Memory::*, SealReply},
    },
    shard_map::Replica,
    status::{Cores, NodeClass, NodeInfo, NodeReport, Problem},
};
use ledgerline_runtime::Instant;

use super::{
    assessment::problems,
    ending,
    placement::Placement,
    roster::{KnownNodes, Roster},
    shape::Shape,
    upkeep::configured,
};

fn process(node: u64, machine: u64) -> Process {
    let (address, machine) = (format!("n{node:02}:1"), format!("m{machine}"));
    Process { address: Address::new(address), machine: Machine::new(machine), boot: BootId(node) }
}

fn batch_id(number: u64) -> BatchId {
    BatchId { number: BatchNumber(number), version: Version(number * 10) }
}

fn said(memory: Memory, watermark: u64, tail: &[u64]) -> Option<SealReply> {
    Some(SealReply {
        memory,
        watermark: batch_id(watermark),
        tail: tail.iter().copied().map(batch_id).collect(),
        ..SealReply::BLANK
    })
}

/// Of a generation that opened at batch 2.
fn logs(teams: usize) -> LogSet {
    LogSet {
        generation: GenerationId { ordinal: 2, attempt: 0 },
        predecessor: None,
        has_order_team: false,
        first: BatchNumber(1),
        opening: batch_id(2),
        teams: vec![[0, 1, 2].map(|n| process(n, n)).into(); teams],
    }
}

/// The watermark and the end that these answers give.
fn ends<const N: usize>(teams: &[[Option<SealReply>; N]]) -> Option<(u64, u64)> {
    let teams = Vec::from_iter(teams.iter().map(Vec::from));
    let ending = ending::decide(&logs(teams.len()), &teams)?;
    Some((ending.watermark.number.0, ending.end().number.0))
}

#[test]
fn one_unbroken_log_is_a_witness() {
    assert_eq!(ends(&[[None, said(Unbroken, 4, &[5, 6, 8]), None]]), Some((4, 6)));
    assert_eq!(ends(&[[said(Unbroken, 0, &[1, 2]), None, None]]), Some((2, 2)));
}

#[test]
fn a_team_of_four_needs_two_witnesses() {
    let (behind, ahead) = (|| said(Unbroken, 4, &[]), || said(Unbroken, 4, &[5, 6]));
    let (old, blank) = (|| said(FromDisk, 3, &[4]), || said(Blank, 0, &[]));
    assert_eq!(ends(&[[behind(), None, None, None]]), None);
    assert_eq!(ends(&[[behind(), old(), old(), None]]), None);
    assert_eq!(ends(&[[behind(), None, ahead(), None]]), Some((4, 6)));
    assert_eq!(ends(&[[ahead(), old(), blank(), blank()]]), Some((4, 6)));
    assert_eq!(ends(&[[behind(), blank(), blank(), blank()]]), None);
}

#[test]
fn restarted_logs_are_believed_only_all_together() {
    let old = || said(FromDisk, 3, &[4]);
    assert_eq!(ends(&[[old(), old(), None]]), None);
    assert_eq!(ends(&[[old(), said(Blank, 0, &[]), said(FromDisk, 7, &[8])]]), Some((7, 8)));
    assert_eq!(ends(&[[(); 3].map(|()| said(Blank, 0, &[]))]), None);
}

#[test]
fn the_end_is_the_first_gap_in_any_team() {
    let even = [said(Unbroken, 4, &[6, 8]), None, None];
    assert_eq!(ends(&[even.clone(), [None, None, None]]), None);
    assert_eq!(ends(&[even, [None, said(Unbroken, 2, &[3, 5, 9]), None]]), Some((4, 6)));
}

#[test]
fn only_a_store_that_has_kept_up_is_excused_a_moment_of_lag() {
    let is_far_behind = |positions: &[(u64, u64)]| {
        let mut roster = Roster::default();
        for &(watermark, applied) in positions {
            let mut beat = heartbeat(process(0, 0), NodeClass::Any);
            beat.report.watermark = batch_id(watermark);
            beat.report.storage.get_or_insert_default().applied = batch_id(applied);
            roster.hear(beat, Instant::default());
        }
        roster.members().all(|member| member.is_far_behind())
    };
    assert!(is_far_behind(&[(1 << 30, 2), (1 << 30, 2)]));
    assert!(!is_far_behind(&[(1, 1), (2, 2), (1 << 30, 2), (1 << 30, 2)]));
}

fn heartbeat(process: Process, class: NodeClass) -> Heartbeat {
    let info = NodeInfo {
        id: NodeId(process.boot.0),
        process,
        class,
        zone: None,
        release: Default::default(),
    };
    let (mut report, edition, hold): (NodeReport, _, _) = Default::default();
    report.links.are_tested = true;
    Heartbeat {
        nodes_known: 0,
        sent: Duration::ZERO,
        info,
        report,
        edition,
        hold,
        leaving: false,
        state: None,
        copy_of: None,
    }
}

fn roster(nodes: u64, machines: u64) -> Roster {
    let mut roster = Roster::default();
    for node in 0..nodes {
        roster.hear(heartbeat(process(node, node % machines), NodeClass::Any), Instant::default());
    }
    roster
}

fn cluster_state(configuration: Configuration) -> ClusterState {
    ClusterState { configuration, ..ClusterState::first(Coordinators::new(0, [])) }
}

fn place(roster: &Roster, configuration: Configuration) -> Option<Placement> {
    place_at(roster, &cluster_state(configuration), Instant::default())
}

fn place_at(roster: &Roster, cluster_state: &ClusterState, now: Instant) -> Option<Placement> {
    Placement::choose(
        roster,
        cluster_state,
        &process(0, 0).address,
        Duration::from_millis(400),
        now,
    )
}

#[test]
fn every_team_spans_three_machines_and_no_log_is_in_two() {
    assert!(place(&roster(8, 2), Configuration::default()).is_none());
    let teams = place(&roster(12, 4), Configuration { log_teams: Some(9), ..Default::default() });
    let teams = teams.unwrap().teams;
    assert!(teams.len() >= 3);
    for team in &teams {
        let machines: std::collections::BTreeSet<_> = team.iter().map(|log| &log.machine).collect();
        assert!(machines.len() == team.len() && team.len() >= 3);
    }
    let logs: std::collections::BTreeSet<_> = teams.iter().flatten().collect();
    assert_eq!(logs.len(), teams.concat().len());
}

/// Nodes 0 to 2 were logs in the oldest set. Nothing is known of the others.
#[test]
fn a_controller_that_knows_no_owners_gives_no_team_three_unknown_nodes() {
    let state = ClusterState { retired: vec![logs(1)], ..cluster_state(Configuration::default()) };
    // In the second cluster, the third machine has only an unknown node.
    for machines in [&[0, 1, 2, 3, 4, 5, 6][..], &[0, 1, 1, 0, 1, 2]] {
        let (mut roster, now) = (Roster::default(), Instant::default());
        for (node, &machine) in (0..).zip(machines) {
            let class = if node < 3 { NodeClass::Storage } else { NodeClass::Any };
            roster.hear(heartbeat(process(node, machine), class), now);
        }
        for team in place_at(&roster, &state, now).expect("there is a safe team").teams {
            assert!(team.iter().filter(|log| log.boot.0 >= 3).count() < 3, "{team:?}");
        }
    }
}

/// Nodes 0 to 2 are no stand-ins, but rank last. The disk of node 2 hangs.
#[test]
fn two_unknown_nodes_do_not_force_a_log_onto_a_disk_that_hangs() {
    let state = ClusterState { retired: vec![logs(1)], ..cluster_state(Configuration::default()) };
    let (mut roster, now) = (Roster::default(), Instant::default());
    for (node, machine) in (0..).zip([0, 1, 3, 0, 1, 2]) {
        let class = if node < 3 { NodeClass::Storage } else { NodeClass::Any };
        let mut beat = heartbeat(process(node, machine), class);
        beat.report.write_wait = Duration::from_hours((node == 2).into());
        roster.hear(beat, now);
    }
    let team = place_at(&roster, &state, now).expect("there is a safe team").teams.remove(0);
    assert!(!team.contains(&process(2, 3)), "{team:?}");
}

/// Nodes 3 to 6 may stand in for fallback servers, or have been appointed because too few coordinators were left.
#[test]
fn neither_a_coordinators_seat_nor_a_class_proves_that_a_node_is_no_stand_in() {
    for class in [NodeClass::Any, NodeClass::Pipeline] {
        let (mut roster, now) = (Roster::default(), Instant::default());
        (0..7).for_each(|node| _ = roster.hear(heartbeat(process(node, node), class), now));
        (0..3).for_each(|node| roster.charge(&process(node, node).address, Charge::Stuck, now));
        let coordinators = Coordinators::new(1, roster.members().skip(2).map(|it| &it.info));
        let state = ClusterState { retired: vec![logs(1)], ..ClusterState::first(coordinators) };
        for team in place_at(&roster, &state, now).expect("there is a safe team").teams {
            assert!(team.iter().filter(|log| log.boot.0 >= 3).count() < 3, "{class:?}: {team:?}");
        }
    }
}

#[test]
fn an_owner_that_the_last_controller_missed_is_no_stand_in_once_its_disk_is_back() {
    let mut roster = roster(5, 5);
    let owner = |info: &NodeInfo| Replica {
        node: info.id,
        address: info.process.address.clone(),
        machine: info.process.machine.clone(),
        zone: None,
    };
    let mut owners = Vec::from_iter(roster.members().map(|it| owner(&it.info)));
    owners[0].node = NodeId(u64::MAX);
    roster.inherited_lost_owners = owners.clone();
    assert_eq!(Vec::from_iter(roster.stand_ins()), [&owners[0].address]);
}

#[test]
fn a_blamed_node_is_avoided() {
    let mut roster = roster(5, 5);
    let log = place(&roster, Configuration::default()).unwrap().teams[0][0].clone();
    roster.charge(&log.address, Charge::Stuck, Instant::default());
    assert!(!place(&roster, Configuration::default()).unwrap().teams.concat().contains(&log));
}

#[test]
fn a_node_that_is_falling_silent_is_avoided_before_it_is_given_up() {
    let (mut roster, now) = (roster(5, 5), Instant(Duration::from_millis(300)));
    let log = place(&roster, Configuration::default()).unwrap().teams[0][0].clone();
    for other in (0..5).map(|node| process(node, node)).filter(|other| *other != log) {
        roster.hear(heartbeat(other, NodeClass::Any), now);
    }
    let placement = place_at(&roster, &cluster_state(Configuration::default()), now).unwrap();
    assert!(!placement.processes().contains(&log));
}

#[test]
fn no_log_goes_to_a_machine_on_which_a_write_hangs() {
    for node in 0..10 {
        let (mut roster, hung) = (roster(10, 5), process(node, node % 5));
        let mut heartbeat = heartbeat(hung.clone(), NodeClass::Any);
        heartbeat.report.write_wait = Duration::from_secs(1);
        roster.hear(heartbeat, Instant::default());
        let configuration = Configuration { log_teams: Some(3), ..Default::default() };
        let teams = place(&roster, configuration).unwrap().teams;
        assert!(teams.iter().flatten().all(|log| log.machine != hung.machine));
    }
}

#[test]
fn roles_go_to_the_idlest_storage_node_and_come_back_from_it() {
    let (mut roster, cluster_state) = (Roster::default(), cluster_state(Configuration::default()));
    for node in 0..8 {
        let class = if node < 4 { NodeClass::Pipeline } else { NodeClass::Any };
        let mut heartbeat = heartbeat(process(node, node), class);
        heartbeat.report.busy = if node == 6 { 0.3 } else { 0.6 };
        roster.hear(heartbeat, Instant::default());
    }
    let whole = place_at(&roster, &cluster_state, Instant::default()).unwrap();
    roster.charge(&process(1, 1).address, Charge::Stuck, Instant::default());
    let makeshift = place_at(&roster, &cluster_state, Instant::default()).unwrap();
    assert!(makeshift.processes().contains(&process(6, 6)));
    assert!(whole.flaws(&roster, &cluster_state) < makeshift.flaws(&roster, &cluster_state));
}

#[test]
fn an_exclusion_must_leave_three_machines() {
    let exclude = |count| {
        let machines = (0..count).map(|n| process(n, n).machine).collect();
        configured(&roster(5, 5), &Configuration::default(), Configure::Exclude(machines))
    };
    assert!(exclude(2).is_ok());
    assert!(exclude(3).unwrap_err().contains("three copies"));
}

#[test]
fn proxies_follow_the_load_while_other_nodes_have_time() {
    let proxies_after = |proxies: u64, nodes: u64, busy: f32| {
        let mut roster = Roster::default();
        for (second, node) in [0, 60].into_iter().flat_map(|s| (0..nodes).map(move |n| (s, n))) {
            let mut heartbeat = heartbeat(process(node, node), NodeClass::Pipeline);
            heartbeat.report.busy = if (3..3 + proxies).contains(&node) { busy } else { 0.5 };
            roster.hear(heartbeat, Instant(Duration::from_secs(second)));
        }
        let sequencer = process(3, 3);
        let generation = Generation {
            proxies: (3..3 + proxies).map(|node| process(node, node)).collect(),
            resolvers: vec![ResolverPartition { begin: Key::new(), process: sequencer.clone() }],
            logs: logs(1),
            sequencer,
            dismissed: Vec::new(),
        };
        let cluster_state = ClusterState {
            generation: Some(generation),
            ..cluster_state(Configuration::default())
        };
        Shape::wanted(&roster, &cluster_state).proxies
    };
    assert_eq!(proxies_after(1, 8, 0.95), 2);
    assert_eq!(proxies_after(1, 5, 0.95), 2);
    assert_eq!(proxies_after(1, 4, 0.95), 1);
    assert_eq!(proxies_after(3, 8, 0.5), 3);
    assert_eq!(proxies_after(3, 8, 0.15), 2);
    assert_eq!(proxies_after(3, 8, 0.05), 1);
}

#[test]
fn a_resolver_returns_to_the_sequencer_only_if_one_node_has_room_for_both() {
    let resolvers_after = |sequencer_busy: f32| {
        let mut roster = Roster::default();
        for (second, node) in (0..=30).flat_map(|second| (0..12).map(move |node| (second, node))) {
            let mut heartbeat = heartbeat(process(node, node), NodeClass::Pipeline);
            heartbeat.report.busy = if node == 3 { sequencer_busy } else { 0.2 };
            roster.hear(heartbeat, Instant(Duration::from_secs(second)));
        }
        let partition =
            |node| ResolverPartition { begin: Key::new(), process: process(node, node) };
        let generation = Some(Generation {
            sequencer: process(3, 3),
            proxies: vec![process(4, 4), process(5, 5)],
            resolvers: vec![partition(6), partition(7)],
            logs: logs(1),
            dismissed: Vec::new(),
        });
        let cluster_state = ClusterState { generation, ..cluster_state(Configuration::default()) };
        Shape::wanted(&roster, &cluster_state).resolvers
    };
    assert_eq!([0.1, 0.5].map(resolvers_after), [1, 2]);
}

/// What a cluster of 200 nodes, none for the pipeline, wants that has the `present` shape, once every node has been reporting so.
fn shape_after(present: [u32; 3], report: impl Fn(&mut NodeReport, u64, bool, u64)) -> [usize; 3] {
    let [proxies, resolvers, log_teams] = present.map(Some);
    let mut roster = roster(200, 200);
    roster.inherit(KnownNodes::new());
    let configuration = Configuration { proxies, resolvers, log_teams, ..Default::default() };
    let placement = place(&roster, configuration).unwrap();
    for (second, node) in (1..=40).flat_map(|second| (0..200).map(move |node| (second, node))) {
        let mut heartbeat = heartbeat(process(node, node), NodeClass::Any);
        let is_in_front = placement.front().any(|it| *it == heartbeat.info.process);
        report(&mut heartbeat.report, node, is_in_front, second);
        roster.hear(heartbeat, Instant(Duration::from_secs(second)));
    }
    let Placement { sequencer, proxies, resolvers, teams, .. } = placement;
    let generation = Some(Generation {
        sequencer,
        proxies,
        resolvers,
        logs: LogSet { teams, ..logs(1) },
        dismissed: Vec::new(),
    });
    let cluster_state = ClusterState { generation, ..cluster_state(Configuration::default()) };
    let Shape { proxies, resolvers, teams, .. } = Shape::wanted(&roster, &cluster_state);
    [proxies, resolvers, teams]
}

#[test]
fn an_idle_cluster_without_nodes_for_the_pipeline_has_one_of_each_role() {
    for present in [[1, 1, 1], [9, 4, 3]] {
        assert_eq!(shape_after(present, |_, _, _, _| ()), [1, 1, 1]);
    }
}

#[test]
fn roles_are_no_more_than_shared_cores_can_bear_however_busy_they_look() {
    let shape_on = |hosts: u64, count: u32, others_busy: f32| {
        shape_after([2, 2, 1], |report, node, is_in_front, _| {
            report.cores = Some(Cores { id: node % hosts, count });
            report.busy = if is_in_front { 1.0 } else { others_busy };
        })
    };
    assert_eq!([shape_on(1, 1, 1.0), shape_on(1, 32, 0.0), shape_on(25, 8, 0.8)], [[2, 2, 1]; 3]);
    assert_eq!(shape_on(25, 8, 0.2), [4, 4, 1]);
}

#[test]
fn teams_and_proxies_follow_the_bytes() {
    let shape_at = |present, megabytes: u64| {
        shape_after(present, |report, node, is_in_front, second| {
            report.busy = if is_in_front { 0.25 } else { 0.0 };
            report.committed_bytes = if node == 0 { second * megabytes * 1_000_000 } else { 0 };
        })
    };
    assert_eq!(shape_at([2, 1, 1], 85), [2, 1, 1]);
    assert_eq!(shape_at([2, 1, 1], 390), [11, 1, 5]);
    assert_eq!(shape_at([8, 1, 5], 210), [8, 1, 5]);
    assert_eq!(shape_at([8, 1, 5], 90), [4, 1, 2]);
}

#[test]
fn a_lone_front_that_stays_nearly_full_parts_without_a_queue() {
    let proxies_at = |busy: f32| {
        shape_after([1, 1, 1], |report, _, is_in_front, _| {
            report.busy = if is_in_front { busy } else { 0.0 };
        })[0]
    };
    assert_eq!([0.88, 0.93].map(proxies_at), [1, 2]);
}

#[test]
fn a_wide_cluster_uses_its_pipeline_nodes_without_load() {
    let shape = |servers, pipeline, cores| {
        counts_wanted(&with_classes(servers, pipeline, cores), [1, 1, 1], Vec::new())
    };
    assert_eq!(shape(120, 80, None), [24, 12, 8]);
    assert_eq!(shape(120, 30, None), [9, 4, 3]);
    assert_eq!([shape(80, 20, None), shape(80, 19, None)], [[6, 3, 2], [1, 1, 1]]);
    assert_eq!(shape(90, 30, Some(Cores { id: 0, count: 32 })), [1, 1, 1]);
}

#[test]
fn a_wide_cluster_gives_up_roles_only_for_machines_that_are_gone_for_good() {
    let (full, machines) = ([24, 12, 8], |count| (0..count).map(|n| process(n, n)));
    let mut roster = with_classes(120, 80, None);
    let excluding = |count| counts_wanted(&roster, full, machines(count).collect());
    assert_eq!([5, 40].map(excluding), [full, [13, 6, 4]]);
    machines(40).for_each(|it| roster.mark_down(&it, Instant::default()));
    assert_eq!(counts_wanted(&roster, full, Vec::new()), full);

    let mut newly_elected = Roster::default();
    for node in 0..10 {
        newly_elected.hear(heartbeat(process(node, node), NodeClass::Pipeline), Instant::default());
    }
    assert_eq!(counts_wanted(&newly_elected, full, Vec::new()), full);
    newly_elected.inherit(roster.known_nodes());
    assert_eq!(counts_wanted(&newly_elected, full, Vec::new()), full);
}

#[test]
fn teams_that_a_load_has_called_for_outlast_it_by_minutes() {
    let teams_after = |minutes: u64| {
        let mut roster = with_classes(30, 0, None);
        roster.team_work.observe(1.1, Instant::default());
        let now = Instant(Duration::from_mins(minutes));
        (0..30).for_each(|it| _ = roster.hear(heartbeat(process(it, it), NodeClass::Any), now));
        roster.team_work.observe(0.0, now);
        counts_wanted(&roster, [1, 1, 2], Vec::new())[2]
    };
    assert_eq!([1, 10, 20].map(teams_after), [2, 2, 1]);
}

#[test]
fn a_team_that_has_spilled_among_the_shards_goes_with_the_bytes_that_called_for_it() {
    // The logs are on the first three nodes. A load of so many MB/s gives way to another, for so many seconds.
    let teams_of = |count: usize, pipeline: u64, [first, next]: [u64; 2], seconds: u64| {
        let (mut roster, mut committed_bytes) = (Roster::default(), 0);
        roster.team_work.observe(1.1, Instant::default());
        for second in 0..30 + seconds {
            let now = Instant(Duration::from_secs(second));
            committed_bytes += 1_000_000 * if second < 30 { first } else { next };
            for node in 0..16 {
                let class = if node < pipeline { NodeClass::Pipeline } else { NodeClass::Any };
                let mut beat = heartbeat(process(node, node), class);
                beat.report.committed_bytes = if node == 0 { committed_bytes } else { 0 };
                roster.hear(beat, now);
            }
            roster.commit_rate.observe(roster.present_commit_rate(), now);
        }
        counts_wanted(&roster, [1, 1, count], Vec::new())[2]
    };
    // Two thirds of the logs fit.
    assert_eq!(teams_of(3, 2, [120, 0], 30), 2);
    let teams = |pipeline, loads, seconds| teams_of(2, pipeline, loads, seconds);
    assert_eq!([8, 20].map(|seconds| teams(2, [120, 0], seconds)), [2, 1]);
    assert_eq!(teams(2, [120, 30], 30), 1);
    // Small commits that fill a log's thread would call for the team again at once.
    assert_eq!(teams(2, [20, 20], 30), 2);
    // With room for all logs, or with no pipeline nodes, none would move away from shards.
    assert_eq!([6, 0].map(|pipeline| teams(pipeline, [120, 0], 30)), [2, 2]);
}

/// The first nodes are those for the pipeline.
fn with_classes(servers: u64, pipeline: u64, cores: Option<Cores>) -> Roster {
    let mut roster = Roster::default();
    for node in 0..pipeline + servers {
        let class = if node < pipeline { NodeClass::Pipeline } else { NodeClass::Storage };
        let mut heartbeat = heartbeat(process(node, node), class);
        heartbeat.report.cores = cores;
        roster.hear(heartbeat, Instant::default());
    }
    roster.inherit(KnownNodes::new());
    roster
}

fn counts_wanted(roster: &Roster, present: [usize; 3], excluded: Vec<Process>) -> [usize; 3] {
    let nodes = |count| (0..count as u64).map(|node| process(node, node));
    let partition = |process| ResolverPartition { begin: Key::new(), process };
    let generation = Some(Generation {
        sequencer: process(0, 0),
        proxies: nodes(present[0]).collect(),
        resolvers: nodes(present[1]).map(partition).collect(),
        logs: logs(present[2]),
        dismissed: Vec::new(),
    });
    let excluded = excluded.into_iter().map(|it| it.machine).collect();
    let state = cluster_state(Configuration { excluded, ..Configuration::default() });
    let Shape { proxies, resolvers, teams, .. } =
        Shape::wanted(roster, &ClusterState { generation, ..state });
    [proxies, resolvers, teams]
}

#[test]
fn a_cluster_that_loses_machines_keeps_the_proxies_that_its_load_needs() {
    let two = Configuration { proxies: Some(2), ..Configuration::default() };
    let Placement { sequencer, proxies, resolvers, teams, .. } =
        place(&roster(30, 15), two).unwrap();
    let logs = LogSet { teams, ..logs(1) };
    let generation =
        Some(Generation { sequencer, proxies, resolvers, logs, dismissed: Vec::new() });
    let cluster_state = ClusterState { generation, ..cluster_state(Configuration::default()) };
    let proxies_with = |nodes| {
        let mut roster = Roster::default();
        for (second, node) in [0, 60].into_iter().flat_map(|s| (0..nodes).map(move |n| (s, n))) {
            let mut heartbeat = heartbeat(process(node, node), NodeClass::Any);
            heartbeat.report.busy = 0.2;
            roster.hear(heartbeat, Instant(Duration::from_secs(second)));
        }
        Shape::wanted(&roster, &cluster_state).proxies
    };
    assert_eq!([30, 26, 20, 3].map(proxies_with), [2; 4]);
}

#[test]
fn a_large_cluster_short_of_pipeline_nodes_borrows_storage_nodes() {
    for blamed in 0..4 {
        let mut roster = Roster::default();
        for node in 0..28 {
            let class = if node < 4 { NodeClass::Pipeline } else { NodeClass::Storage };
            roster.hear(heartbeat(process(node + 2, node / 2), class), Instant::default());
        }
        roster.charge(&process(blamed + 2, 0).address, Charge::Stuck, Instant::default());
        let two = Configuration { proxies: Some(2), ..Configuration::default() };
        let placement = place(&roster, two).unwrap();
        assert_ne!(placement.proxies[0].machine, placement.proxies[1].machine);
        assert_eq!(placement.processes().len(), 7, "four logs, two proxies and a resolver");
    }
}

#[test]
fn configured_counts_of_roles_force_none_onto_an_unreachable_node() {
    let mut roster = roster(5, 5);
    let cut_off = roster.members().next().unwrap().process().clone();
    let problems = [(cut_off.address.clone(), Problem::Unreachable)];
    roster.set_problems(problems.into(), Instant::default());
    let five = Configuration { proxies: Some(5), resolvers: Some(5), ..Configuration::default() };
    let placement = place(&roster, five).unwrap();
    assert_eq!((placement.proxies.len(), placement.resolvers.len()), (4, 4));
    assert!(!placement.processes().contains(&cut_off));
}

#[test]
fn configured_counts_of_roles_force_none_onto_a_node_that_is_loading_or_overdue() {
    let (mut roster, now) = (roster(5, 5), Instant(Duration::from_millis(300)));
    for node in 1..5 {
        let mut heartbeat = heartbeat(process(node, node), NodeClass::Any);
        heartbeat.report.is_loading = node == 1;
        roster.hear(heartbeat, now);
    }
    let five = Configuration { proxies: Some(5), resolvers: Some(5), ..Configuration::default() };
    let placement = place_at(&roster, &cluster_state(five), now).unwrap();
    assert_eq!(Vec::from_iter(placement.processes().iter().map(|it| it.boot.0)), [2, 3, 4]);
}

#[test]
fn a_cluster_whose_disks_are_all_low_on_disk_keeps_its_roles() {
    let mut roster = Roster::new(1000);
    for node in 0..12 {
        let mut heartbeat = heartbeat(process(node, node), NodeClass::Any);
        heartbeat.report.disk_free_bytes = 1500;
        roster.hear(heartbeat, Instant::default());
    }
    let (proxies, resolvers, log_teams) = (Some(3), Some(2), Some(2));
    let configuration = Configuration { proxies, resolvers, log_teams, ..Default::default() };
    let Placement { proxies, resolvers, teams, .. } = place(&roster, configuration).unwrap();
    assert_eq!((proxies.len(), resolvers.len(), teams.concat().len()), (3, 2, 8));
}

#[test]
fn the_blame_for_a_broken_link_does_not_follow_the_roles() {
    let (mut roster, now) = (roster(5, 5), Instant::default());
    let ends = [process(3, 3), process(4, 4)];
    let mut heartbeat = heartbeat(ends[0].clone(), NodeClass::Any);
    heartbeat.report.links.broken = vec![ends[1].clone()];
    roster.hear(heartbeat, now);
    ends.iter().for_each(|end| roster.charge(&end.address, Charge::Stuck, now));
    let limits = Limits {
        norm: Duration::ZERO,
        present_norm: Duration::ZERO,
        stall: Duration::MAX,
        write: Duration::MAX,
        loss_of_load: None,
    };
    for sequencer in ends {
        let (proxies, resolvers) = Default::default();
        let generation = Some(Generation {
            sequencer,
            proxies,
            resolvers,
            logs: logs(1),
            dismissed: Vec::new(),
        });
        let cluster_state = ClusterState { generation, ..cluster_state(Configuration::default()) };
        let problems = problems(&roster, &cluster_state, &process(0, 0).address, &limits, now);
        assert!(problems.keys().eq([&process(4, 4).address]));
        roster.set_problems(problems, now);
    }
}

#[test]
fn a_link_that_breaks_by_the_losses_of_load_blames_nobody() {
    let (mut roster, now) = (roster(5, 5), Instant::default());
    let mut heartbeat = heartbeat(process(3, 3), NodeClass::Any);
    let links = &mut heartbeat.report.links;
    (links.broken, links.is_lossy, links.lossy_peers) = (vec![process(4, 4)], true, 4);
    (links.holds.share, links.holds.tenths) = (0.05, 10);
    roster.hear(heartbeat, now);
    let problems_if = |loss_of_load| {
        let (norm, stall) = (Duration::ZERO, Duration::MAX);
        let limits = Limits { norm, present_norm: norm, stall, write: stall, loss_of_load };
        let cluster_state = cluster_state(Configuration::default());
        let problems = problems(&roster, &cluster_state, &process(0, 0).address, &limits, now);
        Vec::from_iter(problems.into_values())
    };
    assert_eq!(problems_if(None), [Problem::PacketLoss]);
    assert_eq!(problems_if(Some(0.01)), [Problem::PacketLoss]);
    assert_eq!(problems_if(Some(0.02)), []);
}

#[test]
fn a_machine_that_keeps_failing_is_worse_than_ones_that_have_stalled() {
    let (mut roster, now) = (roster(5, 5), Instant::default());
    let failing = process(0, 0);
    roster.set_problems([1, 2].map(|n| (process(n, n).address, Problem::Stalls)).into(), now);
    (0..2).for_each(|_| roster.charge(&failing.address, Charge::Stuck, now));
    assert!(!place(&roster, Configuration::default()).unwrap().processes().contains(&failing));
}

#[test]
fn a_machine_that_keeps_failing_is_worse_than_ones_that_are_as_slow_as_most() {
    for problem in [Problem::PacketLoss, Problem::SlowLog] {
        let (mut roster, now, failing) = (roster(5, 5), Instant::default(), process(4, 4));
        roster.set_problems([0, 1, 2, 3].map(|n| (process(n, n).address, problem)).into(), now);
        (0..2).for_each(|_| roster.charge(&failing.address, Charge::Stuck, now));
        let placement = place(&roster, Configuration::default()).unwrap();
        assert!(!placement.processes().contains(&failing), "beside {problem:?}");
    }
}

#[test]
fn a_team_keeps_its_fourth_log_whatever_counts_of_roles_are_configured() {
    for machines in 5..=8 {
        for (proxies, resolvers) in (1..=8).flat_map(|p| (1..=8).map(move |r| (Some(p), Some(r)))) {
            let configuration = Configuration { proxies, resolvers, ..Default::default() };
            let teams = place(&roster(machines, machines), configuration).unwrap().teams;
            assert_eq!(teams[0].len(), 4, "{machines} machines, {proxies:?} and {resolvers:?}");
        }
    }
}

#[test]
fn a_generation_that_holds_no_batch_of_its_own_is_not_retired() {
    let mut state = cluster_state(Configuration::default());
    let sets = (1..).zip([1, 1, 5, 5, 5, 9, 9]).map(|(ordinal, first)| {
        let generation = GenerationId { ordinal, attempt: 0 };
        LogSet { generation, first: BatchNumber(first), ..logs(1) }
    });
    Vec::from_iter(sets).windows(2).for_each(|pair| state.retire(&pair[0], &pair[1]));
    assert_eq!(Vec::from_iter(state.retired.iter().map(|it| it.generation.ordinal)), [1, 2, 5]);
}

/// The second generation's only batch is in the third's tail, and the fourth has none.
#[test]
fn a_version_keeps_its_generation_while_the_logs_have_what_follows() {
    let mut state = cluster_state(Configuration::default());
    let id = |ordinal| GenerationId { ordinal, attempt: 0 };
    let sets = Vec::from_iter((1..).zip([0, 4, 5, 8, 8, 9]).zip([1, 5, 5, 9, 9, 10]).map(
        |((ordinal, opening), first)| LogSet {
            generation: id(ordinal),
            predecessor: (ordinal > 1).then(|| id(ordinal - 1)),
            first: BatchNumber(first),
            opening: BatchId { number: BatchNumber(opening), version: Version(opening) },
            ..logs(1)
        },
    ));
    sets.windows(2).for_each(|pair| state.retire(&pair[0], &pair[1]));
    while let Some(oldest) = state.retired.first() {
        for (version, ordinal) in (1..).zip([1, 1, 1, 1, 2, 3, 3, 3, 5]) {
            let found = state.generation_at(Version(version));
            assert!(version < oldest.first.0 || found == Some(id(ordinal)), "{version}: {found:?}");
        }
        state.retired.remove(0);
    }
}

#[test]
fn a_node_without_a_zone_is_in_that_of_its_machine() {
    for is_heard_first in [false, true] {
        let mut heartbeats = Vec::from_iter((0..12).map(|node| {
            let machine = if node < 9 { node } else { (node - 9) * 3 };
            let class = if node < 9 { NodeClass::Any } else { NodeClass::Pipeline };
            let mut heartbeat = heartbeat(process(node, machine), class);
            heartbeat.info.zone = (node < 9).then(|| Zone::new(format!("z{}", machine % 3)));
            heartbeat
        }));
        if is_heard_first {
            heartbeats.reverse();
        }
        let mut roster = Roster::default();
        for heartbeat in heartbeats.iter().chain(&heartbeats) {
            roster.hear(heartbeat.clone(), Instant::default());
        }
        assert!(roster.members().all(|member| member.info.zone.is_some()));
        let team = place(&roster, Configuration::default()).unwrap().teams.remove(0);
        let in_z0 = team.iter().filter(|log| ["m0", "m3", "m6"].contains(&log.machine.as_str()));
        assert_eq!(in_z0.count(), 2);
    }
}

#[test]
fn a_team_keeps_its_fourth_log_with_zones_too() {
    for (machines, zones) in (5..=9).flat_map(|machines| (3..=4).map(move |it| (machines, it))) {
        let mut roster = Roster::default();
        for node in 0..machines {
            let mut heartbeat = heartbeat(process(node, node), NodeClass::Any);
            heartbeat.info.zone = Some(Zone::new(format!("z{}", node % zones)));
            roster.hear(heartbeat, Instant::default());
        }
        for (proxies, resolvers) in (1..=8).flat_map(|p| (1..=8).map(move |r| (Some(p), Some(r)))) {
            let configuration = Configuration { proxies, resolvers, ..Default::default() };
            let teams = place(&roster, configuration).unwrap().teams;
            assert_eq!(teams[0].len(), 4, "{machines} in {zones}, {proxies:?} and {resolvers:?}");
        }
    }
}

#[test]
fn a_dismissed_process_is_no_spare_until_it_restarts() {
    let (mut roster, thawed) = (roster(5, 5), process(4, 4));
    let generation = Some(Generation {
        sequencer: process(3, 3),
        proxies: vec![process(3, 3)],
        resolvers: Vec::new(),
        logs: logs(1),
        dismissed: vec![thawed.clone()],
    });
    let state = ClusterState { generation, ..cluster_state(Configuration::default()) };
    assert_eq!(super::shape::unemployed(&roster, &state).len(), 0);
    let restarted = Process { boot: BootId(99), ..thawed };
    roster.hear(heartbeat(restarted, NodeClass::Any), Instant::default());
    assert_eq!(super::shape::unemployed(&roster, &state).len(), 1);
}

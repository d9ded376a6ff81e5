//! Logs that are in two teams of a retired generation, or copy a second stripe to become so.

use std::{cmp::Reverse, rc::Rc};

use ledgerline_protocol::{
    Process, Trust,
    messages::{
        log::FetchBatch,
        proxy::{Resolution, ResolveCommits},
    },
};

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    story::Story,
    world::DiskImage,
};
use ledgerline_stories::{
    SECOND,
    disks::move_disk,
    inspect::{machine_at, status, view},
};

use super::{
    log_copies::{await_healing, lose_and_heal, stage_two_held_teams},
    margins::destroy,
};

fn held_logs(story: &Story) -> Vec<Process> {
    let state = view(story).cluster_state.clone();
    state.log_sets().find(|logs| logs.teams.len() == 2).unwrap().teams.concat()
}

/// Six times, as many logs are lost as status allows, those with most stripes first. In between, at any
/// moment of the copying, logs restart or move, or the power is cut.
#[test]
fn held_commits_outlive_what_status_allows_while_stripes_are_copied() {
    stage_two_held_teams(async |cluster, story, teams| {
        let rng = cluster.rng.fork();
        let mut left =
            Vec::from_iter(teams.iter().flatten().map(|it| machine_at(cluster, &it.address)));
        for round in 0..6 {
            let (margin, named) = (status(story).await.failures_survivable, held_logs(story));
            let places =
                |it: &Rc<Machine>| named.iter().filter(|log| log.machine == it.name).count();
            left = rng.sample(left, usize::MAX);
            left.sort_by_key(|it| {
                let is_in_first = named[..4].iter().any(|log| log.machine == it.name);
                Reverse((places(it), is_in_first))
            });
            for machine in Vec::from_iter(left.iter().take(margin as usize).cloned()) {
                if left.len() > 4 && (round == 0 || rng.chance(0.6)) {
                    left.retain(|it| it.id != machine.id);
                    cluster.destroy(&machine);
                } else {
                    cluster.cut_power(&machine);
                    machine.nodes[0].drive.borrow_mut().restore(&DiskImage::default());
                    cluster.restore_power(&machine);
                }
            }
            for _ in 0..2 {
                cluster.sleep(rng.millis(4500.0, 8000.0)).await;
                let (at, kind) = (rng.below(left.len()), rng.below(4));
                let mut off =
                    if kind < 2 { cluster.machines() } else { rng.sample(left.clone(), 2) };
                off.iter().for_each(|machine| cluster.cut_power(machine));
                let is_coordinator =
                    view(story).cluster_state.coordinators.includes(&left[at].nodes[0].address);
                if kind == 0 && !is_coordinator {
                    let new = move_disk(cluster, &left[at]);
                    let old = std::mem::replace(&mut left[at], new.clone());
                    cluster.destroy(&old);
                    off.retain(|it| it.id != old.id);
                    off.push(new);
                }
                off.iter().for_each(|machine| cluster.restore_power(machine));
            }
            cluster.sleep(rng.millis(2000.0, 12_000.0)).await;
        }
        await_healing(cluster, story).await;
    });
}

/// Returns the one log that is left of both teams.
async fn leave_one_log_with_both_stripes(
    cluster: &Rc<Cluster>,
    story: &Story,
    teams: &[Vec<Process>],
) -> Process {
    for pair in teams[0].chunks(2) {
        lose_and_heal(cluster, story, pair).await;
    }
    let (named, mut rest) = (held_logs(story), teams[1].clone());
    let last = rest.remove(rest.iter().position(|it| named[..4].contains(it)).unwrap());
    destroy(cluster, &rest[..2]);
    cluster.sleep(2 * SECOND).await;
    destroy(cluster, &rest[2..]);
    last
}

#[test]
fn one_log_with_both_stripes_resolves_the_commits_of_both() {
    stage_two_held_teams(async |cluster, story, teams| {
        let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        node.run(|tx| tx.read_version()).await.unwrap();
        let logs = view(story).cluster_state.generation.clone().unwrap().logs;
        let newest = status(story).await.nodes.iter().map(|it| it.report.watermark).max().unwrap();
        let mut attempts = [Vec::new(), Vec::new()];
        for number in
            (0..newest.number.since(logs.first)).map(|it| logs.first.plus(it)).rev().take(150)
        {
            let (team, generation) = (logs.team_of(number), logs.generation);
            let batch =
                node.rpc().call(&teams[team][0].address, &FetchBatch { generation, number }).await;
            let Some(batch) = batch.unwrap() else { continue };
            let before = batch.batch_id.version.minus(1);
            attempts[team].extend(batch.commits.iter().map(|(id, _)| (*id, before)));
        }
        assert!(attempts.iter().all(|it| !it.is_empty()));
        leave_one_log_with_both_stripes(cluster, story, &teams).await;
        let resolutions = loop {
            let state = view(story).cluster_state.clone();
            let proxy = &state.generation.as_ref().unwrap().proxies[0].address;
            let request = ResolveCommits {
                ordinal: state.ordinal(),
                run: state.run(),
                attempts: attempts.concat(),
            };
            let reply = story.within(2 * SECOND, "resolve", node.rpc().call(proxy, &request));
            match reply.await {
                Ok(Ok(Ok(resolutions))) => break resolutions,
                _ => cluster.sleep(SECOND / 10).await,
            }
        };
        assert!(
            resolutions.iter().all(|it| matches!(it, Resolution::Committed(_))),
            "{resolutions:?}"
        );
    });
}

#[test]
fn a_log_with_both_stripes_is_found_for_both_after_it_has_moved() {
    stage_two_held_teams(async |cluster, story, teams| {
        let last = leave_one_log_with_both_stripes(cluster, story, &teams).await;
        cluster.sleep(10 * SECOND).await;
        let old = machine_at(cluster, &last.address);
        cluster.cut_power(&old);
        cluster.restore_power(&move_disk(cluster, &old));
    });
}

//! Many recoveries in a row.

use std::{cell::Cell, num::NonZeroU64, rc::Rc};

use ledgerline_client::{Transaction, admin};
use ledgerline_engine::Fault;
use ledgerline_protocol::{
    BatchId, ClusterState, GenerationId, KeyRange, Process, Trust, codec,
    limits::VERSIONS_PER_SECOND,
    messages::{
        control::{Complain, Configure},
        log::{Append, Decision, FetchBatch, Inherit, Marks, Open, Stripe},
    },
    status::NodeClass,
};
use ledgerline_runtime::race;

use parking_lot::Mutex;

use ledgerline_sim::{
    cluster::Cluster,
    faults::Misbehaviour,
    run::run,
    scenario::Scenario,
    story::Story,
    world::{Barrier, Link},
};
use ledgerline_stories::{
    SECOND,
    inspect::{controller, machine_at, status, view},
    play_in_parallel, seed, stage, stage_on,
};

/// So it is when the controller keeps recruiting a node that refuses every connection.
#[test]
fn generations_that_fail_at_once_make_no_burst_of_recoveries() {
    stage(Scenario::calm(5), async |cluster, story| {
        let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        let before = view(story).cluster_state.ordinal();
        let complain = async {
            loop {
                let view = view(story);
                let generation = view.cluster_state.generation.as_ref().unwrap();
                let complaint = Complain {
                    generation: generation.id(),
                    accuser: generation.sequencer.address.clone(),
                    accused: generation.logs.teams[0][0].address.clone(),
                    symptom: "cannot be reached, as log".into(),
                    lossy_peers: 0,
                };
                _ = node.rpc().call(view.controller.as_ref().unwrap(), &complaint).await;
                cluster.sleep(SECOND / 1000).await;
            }
        };
        story.demand_progress(race(cluster.sleep(5 * SECOND), complain)).await.unwrap();
        let recoveries = view(story).cluster_state.ordinal() - before;
        assert!((5..30).contains(&recoveries), "{recoveries} recoveries");
    });
}

/// The controller's machine refuses new connections. Two machines keep theirs, so it sees just three, and
/// must recruit its own as a log, which the rest of the pipeline may be unable to dial.
#[test]
fn a_controller_that_cannot_be_dialled_makes_no_burst_of_recoveries() {
    let most = Mutex::new(0);
    play_in_parallel(0..400, |seed| {
        let count = Rc::new(Cell::new(0));
        let counted = count.clone();
        stage_on(seed, Scenario::calm(5), async move |cluster, story| {
            let (hidden, network) = (controller(cluster, story), &cluster.network);
            let others = cluster.machines().into_iter().filter(|it| it.id != hidden.id);
            let others = cluster.rng.sample(others, 4);
            let inward =
                Vec::from_iter(others.iter().map(|it| Link { from: it.id, to: hidden.id }));
            let before = view(story).cluster_state.ordinal();
            network.bar_dials(&inward, Barrier::Refuse);
            others[..2].iter().for_each(|it| network.reset_connections(it.id, 1.0));
            network.reset_connections(hidden.id, cluster.rng.pick(&[0.0, 0.2, 0.4]));
            story.demand_progress(cluster.sleep(5 * SECOND)).await.unwrap();
            counted.set(view(story).cluster_state.ordinal() - before);
        });
        assert!(count.get() < 30, "{} recoveries with seed {seed}", count.get());
        let most = &mut *most.lock();
        *most = count.get().max(*most);
    });
    assert!(most.into_inner() >= 5, "no generation failed at once");
}

fn sent_bytes(state: &ClusterState) -> usize {
    codec::in_version(state.cluster_version, || codec::encode(state).len())
}

#[test]
fn the_cluster_state_stays_small_through_many_recoveries_under_a_hold() {
    let report = run(seed(), Scenario::calm(7), async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let database = &story.operator.database;
        let present = database.run(|tx| tx.read_version()).await.unwrap();
        database.hold_changes("reader", present).await.unwrap();
        for round in 0..300 {
            let change = Configure::Resolvers(Some(1 + round % 2));
            _ = admin::configure(database.rpc(), &cluster.file(), change).await;
            cluster.sleep(SECOND / 2).await;
        }
        let state = database.view().get().unwrap().cluster_state.clone();
        let (retired, bytes) = (state.retired.len(), sent_bytes(&state));
        assert!(bytes < 20_000, "{retired} retired generations, {bytes} bytes");
        Ok(())
    });
    assert_eq!(report.violation, None);
}

async fn recover_times(cluster: &Cluster, story: &Story, times: u64) {
    let ordinal = || view(story).cluster_state.ordinal();
    let last = ordinal() + times;
    for round in (0..).take_while(|_| ordinal() < last) {
        let change = Configure::Resolvers(Some(1 + round % 2));
        _ = admin::configure(story.operator.database.rpc(), &cluster.file(), change).await;
        cluster.sleep(SECOND / 2).await;
    }
}

/// The cluster state is allowed as little as in a very large cluster.
#[test]
fn recoveries_are_slowed_while_too_many_logs_are_retired_and_go_on_once_those_are_trimmed() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    scenario.settings.cluster_state_bytes_max = 1000;
    let report = run(seed(), scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        let storing = cluster.nodes();
        (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(10 * SECOND).await;
        story.heal().await?;
        let retired = || view(&story).cluster_state.retired.len();
        storing.iter().for_each(|node| node.drive.borrow().corrupt_engine(Fault::Io));
        race(recover_times(&cluster, &story, 1000), cluster.sleep(200 * SECOND)).await;
        assert!((128..160).contains(&retired()), "{} retired generations", retired());

        storing.iter().for_each(|node| node.drive.borrow().set_trouble(None));
        let trimmed = async {
            while retired() > 10 {
                cluster.sleep(SECOND).await;
            }
        };
        story.within(120 * SECOND, "trim the logs", trimmed).await?;
        story
            .within(15 * SECOND, "recover at the usual pace", recover_times(&cluster, &story, 10))
            .await
    });
    assert_eq!(report.violation, None);
}

/// One store stays down, as through a long repair, and the sequencer's machines take turns to crash.
/// Returns how many generations are retired in the end.
fn crash_sequencers_while_nothing_is_trimmed() -> usize {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    scenario.settings.cluster_state_bytes_max = 1000;
    scenario.settings.replace_after = 3600 * SECOND;
    let retired = Rc::new(Cell::new(0));
    let seen = retired.clone();
    let report = run(seed(), scenario, async move |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(10 * SECOND).await;
        story.heal().await?;
        let owner = view(&story).map_holders[0].clone();
        cluster.cut_power(&machine_at(&cluster, &owner));
        let crashes = async {
            for _ in 0..180 {
                cluster.sleep(2 * SECOND).await;
                story.commit().await;
                let generation = view(&story).cluster_state.generation.clone().unwrap();
                let machine = machine_at(&cluster, &generation.sequencer.address);
                Misbehaviour::Crash.during(&cluster, &machine, cluster.sleep(SECOND / 10)).await;
            }
        };
        story.demand_progress(crashes).await?;
        seen.set(view(&story).cluster_state.retired.len());
        Ok(())
    });
    assert_eq!(report.violation, None);
    retired.get()
}

#[test]
fn commits_resume_in_time_however_many_logs_are_retired() {
    crash_sequencers_while_nothing_is_trimmed();
}

/// Known issue: retired-generations.
#[test]
#[should_panic(expected = "retired generations")]
fn the_cluster_state_stays_small_through_many_failures_while_nothing_is_trimmed() {
    let retired = crash_sequencers_while_nothing_is_trimmed();
    assert!(retired < 160, "{retired} retired generations");
}

#[test]
fn a_hold_outlasts_hundreds_of_recoveries_and_its_feed_has_every_commit() {
    let report = run(seed(), Scenario::calm(7), async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let database = &story.operator.database;
        let held = database.run(|tx| tx.read_version()).await.unwrap();
        database.hold_changes("reader", held).await.unwrap();
        for round in 0..30 {
            let set = async |transaction: Transaction| {
                transaction.set(format!("round/{round}"), "");
                Ok(())
            };
            database.run(set).await.unwrap();
            recover_times(&cluster, &story, 10).await;
        }
        cluster.sleep(35 * SECOND).await;
        database.hold_changes("reader", held).await.unwrap();
        let present = database.run(|tx| tx.read_version()).await.unwrap();
        let mut feed = database.changes(KeyRange::new("round/", "round0"), held);
        let (mut commits, mut through) = (0, held);
        while through < present {
            let changes = feed.next().await.unwrap();
            (commits, through) = (commits + changes.commits.len(), changes.through);
        }
        assert_eq!(commits, 30);
        story.heal().await
    });
    assert_eq!(report.violation, None);
}

#[test]
fn the_cluster_state_stays_small_through_many_recoveries_while_storage_makes_nothing_durable() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    let report = run(seed(), scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(10 * SECOND).await;
        story.heal().await?;
        let storing = cluster.nodes().into_iter().filter(|it| it.class == NodeClass::Storage);
        storing.for_each(|node| node.drive.borrow().corrupt_engine(Fault::Io));
        recover_times(&cluster, &story, 300).await;
        let state = view(&story).cluster_state.clone();
        let (retired, bytes) = (state.retired.len(), sent_bytes(&state));
        assert!(bytes < 20_000, "{retired} retired generations, {bytes} bytes");
        Ok(())
    });
    assert_eq!(report.violation, None);
}

#[test]
fn logs_are_trimmed_although_the_distributor_keeps_restarting() {
    let report = run(seed(), Scenario::calm(7), async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let oldest = || view(&story).cluster_state.log_sets().next().unwrap().generation;
        let before = oldest();
        recover_times(&cluster, &story, 1).await;
        for _ in 0..8 {
            let distributor = view(&story).distributor.clone().unwrap();
            let machine = machine_at(&cluster, &distributor.address);
            Misbehaviour::Crash.during(&cluster, &machine, cluster.sleep(SECOND)).await;
            cluster.sleep(19 * SECOND).await;
        }
        assert_ne!(oldest(), before, "the logs still keep what is 160 s old");
        Ok(())
    });
    assert_eq!(report.violation, None);
}

/// A distributor that goes on from stored samples must not trim sooner than its predecessor would.
#[test]
fn changes_are_kept_for_half_a_minute_through_leaps_and_changes_of_distributor() {
    let report = run(seed(), Scenario::calm(7), async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let (database, now) = (&story.operator.database, || cluster.timeline().now());
        let mut saved = Vec::new();
        for _ in 0..40 {
            saved.push((now(), database.run(|tx| tx.read_version()).await.unwrap()));
            story.commit().await;
            let distributor = view(&story).distributor.clone().unwrap();
            let machine = machine_at(&cluster, &distributor.address);
            let leap = async {
                if cluster.rng.chance(0.3) {
                    let version = saved.last().unwrap().1.plus(1000 * VERSIONS_PER_SECOND);
                    database.advance_version_past(version).await.unwrap();
                }
            };
            let crash = Misbehaviour::Crash.during(&cluster, &machine, cluster.sleep(SECOND));
            futures::join!(leap, crash);
            cluster.sleep(cluster.rng.millis(1000.0, 9000.0)).await;
            let (_, oldest) = saved.iter().find(|(at, _)| now() - *at < 29 * SECOND).unwrap();
            database.changes(KeyRange::USER, *oldest).next().await.unwrap();
        }
        Ok(())
    });
    assert_eq!(report.violation, None);
}

/// Plays the controller of a forced recovery. Its first attempt ends the old generation early, and
/// adds the empty batch that leaps. The second has heard from a log that holds a batch of that number.
#[test]
fn the_leap_of_a_failed_attempt_is_not_taken_for_a_batch_of_the_tail() {
    stage(Scenario::calm(7), async |cluster, story| {
        let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        let (rpc, old) = (node.rpc(), view(story).cluster_state.generation.clone().unwrap().logs);
        let holders = Vec::from_iter(old.teams[0].iter().map(|log| log.address.clone()));
        let nodes = status(story).await.nodes.into_iter().map(|node| node.info.process);
        let Process { address, boot, .. } =
            nodes.into_iter().find(|it| !holders.contains(&it.address)).unwrap();
        let wanted = FetchBatch { generation: old.generation, number: old.opening.number.next() };
        let real = rpc.call(&holders[0], &wanted).await.unwrap().unwrap().batch_id;
        let open = async |generation| {
            let stripe = Stripe { generation, first: real.number, stride: NonZeroU64::MIN };
            rpc.call(&address, &Open { boot, stripe, spools: false }).await.unwrap().unwrap();
        };

        let (generation, watermark) =
            (GenerationId { ordinal: old.generation.ordinal + 100, attempt: 0 }, old.opening);
        open(generation).await;
        let batch_id = BatchId { version: real.version.plus(1 << 48), ..real };
        let decision = Decision { batch_id, payloads: Vec::new(), aborted: Vec::new() };
        let marks = Marks::at(watermark);
        rpc.call(&address, &Append { generation, marks, decision }).await.unwrap().unwrap();

        let generation = generation.retry();
        open(generation).await;
        let inherit = Inherit { generation, watermark, batch: wanted, holders, time_limit: SECOND };
        rpc.call(&address, &inherit).await.unwrap().unwrap();
        let inherited = rpc.call(&address, &FetchBatch { generation, number: real.number }).await;
        assert_eq!(inherited.unwrap().unwrap().batch_id, real);
    });
}

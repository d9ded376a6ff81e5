//! A primary and its standby: seeding, switchovers, failovers and the witness.

mod backups;
mod commands;
mod fence;
mod imports;
mod leaps;
mod ledger;
mod limits;
mod mishaps;
mod moving_clients;
mod order_team;
mod random_commands;
mod readdress;
mod repairs;
mod returns;
mod rights;
mod stops;
mod tenants;

use std::time::Duration;

use futures::future::{join, join_all};
use ledgerline_client::{
    Database, Error, Transaction,
    admin::{AdminError, Refounding},
};
use ledgerline_protocol::{KeyRange, Trust, site::SiteRole};
use ledgerline_runtime::race;

use self::ledger::{Ledger, Receipt};
use ledgerline_sim::{
    audit,
    cluster::Cluster,
    probes,
    run::run,
    scenario::Scenario,
    story::Story,
    untested::CarryOut,
    workloads::{Mix, Workload},
    world::{Link, SimRng},
};
use ledgerline_stories::sites::{LAG_VERSIONS_MAX, Sites};
use ledgerline_stories::{SECOND, chosen_seed, play_in_parallel, stage, stage_at_length};

/// Small payloads and shards, so that seeding takes many pages, and shards move at both sites.
fn scenario() -> Scenario {
    let mut scenario = Scenario::calm(5);
    let settings = &mut scenario.settings;
    (settings.batch_bytes, settings.chunked_bytes_min) = (10 << 10, 10 << 10);
    settings.shard_bytes_max = 64 << 10;
    scenario
}

async fn fill(database: &Database) {
    for part in 0..20u8 {
        let write = async |tx: Transaction| {
            (0..10).for_each(|row| tx.set([b'z', part, row], [row; 900]));
            Ok(())
        };
        database.run(write).await.unwrap();
    }
}

async fn assert_same_rows(sites: &Sites) {
    let application = sites.application(0);
    let present = application.run(|tx| tx.read_version()).await.unwrap();
    assert_eq!(application.replicated(present).await, Ok(true));
    let rows =
        async |site| audit::read_all(&sites.local(site, Trust::Client), KeyRange::USER).await;
    assert!(rows(0).await.unwrap() == rows(1).await.unwrap(), "the sites' rows differ");
}

/// Attaches a standby, and plays `events` while clients on both sides write, read and follow a feed.
/// Returns the commits that were acknowledged and then dropped.
async fn play(sites: &Sites, events: impl AsyncFnOnce(&Ledger)) -> Vec<Receipt> {
    let (ledger, first) = (&Ledger::default(), sites.application(0));
    fill(&first).await;
    sites.attach(1).await;
    let present = first.run(|tx| tx.read_version()).await.unwrap();
    let position = first.position_at(present).await.unwrap();
    let writers = [(0, false), (0, true), (1, false), (1, true)]
        .map(|(site, is_replicated)| (sites.application(site), is_replicated));
    let readers = [0, 1].map(|site| sites.local(site, Trust::Client));
    futures::join!(
        join_all(writers.iter().map(|(database, waits)| ledger.write(sites, database, *waits))),
        join_all(readers.iter().map(|database| ledger.read(sites, database))),
        ledger.follow(&first, position),
        async {
            sites.sleep(2 * SECOND).await;
            events(ledger).await;
            sites.sleep(SECOND).await;
            ledger.is_closed.set(true);
        },
    );
    assert_same_rows(sites).await;
    ledger.audit(&first).await
}

/// A client that keeps to `site` tries until it gets an answer.
async fn assert_takes_no_commit(sites: &Sites, site: usize) {
    let write = async |tx: Transaction| {
        tx.set("key", "");
        Ok(())
    };
    let outcome = sites.local(site, Trust::Client).run(write).await;
    assert!(
        matches!(&outcome, Err(Error::Rejected(why)) if why.contains("primary")),
        "{outcome:?}"
    );
}

fn now(sites: &Sites) -> Duration {
    sites.clusters[0].timeline().now()
}

/// The model holds these clients to all promises, as if there were one cluster.
#[test]
fn every_promise_holds_through_seeding_a_switchover_and_going_back() {
    let mut scenario = scenario();
    let operations = Workload::Operations(Mix::draw(&SimRng::new(ledgerline_stories::seed())));
    let others = [Workload::Increments { counters: 4 }, Workload::Totals, Workload::Watches];
    scenario.clients =
        vec![vec![operations, Workload::Large, Workload::Quillbox { users: 2 }], others.into()];
    scenario.pace = SECOND / 10;
    stage_at_length(scenario, async |cluster, story| {
        let (clients, sites) = (story.start_clients(), Sites::start(cluster, false).await);
        fill(&story.operator.database).await;
        let events = async {
            sites.attach(1).await;
            for site in [1, 0] {
                let admin = sites.admin(site);
                sites.persist(async || admin.switch_over().await).await;
                cluster.sleep(3 * SECOND).await;
            }
        };
        let events = probes::provoking(cluster.rng.fork(), events);
        race(events, async { match sites.disturb().await {} }).await;
        story.conclude(&clients).await.unwrap();
        assert_same_rows(&sites).await;
    });
}

#[test]
fn a_switchover_pauses_commits_for_under_a_second_and_leaves_no_outcome_unknown() {
    for has_witness in [false, true] {
        stage(scenario(), async move |cluster, _| {
            let sites = &Sites::start(cluster, has_witness).await;
            let lost = play(sites, async |ledger| {
                let began = now(sites);
                for site in [1, 0] {
                    sites.admin(site).switch_over().await.unwrap();
                    sites.sleep(3 * SECOND).await;
                }
                let pause = ledger.longest_pause_since(began);
                assert!(pause < SECOND, "commits paused for {pause:?}");
                assert_eq!(*ledger.unknown.borrow(), [] as [u64; 0]);
            });
            assert!(lost.await.is_empty());
        });
    }
}

#[test]
fn a_standby_takes_no_writes_and_serves_nothing_until_it_is_seeded() {
    let mut scenario = scenario();
    scenario.settings.batch_bytes = 200;
    stage(scenario, async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let (local, admin) = (sites.local(1, Trust::Client), sites.admin(1));
        fill(&sites.application(0)).await;
        let swapped = sites.admin(0).plan_attachment(&admin).await.err();
        assert!(matches!(swapped, Some(AdminError::Rejected(why)) if why.contains("of its own")));

        let links = sites.between(0, 1);
        cluster.network.trickle(&links, 20_000);
        sites.begin_attaching(1).await;
        cluster.sleep(2 * SECOND).await;
        assert_eq!(local.begin().get([b'z', 0, 0]).await, Err(Error::Locked));
        let refusal = admin.fail_over(true).await;
        assert!(matches!(refusal, Err(AdminError::Rejected(why)) if why.contains("seeded")));
        cluster.network.stop_trickling(&links, 20_000);
        sites.until_ready(1).await;

        let tx = local.begin();
        assert!(tx.get([b'z', 19, 9]).await.unwrap().is_some());
        tx.set("key", "");
        assert!(matches!(tx.commit().await, Err(Error::Rejected(why)) if why.contains("primary")));
        assert_same_rows(&sites).await;
    });
}

#[test]
fn a_standby_that_is_cut_off_for_longer_than_logs_are_kept_stays_calm_and_catches_up() {
    let mut scenario = scenario();
    scenario.settings.log_retention_versions = 5_000_000;
    stage_at_length(scenario, async |cluster, story| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let (local, links) = (sites.local(1, Trust::Client), sites.between(0, 1));
        cluster.sleep(15 * SECOND).await;
        let ordinal = || local.view().get().unwrap().cluster_state.ordinal();
        let before = ordinal();
        cluster.network.cut(&links);
        fill(&story.operator.database).await;
        cluster.sleep(30 * SECOND).await;
        assert_eq!(local.run(|tx| tx.get([b'z', 0, 0])).await, Ok(None));
        assert_eq!(ordinal(), before, "the standby has recovered");
        cluster.network.heal(&links);
        assert_same_rows(&sites).await;
    });
}

#[test]
fn a_primary_that_comes_back_after_a_failover_commits_nothing_more() {
    stage(scenario(), async |cluster, _| {
        let sites = &Sites::start(cluster, false).await;
        let mut failed_at = Duration::ZERO;
        let lost = play(sites, async |ledger| {
            sites.cut_power(0);
            failed_at = now(sites);
            sites.admin(1).fail_over(false).await.unwrap();
            sites.sleep(2 * SECOND).await;
            let pause = ledger.longest_pause_since(failed_at);
            assert!(pause < 5 * SECOND, "commits paused for {pause:?}");
            sites.restore_power(0);
            assert_takes_no_commit(sites, 0).await;
            assert_eq!(sites.record(0).await.role, SiteRole::Stopped);
            sites.attach(0).await;
        })
        .await;
        assert!(lost.iter().all(|it| it.at < failed_at + SECOND / 10), "{lost:?}");
    });
}

#[test]
fn a_replaced_primary_stops_although_only_its_sequencer_hears_of_that() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let (local, admin) = (sites.local(0, Trust::Client), sites.admin(1));
        let mut links = sites.between(0, 1);
        cluster.network.cut(&links);
        admin.fail_over(false).await.unwrap();
        let generation = local.view().get().unwrap().cluster_state.generation.clone().unwrap();
        let sequencer = cluster.machine_at(&generation.sequencer.address).unwrap().id;
        links.retain(|link| [link.from, link.to].contains(&sequencer));
        cluster.network.heal(&links);
        cluster.sleep(5 * SECOND).await;
        assert_takes_no_commit(&sites, 0).await;
    });
}

#[test]
fn a_primary_that_is_cut_off_stops_before_its_witness_lets_the_standby_begin() {
    stage(scenario(), async |cluster, _| {
        let sites = &Sites::start(cluster, true).await;
        let (admin, stranded) = (sites.admin(1), sites.application(0));
        let mut failover = None;
        let lost = play(sites, async |_| {
            let links = sites.around(0);
            cluster.network.cut(&links);
            let cut_at = now(sites);
            let site = admin.fail_over(false).await.unwrap();
            failover = Some((site.dropped[0].0, cut_at + SECOND / 5));
            let tx = stranded.begin();
            tx.configure(|options| options.timeout = Some(5 * SECOND));
            assert_eq!(tx.get("key").await, Err(Error::TimedOut));
            cluster.network.heal(&links);
            sites.attach(0).await;
        })
        .await;
        let (kept, at) = failover.unwrap();
        for lost in lost {
            assert!(lost.at < at && lost.stamp.version <= kept.plus(LAG_VERSIONS_MAX), "{lost:?}");
        }
    });
}

#[test]
fn a_witness_refuses_a_failover_while_the_primary_goes_on_alone() {
    stage(scenario(), async |cluster, _| {
        let sites = &Sites::start(cluster, true).await;
        let admin = sites.admin(1);
        play(sites, async |ledger| {
            let (links, began) = (sites.between(0, 1), now(sites));
            cluster.network.cut(&links);
            sites.sleep(4 * SECOND).await;
            let refusal = admin.fail_over(false).await;
            assert!(matches!(refusal, Err(AdminError::Rejected(why)) if why.contains("alone")));
            assert!(ledger.longest_pause_since(began) < SECOND);
            cluster.network.heal(&links);
            sites.sleep(8 * SECOND).await;
            sites.cut_power(0);
            admin.fail_over(false).await.unwrap();
            sites.restore_power(0);
            sites.attach(0).await;
        })
        .await;
    });
}

#[test]
fn a_site_whose_disks_go_back_to_when_it_was_the_primary_commits_nothing() {
    stage(scenario(), async |cluster, _| {
        let sites = &Sites::start(cluster, false).await;
        let lost = play(sites, async |_| {
            let images = Vec::from_iter(cluster.nodes().iter().map(|it| it.drive.borrow().image()));
            sites.admin(1).switch_over().await.unwrap();
            sites.sleep(SECOND).await;
            sites.cut_power(0);
            for (node, image) in cluster.nodes().iter().zip(&images) {
                node.drive.borrow_mut().restore(image);
            }
            sites.restore_power(0);
            assert_takes_no_commit(sites, 0).await;
            sites.attach(0).await;
        });
        assert!(lost.await.is_empty());
    });
}

#[test]
fn a_standby_whose_hold_is_broken_keeps_its_copy_until_it_is_attached_again() {
    let mut scenario = scenario();
    let settings = &mut scenario.settings;
    (settings.log_retention_versions, settings.hold_limit) = (5_000_000, 6 * SECOND);
    stage_at_length(scenario, async |cluster, story| {
        let sites = Sites::start(cluster, false).await;
        story.commit().await;
        sites.attach(1).await;
        let (admin, links) = (sites.admin(1), sites.between(0, 1));
        cluster.network.cut(&links);
        fill(&story.operator.database).await;
        cluster.sleep(40 * SECOND).await;
        cluster.network.heal(&links);
        cluster.sleep(20 * SECOND).await;
        let refusal = admin.switch_over().await.unwrap_err().to_string();
        assert!(refusal.contains("seed it again"), "{refusal}");
        let rows = audit::read_all(&sites.local(1, Trust::Client), KeyRange::USER).await;
        assert_eq!(rows.unwrap().len(), 1);
        sites.attach(1).await;
        assert_same_rows(&sites).await;
    });
}

#[test]
fn the_clients_of_a_primarys_clone_stay_there_after_a_switchover() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let (others, clone) = (cluster.network.machines(), cluster.start_copies());
        let (desk, file) = (cluster.network.add_machine(), clone.file());
        let own = Vec::from_iter(clone.machines().iter().map(|it| it.id).chain([desk]));
        let from = |&from| others.iter().flat_map(move |&to| Link { from, to }.both_ways());
        let links = Vec::from_iter(own.iter().flat_map(from));
        cluster.network.cut(&links);
        cluster.sleep(5 * SECOND).await;
        let operator = clone.connect(&clone.director, desk, Trust::Operator);
        let plan = Refounding::readdress(operator.rpc(), &file, &file.seeds).await.unwrap();
        plan.carry_out(operator.rpc(), &file).await.unwrap();
        let application = clone.connect(&clone.director, desk, Trust::Client);
        fill(&application).await;
        cluster.network.heal(&links);

        sites.admin(1).switch_over().await.unwrap();
        cluster.sleep(5 * SECOND).await;
        fill(&application).await;
        assert_eq!(audit::read_all(&sites.application(0), KeyRange::USER).await, Ok(Vec::new()));
    });
}

/// One change of the primary, from `old`. Returns the new one.
async fn change_primary(sites: &Sites, old: usize) -> usize {
    let (Cluster { rng, network, .. }, new) = (&*sites.clusters[0], 1 - old);
    let admins = [0, 1].map(|site| sites.admin(site));
    let kind = rng.below(5);
    tracing::info!(old, kind, "the primary is to change");
    if kind < 2 {
        sites.persist(async || admins[new].switch_over().await).await;
        return new;
    }
    // A disaster may strike either site at any step of a switchover.
    let lost = if kind == 2 { rng.below(2) } else { old };
    if kind == 2 {
        race(async { _ = admins[new].switch_over().await }, sites.sleep(rng.millis(100.0, 900.0)))
            .await;
    }
    let (links, is_off) = (sites.around(lost), rng.chance(0.5));
    if is_off {
        sites.cut_power(lost)
    } else {
        network.cut(&links)
    }
    let survivor = &admins[1 - lost];
    if survivor.fail_over(false).await.is_err() {
        sites.persist(async || survivor.fail_over(true).await).await;
    }
    sites.sleep(rng.millis(10.0, 3000.0)).await;
    if is_off {
        sites.restore_power(lost)
    } else {
        network.heal(&links)
    }
    // The operator's last request to hand over may land only now.
    sites.sleep(6 * SECOND).await;
    loop {
        let (first, second) = join(sites.record(0), sites.record(1)).await;
        if let Some(primary) =
            [second.yields_to(&first), first.yields_to(&second)].iter().position(|it| *it)
        {
            if !admins[1 - primary].status().await.is_ok_and(|status| status.is_ready()) {
                sites.attach(1 - primary).await;
            }
            return primary;
        }
        sites.sleep(SECOND).await;
    }
}

#[test]
fn the_primary_changes_again_and_again_amid_crashes_and_partitions() {
    let first = chosen_seed().map_or(0, |seed| 3 * seed);
    play_in_parallel(first..first + 3, |seed| {
        let report = run(seed, scenario(), async |cluster, history| {
            let story = Story::found(cluster.clone(), history).await?;
            story.heal().await?;
            let sites = &Sites::start(&cluster, cluster.rng.chance(0.5)).await;
            let changes = async {
                let mut primary = 0;
                for _ in 0..3 {
                    primary = change_primary(sites, primary).await;
                    sites.sleep(cluster.rng.millis(10.0, 4000.0)).await;
                }
            };
            let faults = async { match sites.disturb().await {} };
            let events = probes::provoking(cluster.rng.fork(), race(changes, faults));
            let played = play(sites, async |_| events.await);
            story.within(400 * SECOND, "change its primary", played).await.map(drop)
        });
        assert_eq!(report.violation, None, "seed {seed}");
    });
}

//! Restores that are interrupted, that name a time, or whose backup is damaged.

use std::time::Duration;

use futures::{
    FutureExt, TryFutureExt,
    future::{join, join_all},
};
use ledgerline_backup::{
    Error,
    job::{self},
    manifest::Manifest,
    restore::{
        ImportWriter, Leftovers, Moment, Request, Sizes, abandon, abandon_with, restore, run_part,
        statuses,
    },
};
use ledgerline_client::{Error::Locked, Options, Pending, Scan, Transaction, admin::configure};
use ledgerline_protocol::{KeyRange, Version, messages::control::Configure, stored};

use ledgerline_sim::{
    audit,
    model::Row,
    scenario::Scenario,
    world::{BucketTrouble, DiskTrouble, Latency, Link},
};
use ledgerline_stories::{
    SECOND, application, inspect,
    restores::{Site, import, keys, request, row},
    stage, stage_at_length,
};

pub(super) fn scenario() -> Scenario {
    let mut scenario = Scenario::calm(5);
    scenario.settings.window_versions = 1_000_000;
    scenario
}

#[test]
fn a_restore_goes_on_without_its_command_and_nobody_uses_its_keys_meanwhile() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        site.write(|tx| ["j", "l"].iter().for_each(|key| tx.set(key, "beside"))).await;
        let (rows, database) = (site.rows().await, application(cluster));
        let changes: [fn(&Transaction); 5] = [
            |tx| tx.clear_range("a", "z"),
            |tx| tx.set("k-stray", ""),
            |tx| tx.clear("k199"),
            |tx| tx.add("k198", 1),
            |tx| tx.set_versionstamped_key(b"k0123456789\x01\0\0\0", ""),
        ];
        let assert_locked = async |act: &dyn Fn(Transaction) -> Pending<()>| {
            let stop_at_lock = |tx| {
                act(tx).map(|it| if it == Err(Locked) { Ok(true) } else { it.map(|()| false) })
            };
            assert!(database.run(|_| stop_at_lock(database.begin())).await.unwrap());
        };
        for files in [0, 1, 4] {
            site.stall_restore(Moment::Newest, files).await;
            for _ in 0..2 {
                for change in changes {
                    assert_locked(&|tx| {
                        change(&tx);
                        tx.commit().map_ok(drop).boxed()
                    })
                    .await;
                }
                assert_locked(&|tx| tx.get("k100").map_ok(drop).boxed()).await;
                assert_locked(&|tx| tx.get_range(KeyRange::USER).map_ok(drop).boxed()).await;
                let beside = database.run(async |tx| {
                    tx.set("l", "again");
                    tx.get_range(Scan::from(KeyRange::USER).limit(1)).await
                });
                assert_eq!(beside.await.unwrap().rows[0].0, "j");
                site.cut_all_power();
            }
            let meanwhile = database.run(|tx| tx.read_version()).await.unwrap();
            site.until_restores_end().await;
            assert_eq!(site.rows().await, rows);
            let late = database.begin();
            late.set_read_version(meanwhile);
            assert!(late.get("k100").await.is_err(), "read a version that was half restored");
            assert!(site.restore(Moment::Newest, true).await.unwrap().had_finished);
        }
    });
}

#[test]
fn a_restore_that_may_not_overwrite_spares_a_write_that_came_while_it_verified() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        site.write(|tx| tx.clear_range("k", "l")).await;
        cluster.bucket.limit_file_reads(Some(0));
        let write = async {
            cluster.sleep(SECOND).await;
            site.write(|tx| tx.set("k", "new")).await;
            cluster.bucket.limit_file_reads(None);
        };
        let (catalog, request) = (site.catalog().await, request(Moment::Newest, false));
        let (outcome, ()) = join(restore(&site.database, &catalog, &request, drop), write).await;
        assert!(matches!(outcome, Err(Error::NotEmpty(_))), "{outcome:?}");
        assert_eq!(site.rows().await, [("k".into(), "new".into())]);
    });
}

#[test]
fn a_restore_is_exact_although_two_commands_and_three_workers_share_its_part() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let (rows, catalog) = (site.rows().await, site.catalog().await);
        site.stall(&Request { workers: 1.try_into().ok(), ..request(Moment::Newest, true) }, 0)
            .await;
        let id = statuses(&site.database).await.unwrap()[0].restore.id;
        let rivals = [(); 2].map(async |()| {
            while site.is_restoring().await {
                run_part(&site.database, &catalog, id, 0, async || {}).await.unwrap();
            }
        });
        let commands =
            [true, false].map(|may_overwrite| site.restore(Moment::Newest, may_overwrite));
        let (outcomes, _) = join(join_all(commands), join_all(rivals)).await;
        assert!(outcomes.into_iter().all(|outcome| outcome.unwrap().was_resumed));
        assert_eq!(site.rows().await, rows);
    });
}

#[test]
fn an_unfinished_restore_gives_way_only_to_one_that_overwrites_all_its_keys() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let rows = site.rows().await;
        let overwrite =
            async |range| site.carry_out(&Request { range, ..request(Moment::Newest, true) }).await;
        let assert_refused = async |range| {
            let outcome = overwrite(range).await;
            assert!(matches!(outcome, Err(Error::OtherRestore { .. })), "{outcome:?}");
        };
        site.stall_restore(Moment::Newest, 2).await;
        assert_refused(KeyRange::prefix(b"k1")).await;
        assert_refused(KeyRange::USER).await;

        // Its files vanish, which cuts it short.
        let objects = cluster.bucket.tamper(|objects| objects.clone());
        cluster.bucket.tamper(|objects| objects.retain(|name, _| !name.starts_with("logs/")));
        site.until_restores_end().await;
        cluster.bucket.tamper(|damaged| *damaged = objects);
        assert_eq!(site.database.begin().get("k").await, Err(Locked));
        assert_refused(KeyRange::prefix(b"k1")).await;
        overwrite(KeyRange::prefix(b"other")).await.unwrap();
        assert_eq!(site.database.begin().get("k").await, Err(Locked));
        assert!(!overwrite(KeyRange::USER).await.unwrap().was_resumed);
        assert_eq!(site.rows().await, rows);
    });
}

#[test]
fn restores_into_other_prefixes_run_side_by_side_and_one_can_be_abandoned() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        let (rows, database) = (site.rows().await, &site.database);
        let into = |prefix: &str| Request {
            into_prefix: Some(prefix.to_owned().into()),
            ..request(Moment::Newest, false)
        };
        let under = async |prefix: &str| {
            audit::read_all(database, KeyRange::prefix(prefix.as_bytes())).await.unwrap()
        };
        site.stall(&into("given up/"), 1).await;
        assert!(abandon_with(database, &KeyRange::USER, Leftovers::Kept).await.unwrap().is_some());
        let half_written = under("given up/").await;
        let copies = ["a", "longer/"].map(async |prefix| {
            site.carry_out(&into(prefix)).await.unwrap();
            let moved = |(key, value): &Row| {
                ([prefix.as_bytes(), &key[1..]].concat().into(), value.clone())
            };
            assert_eq!(under(prefix).await, Vec::<Row>::from_iter(rows.iter().map(moved)));
        });
        join_all(copies).await;
        let too_long = "x".repeat(9998);
        let outcome = site.carry_out(&into(&too_long)).await;
        assert!(
            matches!(outcome, Err(Error::CannotRestore(_))) && under(&too_long).await.is_empty()
        );
        assert_eq!((site.rows().await, under("given up/").await), (rows, half_written));
    });
}

/// A forced recovery can bring back an unfinished restore whose lock had been lifted.
#[test]
fn a_restore_that_has_lost_its_lock_fails() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        site.stall_restore(Moment::Newest, 2).await;
        let restore = async || statuses(&site.database).await.unwrap().remove(0).restore;
        let unlock = Configure::Unlock { id: restore().await.id, at: Version(0) };
        configure(site.database.rpc(), &cluster.file(), unlock).await.unwrap();
        site.until_restores_end().await;
        assert!(restore().await.error().is_some_and(|it| it.to_string().contains("unlocked")));
    });
}

#[test]
fn a_restore_that_an_earlier_release_left_unfinished_stays_until_it_is_replaced() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        site.write(|tx| {
            tx.configure(|options| *options = Options::system());
            tx.set(b"\xff/restore/job", b"\x01\x01\x02\x01k\x01l\x03\x04\x05\x06\x07\x08");
        })
        .await;
        let outcome = site.restore(Moment::Newest, false).await;
        assert!(matches!(outcome, Err(Error::OtherRestore { .. })), "{outcome:?}");
        site.restore(Moment::Newest, true).await.unwrap();
        assert!(
            !statuses(&site.database).await.unwrap().iter().any(|it| it.restore.is_unfinished())
        );
    });
}

#[test]
fn only_the_same_request_resumes_a_restore_and_a_time_does_while_the_backup_runs() {
    let mut scenario = scenario();
    scenario.hardware.scheduling.drift = 0.001;
    stage(scenario, async |cluster, story| {
        let site = Site::new(cluster, story);
        site.back_up_some_work().await;
        let rows = site.rows().await;
        let version = site.backed_up().await;
        site.backed_up().await;
        let time = site.catalog().await.clock(version).await.unwrap().time_at(version).unwrap();

        for _ in 0..8 {
            site.stall_restore(Moment::Time(time), 3).await;
            site.backed_up().await;
            for other in [Moment::Newest, Moment::Time(time - SECOND / 100)] {
                let outcome = site.restore(other, false).await;
                assert!(matches!(outcome, Err(Error::OtherRestore { .. })), "{outcome:?}");
            }
            assert!(site.restore(Moment::Time(time), false).await.unwrap().was_resumed);
            assert_eq!(site.rows().await, rows);
        }
    });
}

#[test]
fn a_time_is_exact_although_the_store_was_away_and_then_the_power() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_backup(3600 * SECOND).await;
        let (status, then) = (job::status(&site.database).await, cluster.timeline().now());
        let version = status.unwrap().unwrap().version;
        let time = site.catalog().await.clock(version).await.unwrap().time_at(version).unwrap();
        let workers_time = || time + (cluster.timeline().now() - then);

        cluster.bucket.set_trouble(Some(BucketTrouble::Hanging));
        let mut moments = Vec::new();
        for second in 0..6 {
            site.write(|tx| tx.set("k", [second])).await;
            cluster.sleep(SECOND / 2).await;
            moments.push((workers_time(), site.rows().await));
            cluster.sleep(SECOND / 2).await;
        }
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(5 * SECOND).await;
        for machine in cluster.machines() {
            cluster.restore_power(&machine);
            // A simulated clock begins anywhere, and must not seem to have gone back.
            machine.processes().iter().for_each(|process| process.leap_clock(workers_time()));
        }
        site.write(|tx| tx.set("k", "later")).await;
        cluster.bucket.set_trouble(None);
        site.backed_up().await;

        for (time, rows) in moments {
            site.restore(Moment::Time(time), true).await.unwrap();
            assert_eq!(site.rows().await, rows);
        }
    });
}

#[test]
fn a_leap_is_not_counted_as_time_although_the_clocks_jump_as_far() {
    for (leap, is_monotonic_too) in [(12 * SECOND, false), (600 * SECOND, true)] {
        let mut scenario = Scenario::calm(5);
        scenario.hardware.scheduling.knows_time_of_day = !is_monotonic_too;
        stage(scenario, async move |cluster, story| {
            let site = Site::new(cluster, story);
            site.start_backup(SECOND).await;
            cluster.sleep(20 * SECOND).await;
            let kept = site.backed_up().await;
            site.write(|tx| tx.set("k", "the versions are now up to date")).await;
            let present = site.database.run(|tx| tx.read_version()).await.unwrap();
            let worker = site.database.view().get().unwrap().distributor.clone().unwrap();
            for process in cluster.machine_at(&worker.address).unwrap().processes() {
                if is_monotonic_too {
                    process.leap_clock(leap)
                } else {
                    process.step_time_of_day(leap)
                }
            }
            site.database
                .advance_version_past(present.plus(leap.as_micros() as u64))
                .await
                .unwrap();
            site.backed_up().await;
            let start =
                site.catalog().await.start_of_last(12 * SECOND, Duration::MAX).await.unwrap();
            assert!(Version(0) < start && start <= kept, "keeps from {start}, and not from {kept}");
        });
    }
}

#[test]
fn a_time_has_no_later_commit_although_the_disks_stalled() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.failure_timeout = 5 * SECOND;
    stage(scenario, async |cluster, story| {
        let site = &Site::new(cluster, story);
        site.start_backup(3600 * SECOND).await;
        // So many commits that the sequencer runs out of rounds, and the versions stand still.
        let commits = (0..9000).map(async |number| {
            cluster.sleep(number * SECOND / 500).await;
            let sent = site.now();
            let commit = site.database.run(async |tx| {
                tx.set("k", number.to_string());
                Ok(tx)
            });
            (sent, commit.await.unwrap().committed().unwrap().version)
        });
        let stalls = async {
            for delay in [None, Some(2 * SECOND)].repeat(3).into_iter().chain([None]) {
                let trouble = delay.map(DiskTrouble::Slow);
                cluster.nodes().iter().for_each(|node| node.drive.borrow().set_trouble(trouble));
                cluster.sleep(if delay.is_some() { SECOND / 10 } else { 4 * SECOND }).await;
            }
        };
        let (commits, ()) = join(join_all(commits), stalls).await;
        site.backed_up().await;

        let (catalog, mut answers) = (site.catalog().await, 0);
        for (time, _) in commits.iter().step_by(25) {
            let Ok(found) = catalog.version_at(*time).await else { continue };
            let had = commits.iter().filter(|(_, version)| *version <= found);
            let late_by = had.map(|(sent, _)| sent.saturating_sub(*time)).max().unwrap_or_default();
            assert!(late_by <= SECOND / 10, "it has a commit that began {late_by:?} later");
            answers += 1;
        }
        assert!(answers >= 100, "only {answers} times have a version");
    });
}

#[test]
fn a_time_in_an_outage_is_refused_only_if_its_keys_changed_around_it() {
    stage(Scenario::calm(5), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_backup(3600 * SECOND).await;
        let outage = async |key: &str| {
            site.write(|tx| tx.set("k", "before")).await;
            cluster.sleep(2 * SECOND).await;
            site.write(|tx| tx.set(key, "just before")).await;
            cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
            cluster.sleep(2 * SECOND).await;
            let time = site.now();
            cluster.sleep(2 * SECOND).await;
            cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
            site.write(|tx| tx.set(key, "just after")).await;
            cluster.sleep(2 * SECOND).await;
            site.write(|tx| tx.set("k", "after")).await;
            site.backed_up().await;
            site.restore(Moment::Time(time), true).await
        };
        outage("elsewhere").await.unwrap();
        assert_eq!(site.rows().await, [("k".into(), "before".into())]);
        match outage("k").await {
            Ok(_) => assert_eq!(site.rows().await, [("k".into(), "just before".into())]),
            Err(error) => assert!(matches!(error, Error::TimeInDoubt { .. }), "{error}"),
        }
    });
}

#[test]
fn a_restore_that_has_replayed_many_stages_of_log_goes_on() {
    stage(scenario(), async |cluster, story| {
        let site = Site::with_stopped_backup(cluster, story).await;
        // The log is then as long as dozens of stages, which in earnest is gigabytes.
        let mut request = request(Moment::Newest, true);
        request.sizes.log_stage_bytes = 100;
        let rows = site.rows().await;
        site.stall(&request, 5).await;
        site.cut_all_power();
        let restored = site.carry_out(&request).await;
        assert!(restored.unwrap().was_resumed, "it began again");
        assert_eq!(site.rows().await, rows);
    });
}

#[test]
fn a_damaged_page_costs_only_the_versions_that_need_it() {
    let mut scenario = scenario();
    // So that pages are small.
    scenario.settings.memory_bytes = 4 << 20;
    stage(scenario, async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_backup(SECOND / 2).await;
        let pages = || {
            let names = cluster.bucket.tamper(|objects| Vec::from_iter(objects.keys().cloned()));
            Vec::from_iter(names.into_iter().filter(|name| name.starts_with("pages/")))
        };
        let mut moments = Vec::new();
        while pages().len() < 4 {
            site.write(|tx| tx.add("k", 1)).await;
            moments.push((site.rows().await, site.backed_up().await));
        }
        site.backed_up().await;
        job::stop(&site.database).await.unwrap();
        let page = &pages()[1];
        cluster.bucket.tamper(|objects| objects.insert(page.clone(), "damage".into()));

        let is_named = |error| matches!(error, Error::Damaged(all) if all.iter().map(|it| &it.name).eq([page]));
        let mut are_restored = Vec::new();
        for (rows, version) in &moments {
            let outcome = site.restore(Moment::Version(*version), true).await;
            are_restored.push(outcome.is_ok());
            match outcome {
                Ok(_) => assert_eq!(site.rows().await, *rows),
                Err(error) => assert!(is_named(error)),
            }
        }
        are_restored.dedup();
        assert_eq!(are_restored, [true, false, true]);

        let (mut catalog, runtime) = (site.catalog().await, site.database.runtime());
        assert!(is_named(catalog.verify(runtime, drop).await.unwrap_err()));
        let start = catalog.start_of_last(SECOND / 2, Duration::MAX).await.unwrap();
        catalog.expire_before(start).await.unwrap();
        site.catalog().await.verify(runtime, drop).await.unwrap();
    });
}

fn small_shards(machines: usize) -> Scenario {
    let mut scenario = Scenario::calm(machines);
    (scenario.settings.window_versions, scenario.settings.shard_bytes_max) = (1_000_000, 4 << 10);
    scenario
}

#[test]
fn a_snapshot_ends_although_a_full_page_cannot_be_read_in_time() {
    let mut scenario = small_shards(12);
    scenario.hardware.network = Latency::steady(SECOND / 25);
    stage(scenario, async |cluster, story| {
        let site = Site::new(cluster, story);
        site.write_many_shards().await;
        site.start_backup(3600 * SECOND).await;
    });
}

#[test]
fn a_restore_is_resumed_although_a_full_page_cannot_be_read_in_time() {
    stage(small_shards(5), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.write_many_shards().await;
        site.start_backup(3600 * SECOND).await;
        for _ in 0..5 {
            site.write(|tx| tx.add("k000", 1)).await;
            site.backed_up().await;
        }
        job::stop(&site.database).await.unwrap();
        let sizes = Sizes { transaction_bytes: 100_000, log_stage_bytes: 1 };
        site.stall(&Request { sizes, ..request(Moment::Newest, true) }, 3).await;
        cluster.sleep(5 * SECOND).await;

        let servers = Vec::from_iter(cluster.machines().iter().map(|it| it.id));
        let readers = cluster.network.machines().into_iter();
        let links = readers.flat_map(|to| servers.iter().map(move |&from| Link { from, to }));
        cluster.network.slow_down(&Vec::from_iter(links), SECOND / 20);
        assert!(site.restore(Moment::Newest, false).await.unwrap().was_resumed);
    });
}

/// The worker dies as it stores the first manifest with a new snapshot. The next reads the one before.
#[test]
fn an_expiry_keeps_its_versions_although_the_next_worker_misses_the_last_manifest() {
    stage(Scenario::calm(5), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.write(|tx| tx.set("k", "kept")).await;
        site.start_backup(5 * SECOND).await;
        let newest = || {
            let (name, bytes) = cluster.bucket.tamper(|objects| {
                let found = objects.iter().rfind(|(name, _)| name.starts_with("manifests/"));
                found.map(|(name, bytes)| (name.clone(), bytes.clone())).unwrap()
            });
            let manifest: Manifest = stored::decode(stored::intact(&bytes).unwrap()).unwrap();
            (manifest.usable_snapshots().count(), name, bytes)
        };
        let mut before = newest();
        while let now = newest()
            && now.0 == before.0
        {
            before = now;
            cluster.sleep(SECOND / 4000).await;
        }
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        let mut catalog = site.catalog().await;
        let kept = catalog.newest().unwrap();
        catalog.expire_before(kept).await.unwrap();
        cluster.bucket.tamper(|objects| objects.insert(before.1, before.2));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        cluster.sleep(30 * SECOND).await;
        let later = site.backed_up().await;
        let window = site.catalog().await.windows()[0].clone();
        assert!(window.contains(&kept) && window.contains(&later), "lost versions to be kept");
        site.restore(Moment::Version(kept), true).await.unwrap();

        site.catalog().await.expire_before(later).await.unwrap();
        assert!(!site.catalog().await.windows()[0].contains(&kept), "stopped expiring");
    });
}

/// The node looks further for a controller only every few seconds, but the proxies that it knows still serve it.
#[test]
fn a_coordinator_that_has_missed_a_lock_takes_no_snapshot_of_its_keys() {
    let mut scenario = Scenario::calm(11);
    scenario.machines[..8].fill(vec![ledgerline_protocol::status::NodeClass::Pipeline]);
    scenario.settings.replace_after = 600 * SECOND;
    ledgerline_stories::stage_at_length(scenario, async |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(6))).await);
        let site = Site::with_stopped_backup(cluster, story).await;
        let view = inspect::view(story);
        let mut others = Vec::from_iter(view.cluster_state.coordinators.addresses());
        others.sort_by_key(|at| {
            view.controller.as_ref() != Some(at) && !view.map_holders.contains(at)
        });
        let lone = inspect::machine_at(cluster, others.pop().unwrap());
        let others = others.iter().map(|at| inspect::machine_at(cluster, at).id);
        cluster.network.cut(&inspect::links_between(&lone, others));
        cluster.sleep(13 * SECOND).await;
        for _ in 0..4 {
            site.stall_restore(Moment::Newest, 1).await;
            let attempts = (0..20).map(|_| site.database.take_snapshot(keys()));
            assert!(
                join_all(attempts).await.iter().all(Result::is_err),
                "it has half-restored keys"
            );
            site.restore(Moment::Newest, true).await.unwrap();
        }
    });
}

#[test]
fn a_snapshot_is_read_through_a_restore_and_none_is_taken_of_half_restored_keys() {
    stage(scenario(), async |cluster, story| {
        let (site, database) =
            (Site::with_stopped_backup(cluster, story).await, application(cluster));
        site.write(|tx| tx.clear_range("k1", "k15")).await;
        let (rows, before) = (site.rows().await, database.take_snapshot(keys()).await.unwrap());
        site.stall_restore(Moment::Newest, 1).await;
        let refusal = database.take_snapshot(KeyRange::ALL).await.err().unwrap();
        assert!(refusal.to_string().contains("being restored"), "{refusal}");
        database.take_snapshot(KeyRange::prefix(b"j")).await.unwrap();
        for _ in 0..2 {
            let by_version = application(cluster).begin();
            by_version.set_read_version(before.version());
            for tx in [before.begin(), by_version] {
                assert_eq!(tx.get_range(keys()).await.unwrap().rows, rows);
            }
            site.until_restores_end().await;
        }
    });
}

#[test]
fn keys_that_were_left_half_written_are_still_so_under_another_prefix() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        let system = site.database.with_options(Options::system());
        write_off_notice(&site).await;
        site.back_up_some_work().await;
        let into_prefix = Some("copy/".into());
        site.carry_out(&Request { into_prefix, ..request(Moment::Newest, false) }).await.unwrap();
        let present = system.run(|tx| tx.read_version()).await.unwrap();
        let marks = async |range| system.half_written(&range, present).await.unwrap();
        assert_eq!(marks(keys()).await.len(), 1);
        let copied = marks(KeyRange::prefix(b"copy/")).await;
        assert!(!copied.is_empty(), "half-written keys pass for whole");
    });
}

#[test]
fn only_the_versions_of_a_backup_at_which_keys_were_half_written_pass_that_on() {
    stage_at_length(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_backup(3600 * SECOND).await;
        let before = site.backed_up().await;
        let fail = async |_: &_| Err::<(), _>(Error::RestoreGone);
        import(Version(1), true).run(&site.database, fail).await.unwrap_err();
        let locked = site.backed_up().await;
        abandon(&site.database, &keys()).await.unwrap();
        let abandoned = site.backed_up().await;
        import(Version(1), true).run(&site.database, async |_| Ok::<_, Error>(())).await.unwrap();
        let filled = site.backed_up().await;
        for version in [before, locked, abandoned, filled] {
            let into_prefix = Some("copy/".into());
            let request = Request { into_prefix, ..request(Moment::Version(version), true) };
            site.carry_out(&request).await.unwrap();
            let present = site.database.run(|tx| tx.read_version()).await.unwrap();
            let marks = site.database.half_written(&KeyRange::prefix(b"copy/"), present).await;
            assert_eq!(marks.unwrap().len(), usize::from(version == abandoned));
        }
    });
}

async fn write_off_notice(site: &Site) {
    let system = site.database.with_options(Options::system());
    let write = system.run(async |tx| {
        ledgerline_client::RestoreNotice::abandoned(keys()).write(&tx);
        Ok(())
    });
    write.await.unwrap();
}

#[test]
fn a_write_off_during_an_import_shows_none_of_its_rows_in_the_backup() {
    stage_at_length(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_backup(3600 * SECOND).await;
        let fail = async |writer: &ImportWriter| {
            write_off_notice(&site).await;
            writer.write(&row("k1")).await.and(Err::<(), _>(Error::RestoreGone))
        };
        import(Version(1), true).run(&site.database, fail).await.unwrap_err();
        let locked = site.backed_up().await;
        site.carry_out(&request(Moment::Version(locked), true)).await.unwrap();
        assert_eq!(site.rows().await, [], "it has rows that nobody could read");
    });
}

//! A tenant's rights have a beginning and an end, and its requests are answered rightly while they change.

use futures::future::join_all;
use ledgerline_client::{ChangeFeedError, Error, KeySelector, Options, Tenant};
use ledgerline_protocol::{
    KeyRange, Trust,
    messages::control::{Configure, GetStatus},
    status::{NodeClass, health::is_healthy},
    stored, tenants,
};
use ledgerline_runtime::race;

use ledgerline_sim::{scenario::Scenario, world::Link};
use ledgerline_stories::{
    SECOND,
    inspect::links_between,
    restores::Site,
    sites::Sites,
    stage, stage_at_length,
    tenants::{SECRET, connect, set_tenant, write, writer_of},
};

use super::tenants::assert_denied;

/// The tenant can reach every node, but one node can reach no other.
#[test]
fn a_node_that_is_cut_off_serves_a_revoked_tenant_for_under_two_seconds() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (own, operator, machines) =
            (connect(cluster, "own"), &story.operator.database, cluster.machines());
        for cut_off in &machines {
            operator.reinstate_tenant("own", &writer_of("m/")).await.unwrap();
            let status = GetStatus { forwarded: true };
            let ask = async || own.rpc().call(&cut_off.nodes[0].address, &status).await;
            while ask().await.is_err() {
                cluster.sleep(SECOND / 10).await;
            }
            let others = machines.iter().filter(|it| it.id != cut_off.id);
            let links = others.map(|to| Link { from: cut_off.id, to: to.id });
            let links = Vec::from_iter(links.flat_map(Link::both_ways));
            cluster.network.cut(&links);
            operator.revoke_tenant("own").await.unwrap();
            cluster.sleep(2 * SECOND).await;
            for _ in 0..3 {
                assert!(ask().await.is_err(), "the node still serves the tenant");
            }
            cluster.network.heal(&links);
        }
    });
}

#[test]
fn a_prefixs_new_owner_cannot_read_its_past_and_keeps_that_of_its_old_keys() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (own, operator) = (connect(cluster, "own"), &story.operator.database);
        set_tenant(story, "own", &writer_of("m/own/")).await;
        let start = own.run(|tx| tx.read_version()).await.unwrap();
        write(operator, |tx| tx.set("m/theirs", SECRET)).await.unwrap();
        write(operator, |tx| tx.set("m/own/x", "public")).await.unwrap();
        operator.create_snapshot("old", KeyRange::ALL, 600 * SECOND).await.unwrap();
        write(operator, |tx| tx.set("after the snapshot", "")).await.unwrap();
        let before = own.run(|tx| tx.read_version()).await.unwrap();
        write(operator, |tx| tx.clear("m/theirs")).await.unwrap();
        set_tenant(story, "own", &writer_of("m/")).await;

        let at = |version| {
            let tx = own.begin();
            tx.set_read_version(version);
            tx
        };
        assert_eq!(own.run(|tx| tx.get("m/theirs")).await, Ok(None));
        assert_eq!(at(before).get("m/theirs").await, Err(Error::TooOld));
        assert_eq!(
            at(before).get_range(KeyRange::prefix(b"m/")).await.map(drop),
            Err(Error::TooOld)
        );
        assert_eq!(at(before).get("m/own/x").await, Ok(Some("public".into())));
        let guess = at(before);
        guess.add_read_conflict_key("m/theirs");
        guess.set("m/own/y", "");
        assert_eq!(guess.commit().await.map(drop), Err(Error::TooOld));

        let refused = own.changes(KeyRange::prefix(b"m/"), start).next().await;
        assert!(matches!(refused, Err(ChangeFeedError::TooFarBehind(_))), "{refused:?}");
        let mut feed = own.changes(KeyRange::prefix(b"m/own/"), start);
        while feed.next().await.unwrap().commits.is_empty() {}

        // A snapshot is read from the window at first, and then from its own files.
        for _ in 0..2 {
            let old = own.snapshot("old").await.unwrap();
            assert_denied(old.begin().get_range(KeyRange::prefix(b"m/")).await);
            assert_eq!(
                old.begin().get_range(KeyRange::prefix(b"m/own/")).await.unwrap().rows.len(),
                1
            );
            cluster.sleep(8 * SECOND).await;
        }
        set_tenant(story, "own", &writer_of("m/own/x")).await;
        let old = own.snapshot("old").await.unwrap();
        assert_eq!(old.begin().get("m/own/x").await, Ok(Some("public".into())));
        operator.revoke_tenant("own").await.unwrap();
        operator.reinstate_tenant("own", &writer_of("m/own/x")).await.unwrap();
        set_tenant(story, "own", &writer_of("m/own/x")).await;
        assert_denied(own.snapshot("old").await.unwrap().begin().get("m/own/x").await);
    });
}

#[test]
fn a_tenant_is_told_whether_the_cluster_is_healthy() {
    stage(Scenario::calm(5), async |cluster, story| {
        set_tenant(story, "own", &writer_of("m/")).await;
        let (own, machines) = (connect(cluster, "own"), cluster.machines());
        let is_told = async |health| {
            let node = &machines[0].nodes[0].address;
            let told = own.rpc().call(node, &GetStatus { forwarded: false }).await;
            cluster.sleep(SECOND / 10).await;
            told.is_ok_and(|it| it.available && is_healthy(&it) == health)
        };
        while !is_told(true).await {}
        cluster.cut_power(&machines[4]);
        while !is_told(false).await {}
    });
}

#[test]
fn a_right_that_was_stored_without_a_start_keeps_its_past_when_the_record_changes() {
    stage(Scenario::calm(3), async |cluster, story| {
        let operator = &story.operator.database;
        let (system, record) =
            (operator.with_options(Options::system()), stored::encode(&writer_of("m/")));
        write(&system, |tx| tx.set(tenants::key("own"), &record)).await.unwrap();
        let own = connect(cluster, "own");
        write(&own, |tx| tx.set("m/x", "public")).await.unwrap();
        operator.create_snapshot("old", KeyRange::ALL, 600 * SECOND).await.unwrap();
        set_tenant(story, "own", &Tenant { read: vec!["n/".into()], ..writer_of("m/") }).await;
        let old = own.snapshot("old").await.unwrap();
        assert_eq!(old.begin().get("m/x").await, Ok(Some("public".into())));
        assert_denied(old.begin().get("n/x").await);
    });
}

#[test]
fn a_revoked_name_gets_rights_again_only_if_it_is_reinstated() {
    stage(Scenario::calm(3), async |cluster, story| {
        let (operator, tenant) = (&story.operator.database, writer_of("m/"));
        set_tenant(story, "own", &tenant).await;
        operator.revoke_tenant("own").await.unwrap();
        let refused = operator.set_tenant("own", &tenant).await;
        assert!(matches!(refused, Err(Error::Rejected(_))), "{refused:?}");
        assert_eq!(connect(cluster, "own").run(|tx| tx.get("m/x")).await.unwrap_err().code(), 6000);
        operator.reinstate_tenant("own", &tenant).await.unwrap();
        set_tenant(story, "own", &tenant).await;
        assert_eq!(connect(cluster, "own").run(|tx| tx.get("m/x")).await, Ok(None));
    });
}

#[test]
fn a_client_that_was_refused_is_served_as_soon_as_its_rights_are_confirmed() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (own, operator) = (connect(cluster, "own"), &story.operator.database);
        let nodes = ledgerline_stories::tenants::nodes(story).await;
        for _ in 0..10 {
            assert_eq!(own.run(|tx| tx.get("m/x")).await.unwrap_err().code(), 6000);
            cluster.sleep(SECOND).await;
            let version = operator.reinstate_tenant("own", &writer_of("m/")).await.unwrap();
            assert_eq!(operator.confirm_tenants(version, &nodes).await, []);
            assert_eq!(own.run(|tx| tx.get("m/x")).await, Ok(None));
            operator.revoke_tenant("own").await.unwrap();
            cluster.sleep(2 * SECOND).await;
        }
    });
}

/// Nodes learn of a change at different moments, so one listing may get its rows under two sets of rights.
#[test]
fn a_tenants_map_has_no_hole_or_overlap_while_its_rights_change() {
    ledgerline_stories::play_in_parallel(1..5, |seed| {
        ledgerline_stories::stage_on(seed, Scenario::calm(5), async |cluster, story| {
            let with = |other: &'static str| Tenant { read: vec![other.into()], ..writer_of("m/") };
            set_tenant(story, "own", &with("c/")).await;
            let list = async |_| {
                let own = connect(cluster, "own");
                loop {
                    let map = own.run(|tx| tx.locations(KeyRange::new("c/", "z"))).await.unwrap();
                    assert!(
                        map.windows(2).all(|it| it[0].range.end == it[1].range.begin),
                        "{map:?}"
                    );
                }
            };
            let change = async {
                for other in ["f/", "c/"].repeat(10) {
                    set_tenant(story, "own", &with(other)).await;
                }
            };
            race(change, async { _ = join_all((0..4).map(list)).await }).await;
        });
    });
}

#[test]
fn a_running_client_uses_selectors_within_rights_that_have_changed() {
    stage(Scenario::calm(3), async |cluster, story| {
        for key in ["c/d/1", "c/d/2"] {
            write(&story.operator.database, |tx| tx.set(key, "")).await.unwrap();
        }
        set_tenant(story, "own", &writer_of("m/")).await;
        let own = connect(cluster, "own");
        own.run(|tx| tx.get("m/x")).await.unwrap();
        for prefix in ["c/", "c/d/"] {
            set_tenant(story, "own", &writer_of(prefix)).await;
            let next = own.run(|tx| tx.get_key(KeySelector::first_greater_than("c/d/1"))).await;
            assert_eq!(next, Ok("c/d/2".into()));
        }
        assert_denied(own.run(|tx| tx.get_key(KeySelector::first_greater_than("c/d/2"))).await);
    });
}

#[test]
fn a_selector_that_is_dropped_does_not_get_a_commit_denied() {
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &writer_of("m/")).await;
        let committed = write(&connect(cluster, "own"), |tx| {
            drop(tx.get_key(KeySelector::first_greater_than("m/")));
            tx.set("m/x", "");
        })
        .await;
        assert_eq!(committed, Ok(()));
    });
}

#[test]
fn a_selector_that_is_unfinished_at_the_commit_conflicts_with_just_what_it_reads() {
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &writer_of("m/")).await;
        let own = connect(cluster, "own");
        write(&own, |tx| tx.set("m/c", "")).await.unwrap();
        for (rival, commits) in [("m/d", true), ("m/b", false)] {
            let tx = own.begin();
            tx.read_version().await.unwrap();
            let first = tx.get_key(KeySelector::first_greater_than("m/"));
            write(&own, |tx| tx.set(rival, "")).await.unwrap();
            tx.set("m/x", "");
            match tx.commit().await {
                Ok(_) if commits => assert_eq!(first.await.unwrap(), "m/c"),
                Err(Error::Conflict(_)) if !commits => {}
                outcome => panic!("beside a write of {rival}: {outcome:?}"),
            }
        }
    });
}

#[test]
fn a_tenants_transactions_begin_while_it_scans_a_snapshot_at_its_rate() {
    scan_beside_gets(150, 1_500_000);
    scan_beside_gets(50, 300_000);
}

fn scan_beside_gets(rows: usize, rate: u64) {
    stage(Scenario::calm(3), async move |cluster, story| {
        for part in 0..rows {
            write(&story.operator.database, |tx| tx.set(format!("m/{part}"), [7; 90_000]))
                .await
                .unwrap();
        }
        set_tenant(story, "own", &Tenant { rate: Some(rate), ..writer_of("m/") }).await;
        let (scanner, other) = (connect(cluster, "own"), connect(cluster, "own"));
        let snapshot = scanner.take_snapshot(KeyRange::prefix(b"m/")).await.unwrap();
        let get = async {
            loop {
                let get = other.run(|tx| tx.get("m/none"));
                story
                    .within(4 * SECOND, "serve a get beside the scan", get)
                    .await
                    .unwrap()
                    .unwrap();
                cluster.sleep(SECOND / 2).await;
            }
        };
        let scanned = race(snapshot.begin().get_range(KeyRange::prefix(b"m/")), get).await;
        assert_eq!(scanned.unwrap().rows.len(), rows);
    });
}

#[test]
fn a_tenant_over_its_size_clears_at_once_after_a_large_commit() {
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &Tenant { size: Some(1_000_000), ..writer_of("m/") }).await;
        let own = connect(cluster, "own");
        let fill = async || {
            write(&own, |tx| (0..30).for_each(|it| tx.set(format!("m/{it}"), [7; 50_000])))
                .await
                .unwrap()
        };
        fill().await;
        for _ in 0..50 {
            own.run(|tx| tx.get("m/none")).await.unwrap();
            cluster.sleep(SECOND / 10).await;
        }
        fill().await;
        let clear = write(&own, |tx| tx.clear_range("m/", "m0"));
        story.within(5 * SECOND, "commit a clear", clear).await.unwrap().unwrap();
    });
}

#[test]
fn a_right_that_was_removed_without_its_start_begins_anew() {
    stage(Scenario::calm(3), async |cluster, story| {
        let operator = &story.operator.database;
        set_tenant(story, "own", &writer_of("m/")).await;
        let (system, record) =
            (operator.with_options(Options::system()), stored::encode(&writer_of("n/")));
        write(&system, |tx| tx.set(tenants::key("own"), &record)).await.unwrap();
        operator.create_snapshot("old", KeyRange::ALL, 600 * SECOND).await.unwrap();
        set_tenant(story, "own", &writer_of("m/")).await;
        assert_denied(
            connect(cluster, "own").snapshot("old").await.unwrap().begin().get("m/x").await,
        );
    });
}

#[test]
fn a_tenant_stays_connected_to_a_node_whose_links_are_slow() {
    stage(Scenario::calm(5), async |cluster, story| {
        set_tenant(story, "own", &writer_of("m/")).await;
        let others = Vec::from_iter(cluster.machines().iter().map(|it| it.id));
        let (own, far) = (connect(cluster, "own"), cluster.add_machine(&[NodeClass::Storage]));
        assert!(story.operator.configure(Configure::Exclude(vec![far.name.clone()])).await);
        cluster.sleep(5 * SECOND).await;
        let node = own.rpc().peer(&far.nodes[0].address);
        node.ping().await.unwrap();
        cluster.network.slow_down(&links_between(&far, others), SECOND * 23 / 100);
        cluster.sleep(10 * SECOND).await;
        for _ in 0..100 {
            let ping = story.within(SECOND / 20, "answer the tenant", node.ping());
            assert_eq!(ping.await, Ok(Ok(())));
            cluster.sleep(SECOND / 20).await;
        }
    });
}

#[test]
fn a_backup_has_a_suspended_table_and_its_restore_grants_nothing_unasked() {
    stage(Scenario::calm(3), async |cluster, story| {
        let site = Site::new(cluster, story);
        for name in ["kept", "revoked"] {
            set_tenant(story, name, &writer_of("m/")).await;
        }
        site.database.suspend_tenants().await.unwrap();
        site.start_backup(3600 * SECOND).await;
        site.database.revoke_tenant("revoked").await.unwrap();
        site.backed_up().await;
        let table = site.catalog().await.tenants().await.unwrap();
        assert_eq!(Vec::from_iter(table.tenants.keys()), ["kept"]);
        assert_eq!(Vec::from_iter(&table.revoked), ["revoked"]);

        let sites = Sites::start(cluster, false).await;
        assert!(table.restore(&sites.local(1, Trust::Operator)).await.unwrap());
        let kept = connect(&sites.clusters[1], "kept");
        let refusal = kept.run(|tx| tx.get("m/x")).await.unwrap_err();
        assert!(refusal.to_string().contains("suspended"), "{refusal}");

        site.database.resume_tenants().await.unwrap();
        site.backed_up().await;
        assert!(!site.catalog().await.tenants().await.unwrap().is_suspended);
    });
}

#[test]
fn an_unnamed_snapshot_outlasts_a_renewal_that_was_refused() {
    stage_at_length(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &writer_of("m/")).await;
        let (own, operator) = (connect(cluster, "own"), &story.operator.database);
        let snapshot = own.take_snapshot(KeyRange::prefix(b"m/")).await.unwrap();
        operator.revoke_tenant("own").await.unwrap();
        cluster.sleep(12 * SECOND).await;
        operator.reinstate_tenant("own", &writer_of("m/")).await.unwrap();
        cluster.sleep(70 * SECOND).await;
        let listed = operator.snapshots().await.unwrap();
        let is_kept = listed
            .iter()
            .any(|it| it.snapshot.id == snapshot.record().id && it.snapshot.ended.is_none());
        assert!(is_kept, "the snapshot has ended while it was in use");
    });
}

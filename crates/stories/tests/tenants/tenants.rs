//! Tenants: no reply or effect reaches beyond the caller's rights, and limits hold.

use std::{cell::Cell, fmt::Debug, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_client::{
    ChangeFeedError, Continuity, Database, Error, KeySelector, Options, RestoreNotice, Result,
    Tenant, Transaction,
};
use ledgerline_protocol::{
    ConflictRange, Key, KeyRange, METADATA_VERSION_KEY, Version,
    early_reads::Probes,
    holds::HOLDS,
    messages::{
        control::{Configure, GetMetrics, GetStatus},
        proxy::{GetReadVersion, Priority},
        resolver::AwaitTurn,
    },
    shard_map::SHARDS,
    tenants::TENANTS,
};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::race;

use ledgerline_sim::{cluster::Cluster, scenario::Scenario, story::Story, world::Link};
use ledgerline_stories::{
    SECOND, application,
    inspect::status,
    stage,
    tenants::{SECRET, connect, nodes, set_tenant, write, writer_of},
};

pub(super) fn scenario() -> Scenario {
    let mut scenario = Scenario::calm(5);
    scenario.settings.shard_bytes_max = 16 << 10;
    scenario
}

fn prefix(prefix: &str) -> KeyRange {
    KeyRange::prefix(prefix.as_bytes())
}

#[track_caller]
pub(super) fn assert_denied<T: Debug>(outcome: Result<T>) {
    assert!(matches!(outcome, Err(Error::Denied(_))), "{outcome:?}");
}

/// The tenant `own` writes `m/` and reads `r/`. Others' keys lie around and between those, in many shards.
pub(super) async fn share_cluster(cluster: &Rc<Cluster>, story: &Story) -> Database {
    for (start, word) in
        [("a/", SECRET), ("m/", "public"), ("p/", SECRET), ("r/", "public"), ("z/", SECRET)]
    {
        let fill = |tx: &Transaction| {
            (0..100).for_each(|row| tx.set(format!("{start}{word}{row:03}"), word.repeat(100)))
        };
        write(&story.operator.database, fill).await.unwrap();
    }
    set_tenant(story, "own", &Tenant { read: vec!["r/".into()], ..writer_of("m/") }).await;
    while story.operator.database.run(|tx| tx.locations(KeyRange::USER)).await.unwrap().len() < 15 {
        cluster.sleep(SECOND).await;
    }
    connect(cluster, "own")
}

#[test]
fn a_tenant_reads_and_writes_only_under_its_prefixes() {
    stage(scenario(), async |cluster, story| {
        let own = share_cluster(cluster, story).await;
        for start in ["m/", "r/"] {
            assert_eq!(own.run(|tx| tx.get_range(prefix(start))).await.unwrap().rows.len(), 100);
            let last = own.run(|tx| tx.get_key(KeySelector::last_less_than(prefix(start).end)));
            assert_eq!(last.await.unwrap(), format!("{start}public099"));
        }
        write(&own, |tx| tx.set_versionstamped_key(b"m/0123456789\x02\0\0\0", "")).await.unwrap();

        assert_denied(own.run(|tx| tx.get("m0")).await);
        assert_denied(own.run(|tx| tx.get_range(KeyRange::new("m/", "r0"))).await);
        assert_denied(own.run(|tx| tx.get_key(KeySelector::last_less_than("m/"))).await);
        assert_denied(own.run(|tx| tx.estimated_size(prefix("p/"))).await);
        assert_denied(own.run(|tx| tx.split_points(KeyRange::USER, 1000)).await);
        for range in [TENANTS, HOLDS, KeyRange::SYSTEM] {
            assert_denied(own.with_options(Options::system()).run(|tx| tx.get_range(&range)).await);
        }
        let trespasses: [fn(&Transaction); 7] = [
            |tx| tx.set("r/x", ""),
            |tx| tx.without_write_conflicts().add("a/x", 1),
            |tx| tx.without_write_conflicts().clear_range("m/", "m0\0"),
            |tx| tx.add_read_conflict_key("a/x"),
            |tx| tx.add_write_conflict_key("r/x"),
            |tx| tx.set_versionstamped_value(METADATA_VERSION_KEY, [0; 14]),
            |tx| tx.set_versionstamped_key(b"m/0123456789\0\0\0\0", ""),
        ];
        for trespass in trespasses {
            assert_denied(
                write(&own, |tx| {
                    tx.set("m/beside", "");
                    trespass(tx)
                })
                .await,
            );
        }
        assert_eq!(own.run(|tx| tx.get("m/beside")).await, Ok(None));

        // A stamp of zeros would lie inside this prefix, and a real one does not.
        set_tenant(story, "zeros", &writer_of("\0\0\0\0\0\0\0\0")).await;
        let stamped =
            |tx: &Transaction| tx.without_write_conflicts().set_versionstamped_key([0; 14], "");
        assert_denied(write(&connect(cluster, "zeros"), stamped).await);
    });
}

#[test]
fn a_tenant_learns_no_other_keys_from_maps_status_probes_or_notices() {
    stage(scenario(), async |cluster, story| {
        let (own, operator) = (share_cluster(cluster, story).await, &story.operator.database);
        let shards = own.run(|tx| tx.locations(KeyRange::USER)).await.unwrap();
        assert!(shards.len() > 6 && shards.is_sorted_by(|a, b| a.range.end == b.range.begin));
        let system = own.with_options(Options::system());
        let map = async |tx: Transaction| {
            let backwards = ledgerline_client::Scan::from(SHARDS).reverse();
            Ok((tx.get_range(SHARDS).await?.rows, tx.snapshot().get_range(backwards).await?.rows))
        };
        let (forwards, backwards) = system.run(map).await.unwrap();
        assert!(forwards.len() > 6 && forwards.iter().eq(backwards.iter().rev()));
        assert!(own.run(|tx| tx.split_points(prefix("m/"), 5000)).await.unwrap().len() > 3);

        let before = own.run(|tx| tx.read_version()).await.unwrap();
        for range in [prefix(&format!("z/{SECRET}")), KeyRange::new(format!("a/{SECRET}"), "n")] {
            let notice =
                RestoreNotice { range, version: Version(1), is_finished: false, is_foreign: false };
            write(&operator.with_options(Options::system()), |tx| notice.write(tx)).await.unwrap();
        }
        for (start, is_touched) in [("m/", true), ("r/", false)] {
            let continuity = own.run(async |tx| tx.continuity(&prefix(start), before).await).await;
            assert_eq!(matches!(continuity.unwrap(), Continuity::Restoring), is_touched);
        }

        let (ordinal, mut proven) = (status(story).await.generation, 0);
        for node in &nodes(story).await {
            assert!(own.rpc().call(node, &GetStatus { forwarded: false }).await.unwrap().available);
            assert!(matches!(own.rpc().call(node, &GetMetrics).await, Err(RpcError::Denied(_))));
            let base = own.run(|tx| tx.read_version()).await.unwrap();
            let turn = AwaitTurn {
                ordinal,
                ranges: vec![prefix("r/")],
                seniority: base,
                is_exclusive: true,
                lost_with: base,
                patience: Duration::MAX,
            };
            assert!(matches!(own.rpc().stream(node, &turn).next().await, Err(RpcError::Denied(_))));
            // Most of the nodes relay these.
            for key in ["m/x", "a/x"] {
                let probes = Probes {
                    base,
                    ranges: [ConflictRange::Key(key.as_bytes())].into_iter().collect(),
                };
                let ask = GetReadVersion {
                    ordinal,
                    run: None,
                    priority: Priority::Normal,
                    transactions: 1,
                    patience: GetReadVersion::PATIENCE_MAX,
                    origin: None,
                    probes,
                    confirming: None,
                    is_upkeep: false,
                };
                let proof = own.rpc().call(node, &ask).await.unwrap().unwrap().proof;
                assert!(key == "m/x" || proof.unwritten == 0, "a proof for another's key");
                proven += proof.unwritten & 1;
            }
        }
        assert!(proven > 0);
    });
}

#[test]
fn a_tenants_feeds_holds_and_snapshots_are_its_own() {
    stage(scenario(), async |cluster, story| {
        let (own, operator) = (share_cluster(cluster, story).await, &story.operator.database);
        let start = own.run(|tx| tx.read_version()).await.unwrap();
        let start = own.position_at(start).await.unwrap();
        let denied = own.changes(KeyRange::USER, start).next().await;
        assert!(matches!(denied, Err(ChangeFeedError::Cluster(Error::Denied(_)))), "{denied:?}");
        operator.hold_changes("sync", start).await.unwrap();
        own.hold_changes("sync", start).await.unwrap();
        own.release_changes("sync").await.unwrap();
        let holds = operator.with_options(Options::system()).run(|tx| tx.get_range(HOLDS)).await;
        assert_eq!(holds.unwrap().rows.len(), 1);

        let keep = 600 * SECOND;
        operator.create_snapshot("all", KeyRange::ALL, keep).await.unwrap();
        operator.create_snapshot(SECRET, prefix(&format!("a/{SECRET}")), keep).await.unwrap();
        operator
            .create_snapshot("wide", KeyRange::new(format!("a/{SECRET}"), "n"), keep)
            .await
            .unwrap();
        let _others = operator.take_snapshot(prefix("m/")).await.unwrap();
        let unnamed = own.take_snapshot(KeyRange::ALL).await.unwrap();
        assert_denied(own.take_snapshot(prefix("a/")).await.map(drop));
        assert_eq!(own.snapshots().await.unwrap().len(), 2);

        write(operator, |tx| tx.set("", SECRET)).await.unwrap();
        write(operator, |tx| tx.clear_range(format!("a/{SECRET}"), format!("z/{SECRET}")))
            .await
            .unwrap();
        let end = own.run(|tx| tx.read_version()).await.unwrap();
        for (range, expected) in [(prefix("m/"), 1), (KeyRange::single(b""), 0)] {
            let (mut feed, mut commits, mut through) = (own.changes(range, start), 0, Version(0));
            while through < end {
                let changes = feed.next().await.unwrap();
                (commits, through) = (commits + changes.commits.len(), changes.through);
            }
            assert_eq!(commits, expected);
        }
        cluster.sleep(8 * SECOND).await;
        for snapshot in [unnamed, own.snapshot("all").await.unwrap()] {
            assert_eq!(snapshot.begin().get_range(prefix("m/")).await.unwrap().rows.len(), 100);
            assert_denied(snapshot.begin().get_range(KeyRange::USER).await);
        }
    });
}

#[test]
fn narrowed_and_revoked_rights_end_feeds_and_watches_within_two_seconds() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (own, operator) = (connect(cluster, "own"), &story.operator.database);
        for is_revoked in [true, false] {
            assert_eq!(own.run(|tx| tx.get("m/x")).await.unwrap_err().code(), 6000);
            operator.reinstate_tenant("own", &writer_of("m/")).await.unwrap();
            set_tenant(story, "own", &writer_of("m/")).await;
            cluster.sleep(3 * SECOND).await;
            let watch = own.run(async |tx| Ok(tx.watch("m/x"))).await.unwrap();
            let mut feed =
                own.changes(prefix("m/"), own.run(|tx| tx.read_version()).await.unwrap());
            let ended = async {
                let feed = async { while feed.next().await.is_ok() {} };
                let writes = async { while write(&own, |tx| tx.set("m/y", "")).await.is_ok() {} };
                assert_eq!(futures::join!(watch, feed, writes).0.unwrap_err().code(), 6000);
            };
            let is_changed = Cell::new(false);
            let change = async {
                cluster.sleep(SECOND).await;
                is_changed.set(true);
                match is_revoked {
                    true => operator.revoke_tenant("own").await.unwrap(),
                    false => operator.set_tenant("own", &writer_of("n/")).await.unwrap(),
                };
                cluster.sleep(2 * SECOND).await;
                panic!("the tenant has not been told after two seconds");
            };
            race(ended, change).await;
            assert!(is_changed.get());
        }
        write(&own, |tx| tx.set("n/x", "")).await.unwrap();
    });
}

#[test]
fn rights_hold_while_machines_fail_and_resolvers_divide_the_keys() {
    stage(scenario(), async |cluster, story| {
        let (own, operator) = (share_cluster(cluster, story).await, &story.operator.database);
        let others = async {
            for row in 0.. {
                let fill = |tx: &Transaction| {
                    (0..20).for_each(|it| tx.set(format!("p/{SECRET}{it}/{}", row % 10), SECRET))
                };
                write(operator, fill).await.unwrap();
                cluster.sleep(SECOND / 100).await;
            }
        };
        let tenant = async {
            loop {
                assert_eq!(own.run(|tx| tx.get_range(prefix("r/"))).await.unwrap().rows.len(), 100);
                own.run(|tx| tx.locations(KeyRange::USER)).await.unwrap();
                assert_denied(own.run(|tx| tx.get_range(prefix("p/"))).await);
                assert_denied(write(&own, |tx| tx.clear_range("a", "z")).await);
                cluster.sleep(SECOND / 20).await;
            }
        };
        let faults = async {
            cluster.sleep(3 * SECOND).await;
            assert!(story.operator.configure(Configure::Resolvers(Some(3))).await);
            for machine in cluster.machines() {
                cluster.sleep(3 * SECOND).await;
                cluster.cut_power(&machine);
                cluster.sleep(2 * SECOND).await;
                cluster.restore_power(&machine);
            }
        };
        let has_secret_bound =
            operator.view().wait_until(|view| format!("{view:?}").contains(SECRET));
        race(race(others, tenant), async { _ = futures::join!(faults, has_secret_bound) }).await;
    });
}

#[test]
fn a_node_that_misses_a_revocation_is_named_and_catches_up() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (own, operator, machines) =
            (connect(cluster, "own"), &story.operator.database, cluster.machines());
        set_tenant(story, "own", &writer_of("m/")).await;
        let nodes = Vec::from_iter(machines.iter().map(|it| it.nodes[0].address.clone()));
        for node in &nodes {
            own.rpc().peer(node).ping().await.unwrap();
        }
        let links = machines[1..].iter().map(|to| Link { from: machines[0].id, to: to.id });
        let links = Vec::from_iter(links.flat_map(Link::both_ways));
        cluster.network.cut(&links);
        cluster.cut_power(&machines[1]);
        let version = operator.revoke_tenant("own").await.unwrap();
        assert_eq!(operator.confirm_tenants(version, &nodes).await, nodes[..2]);
        cluster.network.heal(&links);
        cluster.restore_power(&machines[1]);
        while !operator.confirm_tenants(version, &nodes).await.is_empty() {}
        for node in &nodes {
            let ask =
                async || own.rpc().call(node, &GetStatus { forwarded: true }).await.unwrap_err();
            while !matches!(ask().await, RpcError::Refused(_)) {
                cluster.sleep(SECOND / 10).await;
            }
        }
    });
}

#[test]
fn nodes_that_serve_only_tenants_refuse_other_clients() {
    let mut scenario = Scenario::calm(3);
    scenario.settings.serves_only_tenants = true;
    stage(scenario, async |cluster, story| {
        set_tenant(story, "own", &writer_of("m/")).await;
        assert_eq!(connect(cluster, "own").run(|tx| tx.get("m/x")).await, Ok(None));
        let refused = application(cluster).run(|tx| tx.get("m/x")).await;
        assert!(matches!(refused, Err(Error::Refused(_))), "{refused:?}");
    });
}

#[test]
fn tagged_commits_are_counted_under_their_tag_and_under_their_tenant() {
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &writer_of("m/")).await;
        let (own, tag) = (connect(cluster, "own"), Some(ledgerline_client::Tag::new("export")));
        for tag in [None, tag, tag] {
            let tagged = own.with_options(Options { tag, ..Options::default() });
            write(&tagged, |tx| tx.set("m/x", "")).await.unwrap();
        }
        let mut commits = std::collections::BTreeMap::new();
        for node in &nodes(story).await {
            let metrics = story.operator.database.rpc().call(node, &GetMetrics).await.unwrap();
            for (name, usage) in metrics.clients.iter().filter(|(it, _)| it.tenant.is_some()) {
                *commits.entry(name.tag).or_insert(0) += usage.commits;
            }
        }
        assert_eq!(commits, [(None, 3), (tag, 2)].into());
    });
}

/// The bytes a second that the tenant's clients on four hosts get through, over `length`.
async fn flood(cluster: &Cluster, tenant: &str, length: Duration) -> f64 {
    let (hosts, bytes) = ([(); 4].map(|()| connect(cluster, tenant)), Cell::new(0));
    let work = async |worker: usize| {
        let key = Key::from(format!("{tenant}/{worker}"));
        loop {
            let moved = hosts[worker % 4].run(async |tx| {
                let read = tx.get(&key).await?.map_or(0, |value| value.len());
                tx.set(&key, [7; 5000]);
                Ok(read + 5000)
            });
            let moved = moved.await.unwrap();
            bytes.update(|sum| sum + moved);
        }
    };
    race(async { _ = join_all((0..16).map(work)).await }, cluster.sleep(length)).await;
    bytes.get() as f64 / length.as_secs_f64()
}

#[test]
fn a_tenants_rate_holds_across_its_hosts_and_the_nodes() {
    stage(Scenario::calm(5), async |cluster, story| {
        set_tenant(story, "m", &Tenant { rate: Some(500_000), ..writer_of("m/") }).await;
        let rate = flood(cluster, "m", 30 * SECOND).await;
        assert!((450_000.0..550_000.0).contains(&rate), "{rate} bytes a second");
    });
}

#[test]
fn a_tenant_over_its_size_gets_a_trickle_until_it_has_cleared_keys() {
    stage(Scenario::calm(5), async |cluster, story| {
        set_tenant(story, "m", &Tenant { size: Some(1_000_000), ..writer_of("m/") }).await;
        let own = connect(cluster, "m");
        let fill =
            |tx: &Transaction| (0..60).for_each(|it| tx.set(format!("m/big/{it}"), [1; 50_000]));
        write(&story.operator.database, fill).await.unwrap();
        flood(cluster, "m", SECOND).await;
        let trickle = flood(cluster, "m", 5 * SECOND).await;
        assert!((1.0..350_000.0).contains(&trickle), "{trickle} bytes a second");
        write(&own, |tx| tx.clear_range("m/big/", "m/big0")).await.unwrap();
        while flood(cluster, "m", SECOND / 2).await < 10.0 * trickle {}
    });
}

//! One tenant cannot use up what all need, or pass its rate.

use std::cell::Cell;

use futures::future::{join, join_all};
use ledgerline_client::Tenant;
use ledgerline_protocol::KeyRange;
use ledgerline_runtime::race;

use ledgerline_sim::scenario::Scenario;
use ledgerline_stories::{
    SECOND, stage, stage_at_length,
    tenants::{connect, set_tenant, write, writer_of},
};

#[test]
fn one_tenant_cannot_take_all_holds() {
    stage(Scenario::calm(3), async |cluster, story| {
        let mut granted = Vec::new();
        for (name, wanted) in [("greedy", 260), ("other", 10)] {
            set_tenant(story, name, &writer_of("m/")).await;
            let tenant = &connect(cluster, name);
            let (version, mut held) = (tenant.run(|tx| tx.read_version()).await.unwrap(), 0);
            for first in (0..wanted).step_by(10) {
                let hold = async |it: i32| tenant.hold_changes(&it.to_string(), version).await;
                held += join_all((first..first + 10).map(hold)).await.iter().flatten().count();
            }
            tenant.hold_changes("0", version).await.expect("cannot move a hold");
            granted.push(held);
        }
        assert_eq!(granted, [170, 10]);
    });
}

#[test]
fn a_tenant_cannot_pass_its_share_by_moving_broken_holds() {
    let mut scenario = Scenario::calm(3);
    (scenario.settings.log_retention_versions, scenario.settings.hold_limit) =
        (10_000_000, 20 * SECOND);
    stage(scenario, async |cluster, story| {
        set_tenant(story, "greedy", &writer_of("m/")).await;
        let tenant = &connect(cluster, "greedy");
        let place = async |names: std::ops::Range<i32>| {
            let (version, mut held) = (tenant.run(|tx| tx.read_version()).await.unwrap(), 0);
            for name in names {
                held += usize::from(tenant.hold_changes(&name.to_string(), version).await.is_ok());
            }
            held
        };
        assert_eq!(place(0..100).await, 100);
        cluster.sleep(25 * SECOND).await;
        assert_eq!(place(100..200).await + place(0..100).await, 170);
    });
}

#[test]
fn one_tenant_cannot_take_all_unnamed_snapshots() {
    stage(Scenario::calm(3), async |cluster, story| {
        let (mut taken, mut totals) = (Vec::new(), Vec::new());
        for name in ["first", "second", "third"] {
            set_tenant(story, name, &writer_of("m/")).await;
            let tenant = connect(cluster, name);
            while let Ok(snapshot) = tenant.take_snapshot(KeyRange::prefix(b"m/")).await {
                taken.push(snapshot);
            }
            totals.push(taken.len());
        }
        assert_eq!(totals, [4, 5, 6]);
        for snapshot in taken {
            snapshot.delete().await.unwrap();
        }
        connect(cluster, "first").take_snapshot(KeyRange::prefix(b"m/")).await.unwrap();
    });
}

#[test]
fn an_open_feed_keeps_to_its_tenants_rate_and_lets_its_transactions_pass() {
    const RATE: usize = 200_000;
    stage(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &Tenant { rate: Some(RATE as u64), ..writer_of("m/") }).await;
        let own = connect(cluster, "own");
        let start = own.run(|tx| tx.read_version()).await.unwrap();
        let (mut feed, mut bytes) = (own.changes(KeyRange::prefix(b"m/"), start), 0);
        let follow = async {
            loop {
                let commits = feed.next().await.unwrap().commits;
                bytes += commits.iter().map(|it| it.mutations.packed().len()).sum::<usize>();
            }
        };
        let get = async {
            loop {
                let get = story.within(4 * SECOND, "serve a get", own.run(|tx| tx.get("m/none")));
                get.await.unwrap().unwrap();
                cluster.sleep(SECOND / 2).await;
            }
        };
        let write_thrice_the_rate = async {
            for _ in 0..200 {
                write(&story.operator.database, |tx| tx.set("m/x", [7; 30_000])).await.unwrap();
                cluster.sleep(SECOND / 20).await;
            }
        };
        race(write_thrice_the_rate, race(follow, get)).await;
        assert!((6 * RATE..16 * RATE).contains(&bytes), "it got {bytes} bytes in ten seconds");
    });
}

#[test]
fn many_busy_feeds_let_their_tenants_transactions_begin() {
    stage(Scenario::calm(5), async |cluster, story| {
        set_tenant(story, "own", &Tenant { rate: Some(200_000), ..writer_of("m/") }).await;
        let own = connect(cluster, "own");
        let start = own.run(|tx| tx.read_version()).await.unwrap();
        let follow = async |_| {
            let mut feed = connect(cluster, "own").changes(KeyRange::prefix(b"m/"), start);
            loop {
                feed.next().await.unwrap();
            }
        };
        let load = async {
            loop {
                write(&story.operator.database, |tx| tx.set("m/x", [7; 10_000])).await.unwrap();
                cluster.sleep(SECOND / 20).await;
            }
        };
        let get = async {
            for _ in 0..20 {
                cluster.sleep(SECOND / 2).await;
                let get = story.within(6 * SECOND, "serve a get", own.run(|tx| tx.get("m/none")));
                get.await.unwrap().unwrap();
            }
        };
        race(get, race(load, async { _ = join_all((0..6).map(follow)).await })).await;
    });
}

#[test]
fn a_feed_keeps_up_with_a_tenant_that_commits_all_that_its_rate_allows() {
    stage(Scenario::calm(5), async |cluster, story| {
        set_tenant(story, "own", &Tenant { rate: Some(200_000), ..writer_of("m/") }).await;
        let (own, written) = (connect(cluster, "own"), Cell::new(0));
        let start = own.run(|tx| tx.read_version()).await.unwrap();
        let (mut feed, mut seen) = (own.changes(KeyRange::prefix(b"m/"), start), 0);
        let follow = async {
            loop {
                let commits = feed.next().await.unwrap().commits;
                seen += commits.iter().flat_map(|it| it.mutations.iter()).count();
            }
        };
        let flood = async |_| loop {
            write(&own, |tx| tx.set("m/x", [7; 5_000])).await.unwrap();
            written.update(|it| it + 1);
        };
        let floods = async { _ = join_all((0..8).map(flood)).await };
        race(cluster.sleep(30 * SECOND), race(follow, floods)).await;
        let written = written.get();
        assert!(written > 300 && seen > written * 3 / 4, "it got {seen} of {written} commits");
    });
}

#[test]
fn a_tenants_commits_slow_down_to_what_its_many_feeds_can_follow() {
    stage_at_length(Scenario::calm(3), async |cluster, story| {
        set_tenant(story, "own", &Tenant { rate: Some(200_000), ..writer_of("m/") }).await;
        let (own, written) = (connect(cluster, "own"), Cell::new(0));
        let (start, seen) = (own.run(|tx| tx.read_version()).await.unwrap(), Cell::new(0));
        let follow = async |_| {
            let mut feed = connect(cluster, "own").changes(KeyRange::prefix(b"m/"), start);
            loop {
                let changes = feed.next().await.expect("a feed falls behind");
                seen.update(|it| {
                    it + changes.commits.iter().flat_map(|it| it.mutations.iter()).count()
                });
            }
        };
        let flood = async |writer: u8| loop {
            _ = write(&own, |tx| tx.set([b'm', b'/', writer], [7; 2_000])).await;
            written.update(|it| it + 1);
        };
        let all = join(join_all((0..16).map(follow)), join_all((0..16).map(flood)));
        race(cluster.sleep(60 * SECOND), async { _ = all.await }).await;
        let (written, seen) = (written.get(), seen.get() / 16);
        assert!(written > 100 && seen > written * 2 / 3, "each got {seen} of {written} commits");
    });
}

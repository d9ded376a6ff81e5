//! A table of tenants that is older or newer than the rows beside it shows no tenant another's rows.

use std::{collections::BTreeMap, convert::Infallible, rc::Rc};

use ledgerline_backup::restore::{ImportWriter, Moment, Request};
use ledgerline_client::{Database, Options, Tenant};
use ledgerline_protocol::{KeyRange, Trust, Version};
use ledgerline_runtime::race;

use ledgerline_sim::cluster::Cluster;
use ledgerline_stories::{
    SECOND,
    restores::{Site, import, request},
    sites::Sites,
    stage_at_length,
    tenants::{SECRET, connect, write, writer_of},
};

use super::scenario;

/// The network fails the run if any byte sent to this client spells [`SECRET`].
pub fn connect_locally(cluster: &Cluster, tenant: &str) -> Database {
    let machine = cluster.network.add_machine_of(tenant, SECRET);
    let runtime = cluster.director.runtime(&cluster.network, machine, Trust::Client);
    Database::connect_to_site(runtime, &cluster.file())
}

/// Starts two sites, which both have the tenants `old` and `kept`.
async fn start(cluster: &Rc<Cluster>) -> (Sites, [Database; 2]) {
    let sites = Sites::start(cluster, false).await;
    let operators = [0, 1].map(|site| sites.local(site, Trust::Operator));
    operators[0].set_tenant("old", &writer_of("t/")).await.unwrap();
    operators[0].set_tenant("kept", &writer_of("kept/")).await.unwrap();
    sites.attach(1).await;
    (sites, operators)
}

async fn pass_prefix_on(sites: &Sites, primary: &Database) {
    primary.revoke_tenant("old").await.unwrap();
    sites.sleep(2 * SECOND).await;
    write(primary, |tx| (0..9).for_each(|row| tx.set(format!("t/{row}"), SECRET))).await.unwrap();
}

async fn keep_reading(sites: &Sites, reader: &Database) -> Infallible {
    let reader = reader.with_options(Options { timeout: Some(SECOND), ..Options::default() });
    loop {
        _ = reader.begin().get_range(KeyRange::prefix(b"t/")).await;
        sites.sleep(SECOND / 200).await;
    }
}

/// `old` reads at `site` throughout `events`, and afterwards only `kept` is served there.
async fn read_during(sites: &Sites, site: usize, events: impl Future<Output = ()>) {
    let [old, kept] = ["old", "kept"].map(|name| connect_locally(&sites.clusters[site], name));
    let events = async {
        events.await;
        sites.sleep(3 * SECOND).await;
    };
    race(events, async { match keep_reading(sites, &old).await {} }).await;
    assert_eq!(old.run(|tx| tx.get("t/0")).await.unwrap_err().code(), 6000);
    assert_eq!(kept.run(|tx| tx.get("kept/0")).await, Ok(None));
}

#[test]
fn a_site_that_is_seeded_again_shows_a_revoked_tenant_no_new_row() {
    stage_at_length(scenario(), async |cluster, _| {
        let (sites, [primary, _]) = start(cluster).await;
        for _ in 0..3 {
            sites.admin(0).detach(false).await.unwrap();
            sites.sleep(SECOND).await;
            pass_prefix_on(&sites, &primary).await;
            read_during(&sites, 1, sites.attach(1)).await;
            write(&primary, |tx| tx.clear_range("t/", "t0")).await.unwrap();
            primary.reinstate_tenant("old", &writer_of("t/")).await.unwrap();
            sites.sleep(2 * SECOND).await;
        }
    });
}

#[test]
fn a_standby_that_catches_up_shows_a_revoked_tenant_no_new_row() {
    catch_up(async |_| {});
}

#[test]
fn a_standby_that_catches_up_feeds_a_revoked_tenant_no_new_row() {
    catch_up(async |old| {
        let mut feed =
            old.changes(KeyRange::prefix(b"t/"), old.run(|tx| tx.read_version()).await.unwrap());
        while feed.next().await.is_ok() {}
    });
}

fn catch_up(follow: impl AsyncFn(&Database) + 'static) {
    stage_at_length(scenario(), async move |cluster, _| {
        let (sites, [primary, _]) = start(cluster).await;
        let old = connect_locally(&sites.clusters[1], "old");
        assert_eq!(old.run(|tx| tx.get("t/0")).await, Ok(None));
        let cut = async {
            sites.sleep(SECOND).await;
            cluster.network.cut(&sites.between_nodes());
            pass_prefix_on(&sites, &primary).await;
            cluster.network.heal(&sites.between_nodes());
            sites.sleep(3 * SECOND).await;
        };
        futures::join!(follow(&old), read_during(&sites, 1, cut));
    });
}

#[test]
fn a_backup_takes_no_table_of_tenants_from_the_seeding_of_its_site() {
    let mut scenario = scenario();
    scenario.settings.hold_limit = 3600 * SECOND;
    stage_at_length(scenario, async |cluster, _| {
        let (sites, [database, successor]) = start(cluster).await;
        let site = Site { cluster: cluster.clone(), database };
        site.start_backup(3600 * SECOND).await;
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        successor.revoke_tenant("old").await.unwrap();
        sites.restore_power(0);
        sites.until_stopped(0).await;
        cluster.network.cut(&sites.between_nodes());
        sites.begin_attaching(0).await;
        // Seeding ends with the table, and not during an import.
        let change_while_seeding = async |_: &ImportWriter| {
            cluster.network.heal(&sites.between_nodes());
            sites.sleep(5 * SECOND).await;
            successor.set_tenant("new", &writer_of("new/")).await.unwrap();
            sites.sleep(8 * SECOND).await;
            assert_eq!(sites.record(0).await.exact_from, None, "the seeding has ended");
            Ok::<_, ledgerline_backup::Error>(())
        };
        import(Version(1), true).run(&successor, change_while_seeding).await.unwrap();
        sites.until_ready(0).await;
        site.backed_up().await;
        let table = site.catalog().await.tenants().await.unwrap();
        assert_eq!(Vec::from_iter(table.tenants.keys()), ["kept", "new"]);
    });
}

#[test]
fn a_restore_of_an_earlier_version_shows_no_tenant_rows_from_before_its_right() {
    stage_at_length(scenario(), async |cluster, story| {
        let (site, sites) = (Site::new(cluster, story), Sites::start(cluster, false).await);
        let set = async |name, prefix| site.database.set_tenant(name, &writer_of(prefix)).await;
        set("kept", "kept/").await.unwrap();
        set("widened", "w/own/").await.unwrap();
        site.start_backup(3600 * SECOND).await;
        site.write(|tx| ["kept/x", "t/x", "w/own/x", "w/x"].iter().for_each(|it| tx.set(it, "")))
            .await;
        let moment = Moment::Version(site.backed_up().await);
        site.write(|tx| ["t/x", "w/x"].iter().for_each(|it| tx.clear(it))).await;
        for (name, prefix) in [("heir", "t/"), ("widened", "w/"), ("fresh", "fresh/")] {
            set(name, prefix).await.unwrap();
        }
        site.backed_up().await;

        let database = sites.local(1, Trust::Operator);
        let target = Site { cluster: cluster.clone(), database };
        let all = Request { range: KeyRange::USER, ..request(moment, false) };
        target.carry_out(&all).await.unwrap();
        let expected = [("fresh", "fresh/"), ("kept", "kept/"), ("widened", "w/own/")];
        let expected = expected.map(|(name, prefix)| (name.into(), writer_of(prefix)));
        assert_eq!(target.database.tenants().await, Ok(BTreeMap::<_, Tenant>::from(expected)));
    });
}

#[test]
fn a_tenant_added_after_a_failover_finds_the_primary_with_the_old_file() {
    stage_at_length(scenario(), async |cluster, _| {
        let (sites, [_, successor]) = start(cluster).await;
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        successor.set_tenant("new", &writer_of("new/")).await.unwrap();
        sites.restore_power(0);
        sites.until_stopped(0).await;
        let read = connect(cluster, "new").run(|tx| tx.get("new/x")).await;
        assert!(read.is_ok(), "the replaced site has turned a valid tenant away: {read:?}");
    });
}

#[test]
fn a_tenant_revoked_after_a_failover_is_refused_with_the_old_file() {
    stage_at_length(scenario(), async |cluster, _| {
        let (sites, [_, successor]) = start(cluster).await;
        let version = sites.local(0, Trust::Operator).revoke_tenant("kept").await.unwrap();
        assert_eq!(sites.application(0).replicated(version).await, Ok(true));
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        successor.revoke_tenant("old").await.unwrap();
        sites.restore_power(0);
        sites.until_stopped(0).await;
        let (old, kept) = (connect(cluster, "old"), connect(cluster, "kept"));
        for client in
            [&old, &kept, &connect(cluster, "stranger"), &connect_locally(cluster, "stranger")]
        {
            let read = client.runtime().timeout(10 * SECOND, client.run(|tx| tx.get("t/x"))).await;
            assert_eq!(read.expect("a tenant without rights only waits").unwrap_err().code(), 6000);
        }
        assert!(
            kept.view().get().is_none(),
            "a site has shown a view to a name that it knows as revoked"
        );
        successor.reinstate_tenant("old", &writer_of("t/")).await.unwrap();
        sites.sleep(2 * SECOND).await;
        assert_eq!(old.run(|tx| tx.get("t/x")).await, Ok(None));
    });
}

#[test]
fn a_tenant_finds_the_primary_with_the_file_of_a_standby_that_is_being_seeded() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.local(0, Trust::Operator).set_tenant("kept", &writer_of("t/")).await.unwrap();
        cluster.network.cut(&sites.between_nodes());
        sites.begin_attaching(1).await;
        let read = connect(&sites.clusters[1], "kept").run(|tx| tx.get("t/x")).await;
        assert_eq!(read, Ok(None), "the standby has turned a valid tenant away");
    });
}

#[test]
fn a_stopped_site_takes_no_snapshot_for_a_name_that_is_no_tenant() {
    stage_at_length(scenario(), async |cluster, _| {
        let (sites, _) = start(cluster).await;
        sites.admin(1).detach(true).await.unwrap();
        sites.sleep(2 * SECOND).await;
        let [kept, stranger] =
            ["kept", "stranger"].map(|name| connect_locally(&sites.clusters[1], name));
        assert!(stranger.take_snapshot(KeyRange::USER).await.is_err(), "a stranger has a snapshot");
        kept.take_snapshot(KeyRange::prefix(b"kept/")).await.unwrap();
    });
}

//! Backups, restores and imports at a site that has a standby, or becomes one.

use std::{future::pending, rc::Rc};

use futures::future::join;
use ledgerline_backup::{
    Error, job,
    restore::{ImportWriter, Moment, abandon, restore},
};
use ledgerline_protocol::{KeyRange, Trust, Version};
use ledgerline_runtime::{Signal, race};

use ledgerline_sim::cluster::Cluster;
use ledgerline_stories::{
    SECOND,
    restores::{Site, import, request, row},
    sites::Sites,
    stage, stage_at_length,
};

use super::{assert_same_rows, scenario};

#[test]
fn a_restore_ends_if_a_standby_is_attached_while_it_verifies() {
    stage(scenario(), async |cluster, story| {
        let (site, sites) = (Site::new(cluster, story), Sites::start(cluster, false).await);
        site.start_backup(3600 * SECOND).await;
        let (catalog, request) = (site.catalog().await, request(Moment::Newest, true));
        cluster.bucket.limit_file_reads(Some(0));
        let attach = async {
            cluster.sleep(SECOND).await;
            sites.attach(1).await;
            cluster.bucket.limit_file_reads(None);
        };
        let (outcome, ()) = join(restore(&site.database, &catalog, &request, drop), attach).await;
        assert!(matches!(outcome, Err(Error::CannotRestore(why)) if why.contains("standby")));
    });
}

#[test]
fn an_import_reaches_the_standby_and_a_site_that_fails_in_one_can_rejoin() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let [primary, standby] = [0, 1].map(|site| sites.local(site, Trust::Operator));
        let refusal = import(Version(1), true).run(&standby, async |_| Ok(())).await;
        assert!(matches!(refusal, Err(Error::CannotRestore(_))), "{refusal:?}");
        let load = async |writer: &ImportWriter| {
            sites.until_ready(1).await;
            let refusal = sites.admin(1).switch_over().await.unwrap_err().to_string();
            assert!(refusal.contains("import is unfinished"), "{refusal}");
            writer.write(&row("k1")).await
        };
        import(Version(1), true).run(&primary, load).await.unwrap();
        assert_same_rows(&sites).await;

        let is_locked = Signal::new(false);
        let stall = async |_: &ImportWriter| {
            is_locked.set(true);
            pending::<Result<(), Error>>().await
        };
        let stalled = async { import(Version(1), true).run(&primary, stall).await.unwrap() };
        race(stalled, is_locked.wait_until(|it| *it)).await;
        fail_over_and_rejoin(&sites, async {
            abandon(&standby, &KeyRange::USER).await.map(drop).unwrap()
        })
        .await;
        assert_same_rows(&sites).await;
    });
}

/// Returns a version that only the new primary has given out.
async fn fail_over_and_rejoin(sites: &Sites, between: impl Future<Output = ()>) -> Version {
    sites.cut_power(0);
    let admin = sites.admin(1);
    sites.persist(async || admin.fail_over(false).await).await;
    let version = sites.application(1).run(|tx| tx.read_version()).await.unwrap();
    between.await;
    sites.restore_power(0);
    sites.attach(0).await;
    version
}

#[test]
fn a_backup_offers_no_version_from_the_seeding_of_its_site() {
    let mut scenario = scenario();
    scenario.settings.hold_limit = 3600 * SECOND;
    stage_at_length(scenario, async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let site = Site { cluster: cluster.clone(), database: sites.local(0, Trust::Operator) };
        sites.attach(1).await;
        site.start_backup(3600 * SECOND).await;
        let before = site.backed_up().await;
        let missed = fail_over_and_rejoin(&sites, async {}).await;
        let seeding = sites.record(0).await.exact_from.unwrap().minus(1);
        let after = site.backed_up().await;
        let windows = site.catalog().await.windows();
        let offers = |version| windows.iter().any(|window| window.contains(&version));
        assert_eq!([before, missed, seeding].map(offers), [true, false, false]);
        assert!(*windows[windows.len() - 1].end() >= after);
    });
}

#[test]
fn a_standby_shows_nothing_of_an_import_until_it_has_finished() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let [primary, standby] = [0, 1].map(|site| sites.local(site, Trust::Operator));
        let load = async |writer: &ImportWriter| {
            writer.write(&row("k1")).await?;
            sites.sleep(5 * SECOND).await;
            let read = standby.begin().get("k1").await;
            assert!(!matches!(read, Ok(Some(_))), "the standby shows keys half imported");
            writer.write(&row("k2")).await
        };
        import(Version(1), true).run(&primary, load).await.unwrap();
    });
}

/// A standby that is seeded, and has a backup.
async fn backed_up_standby(cluster: &Rc<Cluster>) -> (Sites, Site) {
    let sites = Sites::start(cluster, false).await;
    sites.attach(1).await;
    let site = Site { cluster: cluster.clone(), database: sites.local(1, Trust::Operator) };
    site.start_backup(3600 * SECOND).await;
    sites.sleep(2 * SECOND).await;
    (sites, site)
}

#[test]
fn a_time_at_which_a_standby_lagged_gives_all_that_was_committed_by_then() {
    stage_at_length(scenario(), async |cluster, _| {
        let (sites, site) = backed_up_standby(cluster).await;
        let links = sites.between_nodes();
        for _ in 0..16 {
            cluster.network.slow_down(&links, SECOND / 20);
            sites.sleep(SECOND / 2).await;
        }
        sites.sleep(3 * SECOND).await;
        let committed = super::mishaps::set(&sites.local(0, Trust::Operator), "k").await;
        sites.sleep(SECOND / 3).await;
        let time = site.now();
        sites.sleep(5 * SECOND).await;
        cluster.network.speed_up(&links, 16 * SECOND / 20);
        sites.sleep(10 * SECOND).await;
        site.backed_up().await;
        let version = match site.catalog().await.version_at(time).await {
            Err(Error::TimeInDoubt { to, .. }) => to,
            found => found.unwrap(),
        };
        assert!(version >= committed, "it is {:?} early", committed.time_since(version));
    });
}

#[test]
fn the_backup_of_a_standby_that_gets_nothing_falls_behind() {
    stage_at_length(scenario(), async |cluster, _| {
        let (sites, site) = backed_up_standby(cluster).await;
        cluster.network.cut(&sites.between_nodes());
        sites.sleep(20 * SECOND).await;
        let mut status = job::status(&site.database).await.unwrap().unwrap();
        status.add_standby_lag(&site.database).await;
        assert!(status.lag() > Some(19 * SECOND), "it seems {:?} behind", status.lag());
    });
}

#[test]
fn the_backup_of_a_stopped_site_falls_behind() {
    stage_at_length(scenario(), async |cluster, _| {
        let (sites, site) = backed_up_standby(cluster).await;
        cluster.network.cut(&sites.between_nodes());
        sites.admin(1).detach(true).await.unwrap();
        sites.sleep(20 * SECOND).await;
        let mut status = job::status(&site.database).await.unwrap().unwrap();
        status.add_standby_lag(&site.database).await;
        assert!(status.lag() > Some(19 * SECOND), "the backup seems fresh");
    });
}

#[test]
fn the_backup_of_a_stopped_site_restores_no_later_time() {
    stage_at_length(scenario(), async |cluster, _| {
        let (sites, site) = backed_up_standby(cluster).await;
        site.backed_up().await;
        let before = site.now();
        sites.sleep(2 * SECOND).await;
        sites.admin(1).detach(true).await.unwrap();
        super::mishaps::set(&sites.local(0, Trust::Operator), "k").await;
        sites.sleep(5 * SECOND).await;
        let after = site.now();
        sites.sleep(5 * SECOND).await;
        let newest = site.backed_up().await;
        let (catalog, request) = (site.catalog().await, request(Moment::Time(after), true));
        let outcome = restore(&site.database, &catalog, &request, drop).await.map(drop);
        assert!(matches!(outcome, Err(Error::TimeUnknown)), "{outcome:?}");
        assert_eq!(catalog.time_of(newest).await.unwrap(), None);
        catalog.version_at(before).await.expect("it was following then");
    });
}

#[test]
fn the_backup_of_a_replaced_primary_restores_no_time_at_which_the_other_site_served() {
    let mut scenario = scenario();
    scenario.settings.hold_limit = 3600 * SECOND;
    stage_at_length(scenario, async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let site = Site { cluster: cluster.clone(), database: sites.local(0, Trust::Operator) };
        sites.attach(1).await;
        site.start_backup(3600 * SECOND).await;
        let mut times = Vec::new();
        let serve = async {
            for switch in [Sites::restore_power, Sites::cut_power] {
                super::mishaps::set(&sites.local(1, Trust::Operator), "k").await;
                sites.sleep(8 * SECOND).await;
                times.push(site.now());
                sites.sleep(2 * SECOND).await;
                switch(&sites, 0);
            }
        };
        fail_over_and_rejoin(&sites, serve).await;
        site.backed_up().await;
        let catalog = site.catalog().await;
        for time in times {
            let request = request(Moment::Time(time), true);
            let outcome = restore(&site.database, &catalog, &request, drop).await.map(drop);
            assert!(
                matches!(outcome, Err(Error::TimeInDoubt { .. } | Error::TimeUnknown)),
                "{outcome:?}"
            );
        }
    });
}

#[test]
fn a_standby_that_lagged_until_it_failed_over_gives_no_later_version_for_an_earlier_time() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        for _ in 0..16 {
            cluster.network.slow_down(&sites.between_nodes(), SECOND / 20);
            sites.sleep(SECOND / 2).await;
        }
        let site = Site { cluster: cluster.clone(), database: sites.local(1, Trust::Operator) };
        site.start_backup(3600 * SECOND).await;
        let (early, time) = (site.backed_up().await, site.now());
        sites.sleep(10 * SECOND).await;
        sites.cut_power(0);
        sites.persist(async || sites.admin(1).fail_over(false).await).await;
        sites.sleep(3 * SECOND).await;
        site.backed_up().await;
        let catalog = site.catalog().await;
        let outcome = catalog.version_at(time).await;
        assert!(matches!(outcome, Err(Error::TimeUnknown)), "{outcome:?}");
        assert_eq!(catalog.time_of(early).await.unwrap(), None);
    });
}

#[test]
fn the_backup_of_a_fenced_primary_restores_no_time_at_which_the_other_site_served() {
    let mut scenario = scenario();
    scenario.settings.hold_limit = 3600 * SECOND;
    stage_at_length(scenario, async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        let site = Site { cluster: cluster.clone(), database: sites.local(0, Trust::Operator) };
        sites.attach(1).await;
        site.start_backup(3600 * SECOND).await;
        sites.sleep(2 * SECOND).await;
        let before = site.now();
        sites.sleep(2 * SECOND).await;
        let (admin, other) = (sites.admin(1), sites.local(1, Trust::Operator));
        let links = sites.around(0);
        cluster.network.cut(&links);
        sites.persist(async || admin.fail_over(false).await).await;
        super::mishaps::set(&other, "k").await;
        sites.sleep(8 * SECOND).await;
        let request = request(Moment::Time(site.now()), true);
        sites.sleep(5 * SECOND).await;
        cluster.network.heal(&links);
        sites.attach(0).await;
        site.backed_up().await;
        let catalog = site.catalog().await;
        let outcome = restore(&site.database, &catalog, &request, drop).await.map(drop);
        assert!(
            matches!(outcome, Err(Error::TimeInDoubt { .. } | Error::TimeUnknown)),
            "the time is accepted: {outcome:?}"
        );
        catalog.version_at(before).await.expect("it was serving then");
    });
}

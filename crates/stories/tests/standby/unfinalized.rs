//! Sites whose nodes have been upgraded from protocol 11, and that have not been finalized.

use std::rc::Rc;

use ledgerline_backup::{
    Error, job,
    restore::{Moment, statuses},
};
use ledgerline_client::admin::{self, Detached};
use ledgerline_protocol::{ProtocolRange, Trust, Version, messages::control::Configure};

use ledgerline_sim::cluster::Cluster;
use ledgerline_stories::{
    SECOND,
    restores::{Site, import},
    sites::Sites,
    stage_at_length,
    tenants::writer_of,
};

use super::{
    assert_same_rows,
    fence::impatient,
    imports::{import_half, import_whole},
    mishaps::set,
    scenario,
};

const OLD: ProtocolRange = ProtocolRange { oldest: 11, newest: 11 };

/// A primary, its standby and a witness.
async fn upgraded_sites(cluster: &Rc<Cluster>) -> Sites {
    let sites = Sites::of([3; 3].map(|machines| cluster.start_another(machines)).into());
    for (site, cluster) in sites.clusters.iter().enumerate() {
        let install = async |protocols| {
            sites.cut_power(site);
            cluster.nodes().iter().for_each(|node| node.protocols.set(protocols));
            sites.restore_power(site);
            sites.sleep(3 * SECOND).await;
        };
        install(OLD).await;
        sites.found(site).await;
        install(ProtocolRange::OWN).await;
    }
    sites.attach(1).await;
    sites.sleep(3 * SECOND).await;
    sites
}

async fn finalize(sites: &Sites, site: usize) {
    let (database, file) = (sites.local(site, Trust::Operator), sites.clusters[site].file());
    let rpc = database.rpc();
    sites.persist(async || admin::configure(rpc, &file, Configure::Finalize(12)).await).await;
    sites.sleep(3 * SECOND).await;
}

#[test]
fn an_import_is_refused_while_neither_site_is_finalized() {
    stage_at_length(scenario(), async |cluster, _| {
        let primary = upgraded_sites(cluster).await.local(0, Trust::Operator);
        let outcome = import(Version(1), true).run(&primary, async |_| Ok(())).await;
        assert!(matches!(outcome, Err(Error::CannotRestore(_))), "{outcome:?}");
        assert!(statuses(&primary).await.unwrap().is_empty());
    });
}

#[test]
fn an_unfinalized_primary_takes_an_import() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = upgraded_sites(cluster).await;
        finalize(&sites, 1).await;
        import_whole(&sites.local(0, Trust::Operator)).await;
        assert_same_rows(&sites).await;
    });
}

#[test]
fn an_unfinalized_standby_records_no_import_that_the_last_release_would_leave_unfinished() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = upgraded_sites(cluster).await;
        finalize(&sites, 0).await;
        import_half(&sites.local(0, Trust::Operator)).await;
        sites.sleep(5 * SECOND).await;
        let records = statuses(&sites.local(1, Trust::Operator)).await.unwrap();
        assert!(records.is_empty(), "nobody may be there to remove the record");
    });
}

/// Known issue: unfinalized-failover-shows-half-import.
#[test]
#[should_panic(expected = "it serves keys half imported")]
fn an_unfinalized_standby_that_takes_over_during_an_import_shows_nothing_of_it() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = upgraded_sites(cluster).await;
        finalize(&sites, 0).await;
        import_half(&sites.local(0, Trust::Operator)).await;
        sites.sleep(3 * SECOND).await;
        sites.cut_power(0);
        sites.persist(async || sites.admin(1).fail_over(false).await).await;
        let application = sites.application(1);
        set(&application, "other").await;
        let read = application.begin().get("k1").await;
        assert!(!matches!(read, Ok(Some(_))), "it serves keys half imported");
    });
}

#[test]
fn a_site_with_a_backup_may_be_seeded_only_once_it_is_finalized() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = upgraded_sites(cluster).await;
        let (cluster, database) = (sites.clusters[1].clone(), sites.local(1, Trust::Operator));
        let site = Site { cluster, database };
        job::check_may_be_seeded(&site.database).await.unwrap();
        site.start_backup(3600 * SECOND).await;
        let outcome = job::check_may_be_seeded(&site.database).await;
        assert!(matches!(outcome, Err(Error::WouldBeHalfSeeded)), "{outcome:?}");
        let (rpc, file) = (site.database.rpc(), site.cluster.file());
        sites.persist(async || admin::configure(rpc, &file, Configure::Finalize(12)).await).await;
        sites.sleep(SECOND).await;
        job::check_may_be_seeded(&site.database).await.unwrap();
    });
}

#[test]
fn an_unfinalized_site_serves_after_a_forced_failover_without_its_witness() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = upgraded_sites(cluster).await;
        [0, 2].into_iter().for_each(|site| sites.cut_power(site));
        sites.admin(1).fail_over(true).await.unwrap();
        set(&impatient(&sites.application(1)), "key").await;
    });
}

#[test]
fn an_unfinalized_site_gives_positions_that_the_last_release_can_read() {
    stage_at_length(scenario(), async |cluster, _| {
        let application = upgraded_sites(cluster).await.application(0);
        let position = application.position_at(set(&application, "key").await).await.unwrap();
        assert_eq!(position.to_string().split_once('@').unwrap().1.len(), 16);
    });
}

#[test]
fn an_unfinalized_standby_confirms_its_primary_until_it_has_failed_over() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = upgraded_sites(cluster).await;
        sites.cut_power(2);
        sites.sleep(3 * SECOND).await;
        let local = impatient(&sites.local(0, Trust::Client));
        set(&local, "key").await;
        let admin = sites.admin(1);
        cluster.network.cut(&sites.around(0));
        admin.fail_over(true).await.unwrap();
        assert!(local.run(|tx| tx.get("key")).await.is_err());
    });
}

#[test]
fn a_backup_leaves_out_an_import_that_died_before_the_upgrade_was_finalized() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = upgraded_sites(cluster).await;
        sites.admin(0).detach(false).await.unwrap();
        let (cluster, database) = (sites.clusters[0].clone(), sites.local(0, Trust::Operator));
        let site = Site { cluster, database };
        set(&site.database, "k0").await;
        let before = site.rows().await;
        site.start_backup(3600 * SECOND).await;
        import_half(&site.database).await;
        site.backed_up().await;
        let (rpc, file) = (site.database.rpc(), site.cluster.file());
        sites.persist(async || admin::configure(rpc, &file, Configure::Finalize(12)).await).await;
        site.restore(Moment::Version(site.backed_up().await), true).await.unwrap();
        assert_eq!(site.rows().await, before);
    });
}

#[test]
fn a_detachment_leaves_no_suspension_that_the_standbys_release_cannot_end() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = upgraded_sites(cluster).await;
        sites.local(0, Trust::Operator).set_tenant("kept", &writer_of("t/")).await.unwrap();
        sites.cut_power(1);
        sites.clusters[1].nodes().iter().for_each(|node| node.protocols.set(OLD));
        sites.restore_power(1);
        sites.sleep(5 * SECOND).await;
        sites.until_ready(1).await;
        assert_eq!(sites.admin(0).detach(false).await.unwrap(), Detached::WithOldRights);
        assert!(!sites.admin(1).are_tenants_suspended().await.unwrap());
    });
}

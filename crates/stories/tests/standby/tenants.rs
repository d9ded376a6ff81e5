//! No change of sites gives a revoked tenant its rights back unasked.

use ledgerline_client::{Database, Options, Result, Transaction, Value, admin::Detached};
use ledgerline_protocol::{Trust, site::UNSUSPENDED, tenants::APPROVAL_KEY};
use ledgerline_runtime::race;

use ledgerline_stories::{
    SECOND,
    sites::Sites,
    stage_at_length,
    tenants::{connect, writer_of},
};

use super::scenario;

async fn read_as(sites: &Sites, site: usize, name: &str) -> Result<Option<Value>> {
    sites.sleep(SECOND).await;
    connect(&sites.clusters[site], name).run(|tx| tx.get("t/x")).await
}

async fn attach_with_tenants(sites: &Sites) -> [Database; 2] {
    let operators = [0, 1].map(|site| sites.local(site, Trust::Operator));
    for name in ["kept", "revoked"] {
        operators[0].set_tenant(name, &writer_of("t/")).await.unwrap();
    }
    sites.attach(1).await;
    operators
}

#[track_caller]
fn assert_suspended(read: Result<Option<Value>>) {
    let is_suspended = read.as_ref().is_err_and(|it| it.to_string().contains("suspended"));
    assert!(is_suspended, "a revoked tenant got {read:?}");
}

#[test]
fn a_forced_failover_at_a_detached_standby_undoes_no_revocation() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let [primary, standby] = attach_with_tenants(&sites).await;
        cluster.network.cut(&sites.between_nodes());
        sites.admin(0).detach(false).await.unwrap();
        cluster.network.heal(&sites.between_nodes());
        sites.sleep(5 * SECOND).await;
        primary.revoke_tenant("revoked").await.unwrap();
        sites.admin(1).fail_over(true).await.unwrap();
        sites.cut_power(0);
        assert_suspended(read_as(&sites, 1, "revoked").await);
        standby.revoke_tenant("revoked").await.unwrap();
        standby.resume_tenants().await.unwrap();
        assert_eq!(read_as(&sites, 1, "kept").await, Ok(None));
    });
}

#[test]
fn a_standby_serves_no_tenant_once_it_is_detached() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let [primary, _] = attach_with_tenants(&sites).await;
        sites.admin(0).detach(false).await.unwrap();
        primary.revoke_tenant("revoked").await.unwrap();
        assert_eq!(read_as(&sites, 0, "kept").await, Ok(None));
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        assert_suspended(read_as(&sites, 1, "revoked").await);
    });
}

#[test]
fn a_forced_return_to_a_replaced_primary_undoes_no_revocation() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let [_, successor] = attach_with_tenants(&sites).await;
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        assert_eq!(read_as(&sites, 1, "kept").await, Ok(None));
        successor.revoke_tenant("revoked").await.unwrap();
        sites.restore_power(0);
        sites.until_stopped(0).await;
        sites.cut_power(1);
        sites.admin(0).fail_over(true).await.unwrap();
        assert_suspended(read_as(&sites, 0, "revoked").await);
    });
}

#[test]
fn a_suspended_table_is_not_seeded_and_seeding_ends_a_standbys_own_suspension() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let operators = attach_with_tenants(&sites).await;
        for operator in &operators {
            operator.suspend_tenants().await.unwrap();
        }
        let (standby, primary) = (sites.admin(1), sites.admin(0));
        let plan = standby.plan_attachment(&primary).await.unwrap();
        let outcome = standby.attach(&primary, plan, None).await;
        assert!(outcome.is_err_and(|it| it.to_string().contains("suspended")), "it is seeded");
        operators[0].resume_tenants().await.unwrap();
        sites.attach(1).await;
        sites.persist(async || standby.switch_over().await).await;
        assert_eq!(read_as(&sites, 1, "kept").await, Ok(None));
    });
}

#[test]
fn seeding_ends_a_standbys_suspension_without_the_command() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        attach_with_tenants(&sites).await;
        sites.admin(0).detach(false).await.unwrap();
        cluster.network.cut(&sites.between_nodes());
        race(sites.begin_attaching(1), sites.sleep(20 * SECOND)).await;
        cluster.network.heal(&sites.between_nodes());
        sites.until_ready(1).await;
        sites.persist(async || sites.admin(1).switch_over().await).await;
        assert_eq!(read_as(&sites, 1, "kept").await, Ok(None));
    });
}

/// Known issue: unheard-detach-undoes-revocation.
#[test]
#[should_panic(expected = "a revoked tenant got")]
fn a_standby_that_never_heard_of_its_detachment_undoes_no_revocation() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let [primary, _] = attach_with_tenants(&sites).await;
        let admin = sites.admin(0);
        cluster.network.cut(&sites.around(1));
        admin.detach(false).await.unwrap();
        primary.revoke_tenant("revoked").await.unwrap();
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        assert_suspended(read_as(&sites, 1, "revoked").await);
    });
}

#[test]
fn a_primary_remembers_a_site_that_was_detached_out_of_reach_until_it_has_suspended_it() {
    for is_off_for_good in [false, true] {
        stage_at_length(scenario(), async move |cluster, _| {
            let sites = Sites::start(cluster, false).await;
            attach_with_tenants(&sites).await;
            let admin = sites.admin(0);
            sites.cut_power(1);
            assert_eq!(admin.detach(false).await.unwrap(), Detached::WithOldRights);
            assert_eq!(admin.suspend_detached_sites().await.unwrap().len(), 1);
            if is_off_for_good {
                admin.forget_detached_sites().await.unwrap();
                return assert_eq!(admin.suspend_detached_sites().await.unwrap(), []);
            }
            cluster.network.cut(&sites.between_nodes());
            sites.restore_power(1);
            sites.sleep(10 * SECOND).await;
            assert_eq!(admin.suspend_detached_sites().await.unwrap(), []);
            assert_revocation_lasts(&sites).await;
        });
    }
}

/// Ends the command as soon as the primary has no standby.
async fn detach_and_end_early(sites: &Sites) {
    let (admin, database) = (sites.admin(0), sites.local(0, Trust::Operator));
    let is_paired =
        || database.view().get().is_none_or(|it| it.cluster_state.site().unwrap().peer.is_some());
    let detached = async {
        while is_paired() {
            sites.sleep(SECOND / 10_000).await;
        }
    };
    race(detached, async { panic!("the command has ended: {:?}", admin.detach(false).await) })
        .await;
}

#[test]
fn a_primary_remembers_a_detached_site_although_the_command_is_interrupted() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        attach_with_tenants(&sites).await;
        sites.cut_power(1);
        detach_and_end_early(&sites).await;
        let admin = sites.admin(0);
        sites.persist(async || admin.detach(false).await).await;
        assert_eq!(admin.suspend_detached_sites().await.unwrap().len(), 1, "it is forgotten");
    });
}

#[test]
fn a_detachment_that_does_not_come_about_suspends_nobody_later() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let [primary, _] = attach_with_tenants(&sites).await;
        sites.cut_power(1);
        let (admin, system) = (sites.admin(0), primary.with_options(Options::system()));
        // What the command has done by the time that it asks for the change.
        let site = sites.record(0).await;
        let key = [&UNSUSPENDED.begin[..], &site.attachment.to_be_bytes()].concat();
        let note = async |tx: Transaction| {
            tx.set(key.clone(), sites.clusters[1].file().to_string());
            Ok(())
        };
        system.run(note).await.unwrap();
        sites.restore_power(1);
        sites.until_ready(1).await;
        assert_eq!(admin.suspend_detached_sites().await.unwrap(), []);
        assert_eq!(read_as(&sites, 1, "kept").await, Ok(None));
    });
}

#[test]
fn a_later_standby_that_takes_over_remembers_a_site_that_was_detached_out_of_reach() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        attach_with_tenants(&sites).await;
        sites.cut_power(1);
        sites.admin(0).detach(false).await.unwrap();
        let later = Sites::of(vec![cluster.clone(), cluster.start_another(5)]);
        later.sleep(SECOND / 2).await;
        later.found(1).await;
        later.attach(1).await;
        later.persist(async || later.admin(1).switch_over().await).await;
        let left = later.admin(1).suspend_detached_sites().await.unwrap();
        assert_eq!(Vec::from_iter(left.iter().map(|it| it.id)), [sites.clusters[1].file().id]);
    });
}

#[test]
fn a_detached_site_that_is_attached_again_and_takes_over_does_not_wait_for_itself() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        attach_with_tenants(&sites).await;
        detach_while_off(&sites).await;
        sites.attach(1).await;
        sites.persist(async || sites.admin(1).switch_over().await).await;
        assert_eq!(sites.admin(1).suspend_detached_sites().await.unwrap(), []);
        assert_eq!(read_as(&sites, 1, "kept").await, Ok(None));
    });
}

#[test]
fn a_site_that_is_seeded_again_ties_its_tenants_to_its_history() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let [_, standby] = attach_with_tenants(&sites).await;
        sites.sleep(3 * SECOND).await;
        sites.admin(0).detach(false).await.unwrap();
        sites.attach(1).await;
        sites.sleep(3 * SECOND).await;
        let approval = standby.with_options(Options::system()).run(|tx| tx.get(APPROVAL_KEY)).await;
        assert!(approval.unwrap().is_some(), "a forced recovery would suspend nobody");
        assert!(!sites.admin(1).are_tenants_suspended().await.unwrap());
    });
}

/// Revokes a tenant at the primary, which has detached its standby, and loses that primary.
async fn assert_revocation_lasts(sites: &Sites) {
    sites.local(0, Trust::Operator).revoke_tenant("revoked").await.unwrap();
    sites.cut_power(0);
    let admin = sites.admin(1);
    assert!(admin.are_tenants_suspended().await.unwrap(), "it serves a revoked tenant");
    admin.fail_over(true).await.unwrap();
    assert_suspended(read_as(sites, 1, "revoked").await);
}

#[test]
fn a_standby_that_gets_nothing_is_suspended_by_the_command_that_detaches_it() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let [primary, _] = attach_with_tenants(&sites).await;
        cluster.network.cut(&sites.between_nodes());
        for name in ["kept", "revoked"] {
            primary.revoke_tenant(name).await.unwrap();
        }
        assert_eq!(sites.admin(0).detach(false).await.unwrap(), Detached::Cleanly);
        assert_revocation_lasts(&sites).await;
    });
}

/// Returns once the standby is back, and has had time to hear from the primary.
async fn detach_while_off(sites: &Sites) -> Detached {
    sites.cut_power(1);
    let detached = sites.admin(0).detach(false).await.unwrap();
    sites.restore_power(1);
    sites.sleep(15 * SECOND).await;
    detached
}

#[test]
fn a_standby_that_hears_later_of_its_detachment_suspends_its_tenants() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        attach_with_tenants(&sites).await;
        assert_eq!(detach_while_off(&sites).await, Detached::WithOldRights);
        assert_revocation_lasts(&sites).await;
    });
}

#[test]
fn a_standby_that_has_heard_of_its_detachment_is_attached_again_and_serves_tenants() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        assert_eq!(detach_while_off(&sites).await, Detached::Cleanly);
        assert!(sites.record(1).await.is_standby(), "it has stopped, and has no tenants");
        attach_with_tenants(&sites).await;
        detach_while_off(&sites).await;
        sites.attach(1).await;
        sites.sleep(10 * SECOND).await;
        sites.persist(async || sites.admin(1).switch_over().await).await;
        assert_eq!(read_as(&sites, 1, "kept").await, Ok(None));
    });
}

#[test]
fn clients_wait_for_a_failover_beside_another_cluster_at_the_primarys_addresses() {
    for has_other_id in [false, true] {
        stage_at_length(scenario(), async move |cluster, _| {
            let clusters = [3; 2].map(|machines| cluster.start_another(machines));
            let sites = Sites::of(clusters.into());
            sites.sleep(SECOND / 2).await;
            futures::join!(sites.found(0), sites.found(1));
            attach_with_tenants(&sites).await;
            if has_other_id {
                sites.clusters[0].change_id();
            }
            sites.found_again(0).await;
            let (tenant, plain) = (connect(&sites.clusters[1], "kept"), sites.application(1));
            let fail_over = async {
                sites.sleep(5 * SECOND).await;
                sites.admin(1).fail_over(false).await.unwrap();
            };
            let read = async |client: &Database| client.run(|tx| tx.get("t/x")).await;
            let reads = futures::join!(read(&tenant), read(&plain), fail_over);
            assert_eq!(reads, (Ok(None), Ok(None), ()));
        });
    }
}

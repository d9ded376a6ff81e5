//! No change of sites gives a revoked tenant its rights back unasked.

use ledgerline_client::{Database, Result, Value};
use ledgerline_protocol::Trust;
use ledgerline_runtime::race;

use super::{SECOND, scenario, sites::Sites, stage_at_length};
use crate::staged::incidents::tenants::{connect, writer_of};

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

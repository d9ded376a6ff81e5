//! A command that is refused changes nothing, and none drops a commit of a site that answers.

use ledgerline_client::{Options, admin, sites::Distant};
use ledgerline_protocol::{
    Trust, holds,
    messages::{control::Configure, standby::AskWitness},
    site::{Claim, Site, SiteChange, SiteRole, Testimony},
};

use ledgerline_stories::{SECOND, sites::Sites, stage, stage_at_length, tenants::writer_of};

use super::{
    assert_same_rows, imports::import_half, mishaps::set, returns::hand_over_unheard, scenario,
};

#[test]
fn while_the_link_is_down_no_command_stops_a_primary_that_answers() {
    for has_witness in [false, true] {
        stage(scenario(), async move |cluster, _| {
            let sites = Sites::start(cluster, has_witness).await;
            sites.attach(1).await;
            sites.sleep(2 * SECOND).await;
            let (admin, application) = (sites.admin(1), sites.application(0));
            cluster.network.cut(&sites.between_nodes());
            set(&application, "key").await;
            for outcome in [admin.switch_over().await, admin.fail_over(false).await] {
                let refusal = outcome.unwrap_err().to_string();
                assert!(refusal.contains("nothing was changed"), "{refusal}");
            }
            assert!(application.run(|tx| tx.get("key")).await.unwrap().is_some());
        });
    }
}

#[test]
fn a_switchover_that_is_left_half_done_is_undone_without_loss() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        hand_over_unheard(&sites).await;
        let refusal = sites.admin(1).fail_over(false).await.unwrap_err().to_string();
        assert!(refusal.contains("`ledgerline standby failover` at the other site"), "{refusal}");
        sites.admin(0).fail_over(false).await.unwrap();
        assert!(sites.application(1).run(|tx| tx.get("last")).await.unwrap().is_some());

        // The command has told the standby, whose own failover therefore counts as the later one.
        sites.cut_power(0);
        sites.admin(1).fail_over(false).await.unwrap();
        cluster.network.heal(&sites.between_nodes());
        sites.restore_power(0);
        sites.until_stopped(0).await;
        sites.attach(0).await;
        assert_same_rows(&sites).await;
    });
}

#[test]
fn a_detached_site_is_not_stopped_by_its_former_primarys_switchovers() {
    stage_at_length(scenario(), async |cluster, _| {
        let former = Sites::start(cluster, false).await;
        former.attach(1).await;
        former.admin(0).detach(false).await.unwrap();
        former.admin(1).fail_over(true).await.unwrap();
        let application = former.application(1);
        set(&application, "own").await;

        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        for site in [1, 0] {
            sites.persist(async || sites.admin(site).switch_over().await).await;
        }
        sites.sleep(3 * SECOND).await;
        assert_eq!(former.record(1).await.role, SiteRole::Primary);
        assert!(application.run(|tx| tx.get("own")).await.unwrap().is_some());
    });
}

#[test]
fn a_site_that_goes_down_as_soon_as_it_has_handed_over_is_held_for() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        sites.admin(1).switch_over().await.unwrap();
        sites.cut_power(0);
        sites.sleep(3 * SECOND).await;
        let operator = sites.local(1, Trust::Operator).with_options(Options::system());
        assert!(operator.run(|tx| tx.get(holds::key(holds::STANDBY))).await.unwrap().is_some());
    });
}

#[test]
fn a_revocation_is_confirmed_only_once_the_standby_has_it() {
    stage(scenario(), async |cluster, story| {
        let (sites, operator) = (Sites::start(cluster, false).await, &story.operator.database);
        operator.set_tenant("old", &writer_of("old/")).await.unwrap();
        sites.attach(1).await;
        let (admin, site) = (sites.admin(0), sites.record(0).await);
        cluster.network.cut(&sites.between_nodes());
        let version = operator.revoke_tenant("old").await.unwrap();
        assert!(!admin.peer_confirms_tenants(&site, version).await);
        cluster.network.heal(&sites.between_nodes());
        assert_eq!(operator.replicated(version).await, Ok(true));
        assert!(admin.peer_confirms_tenants(&site, version).await);
    });
}

#[test]
fn a_commit_that_comes_after_the_last_look_of_attach_is_kept() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        let [primary, standby] = [0, 1].map(|site| (&sites.clusters[site].file()).into());
        let change = async |site: usize, change| {
            let (operator, file) =
                (sites.local(site, Trust::Operator), sites.clusters[site].file());
            admin::configure(operator.rpc(), &file, Configure::Site(change)).await
        };
        let pair = SiteChange::Pair { replacing: None, attachment: 1, standby, witness: None };
        change(0, pair).await.unwrap();
        let (of, application) = (Site::clone(&*sites.record(0).await).into(), sites.application(1));
        set(&application, "own").await;
        let outcome = change(1, SiteChange::Follow { replacing: None, primary, of }).await;
        set(&application, "later").await;
        assert!(application.run(|tx| tx.get("own")).await.unwrap().is_some(), "a commit is lost");
        assert!(outcome.unwrap_err().to_string().contains("has data"));
    });
}

#[test]
fn a_standby_that_is_detached_and_attached_again_keeps_its_witness() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        let (primary, standby, before) = (sites.admin(0), sites.admin(1), sites.record(0).await);
        primary.detach(false).await.unwrap();
        let plan = standby.plan_attachment(&primary).await.unwrap();
        assert_eq!(plan.witness(), before.witness.as_ref(), "the witness is forgotten");

        // A failover that has done without a witness says so, and its site goes on without.
        sites.attach(1).await;
        [0, 2].into_iter().for_each(|site| sites.cut_power(site));
        standby.fail_over(true).await.unwrap();
        sites.restore_power(0);
        sites.until_stopped(0).await;
        assert_eq!(primary.plan_attachment(&standby).await.unwrap().witness(), None);
    });
}

#[test]
fn an_attach_that_is_refused_leaves_the_standby_able_to_fail_over() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        import_half(&sites.local(0, Trust::Operator)).await;
        let (primary, standby) = (sites.admin(0), sites.admin(1));
        let plan = standby.plan_attachment(&primary).await.unwrap();
        let witness = plan.witness().cloned();
        let refusal = standby.attach(&primary, plan, witness).await.unwrap_err();
        assert!(refusal.to_string().contains("unfinished"), "{refusal}");
        sites.sleep(8 * SECOND).await;
        sites.cut_power(0);
        standby.fail_over(false).await.expect("the witness has given the standby up");
    });
}

#[test]
fn a_standby_that_an_interrupted_command_has_given_up_is_not_called_ready() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        let (site, operator) = (sites.record(0).await, sites.local(0, Trust::Operator));
        let witness = Distant::new(operator.runtime(), &site.witness.as_ref().unwrap().cluster);
        let claim = Claim::Primary(Testimony::last(site.epoch));
        witness.call(&AskWitness { attachment: site.attachment, claim }).await.unwrap().unwrap();
        for site in [0, 1] {
            assert!(!sites.admin(site).status().await.unwrap().is_ready(), "it is called ready");
        }
        sites.attach(1).await;
    });
}

//! A standby that meets another mishap: a forced recovery, an operator who is cut off, or a primary's old disks.

use ledgerline_client::{
    Database, Transaction,
    admin::{AdminError, Refounding},
};
use ledgerline_protocol::{Trust, Version, status::NodeClass};

use ledgerline_sim::untested::CarryOut;
use ledgerline_stories::{SECOND, sites::Sites, stage};

use super::{assert_same_rows, scenario};

pub async fn set(database: &Database, key: &str) -> Version {
    let write = async |tx: Transaction| {
        tx.set(key, "");
        Ok(tx)
    };
    database.run(write).await.unwrap().committed().unwrap().version
}

#[test]
fn a_failover_to_a_standby_that_had_stopped_names_all_that_it_drops() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let (standby, operator) = (&sites.clusters[1], sites.local(1, Trust::Operator));
        let state = operator.view().wait_for(Clone::clone).await.cluster_state.clone();
        // Two machines are left, one with the rows and one with a log.
        let (mut machines, logs) = (standby.machines(), &state.generation.as_ref().unwrap().logs);
        machines.sort_by_key(|it| state.founders.iter().all(|at| at.machine != it.name));
        machines[1..].sort_by_key(|it| logs.teams[0].iter().all(|log| log.machine != it.name));
        machines.drain(2..).for_each(|machine| standby.destroy(&machine));
        machines.push(standby.add_machine(&[NodeClass::Any]));
        sites.sleep(5 * SECOND).await;
        let left = Vec::from_iter(machines.iter().map(|it| it.nodes[0].address.clone()));
        let (rpc, file) = (operator.rpc().unaffiliated(), standby.file());
        let plan = Refounding::force(&rpc, &file, &left).await.unwrap();
        plan.carry_out(&rpc, &file).await.unwrap();
        sites.sleep(10 * SECOND).await;

        let version = set(&sites.application(0), "key").await;
        sites.cut_power(0);
        sites.admin(1).fail_over(true).await.unwrap();
        let application = sites.application(1);
        assert_eq!(application.run(|tx| tx.get("key")).await, Ok(None));
        assert_eq!(application.was_dropped(version).await, Ok(true));
    });
}

#[test]
fn with_a_witness_no_failover_replaces_a_primary_that_the_standby_still_follows() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, true).await;
        sites.attach(1).await;
        let (others, admin) = (cluster.network.machines(), sites.admin(1));
        let mut links = sites.between(0, 1);
        links.retain(|link| !others.contains(&link.from) || !others.contains(&link.to));
        cluster.network.cut(&links);
        let outcome = admin.fail_over(false).await;
        assert!(
            matches!(&outcome, Err(AdminError::Rejected(why)) if why.contains("still follows")),
            "{outcome:?}"
        );
        // The witness has promised nothing, so the primary can still go on alone.
        sites.cut_power(1);
        sites.sleep(4 * SECOND).await;
        set(&sites.application(0), "key").await;
    });
}

#[test]
fn a_standby_does_not_follow_a_primary_whose_disks_have_gone_back() {
    stage(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let images = Vec::from_iter(cluster.nodes().iter().map(|it| it.drive.borrow().image()));
        set(&sites.application(0), "forgotten").await;
        sites.sleep(SECOND).await;
        sites.cut_power(0);
        for (node, image) in cluster.nodes().iter().zip(&images) {
            node.drive.borrow_mut().restore(image);
        }
        sites.restore_power(0);
        sites.sleep(8 * SECOND).await;
        set(&sites.application(0), "later").await;
        sites.sleep(8 * SECOND).await;
        assert_eq!(sites.local(1, Trust::Client).run(|tx| tx.get("later")).await, Ok(None));
        let admin = sites.admin(1);
        let trouble = admin.status().await.unwrap().progress.unwrap().trouble.unwrap();
        assert!(trouble.contains("has lost"), "{trouble}");

        admin.fail_over(true).await.unwrap();
        sites.attach(0).await;
        assert!(sites.application(1).run(|tx| tx.get("forgotten")).await.unwrap().is_some());
        assert_same_rows(&sites).await;
    });
}

#[test]
fn a_new_client_follows_a_failover_from_a_primary_that_has_not_recovered_from_its_second_power_cut()
{
    stage(scenario(), async |cluster, story| {
        let sites = Sites::start(cluster, false).await;
        sites.cut_power(0);
        sites.restore_power(0);
        story.heal().await.unwrap();
        sites.attach(1).await;
        sites.cut_power(0);
        sites.admin(1).fail_over(true).await.unwrap();
        cluster.machines()[..4].iter().for_each(|machine| cluster.restore_power(machine));
        set(&sites.application(0), "after").await;
    });
}

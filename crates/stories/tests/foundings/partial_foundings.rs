//! Stories in which `readdress` or `force-recover` reaches only some of a cluster's or a machine's nodes.

use ledgerline_client::admin::Refounding;
use ledgerline_protocol::status::NodeClass;
use ledgerline_runtime::race;

use ledgerline_sim::{
    operator::Operator, run::run, scenario::Scenario, story::Story, untested::CarryOut,
};
use ledgerline_stories::{
    SECOND,
    foundings::{cluster_state, on_seeds, start_copies},
    seed,
};

use super::foundings::{application, get, set};

#[test]
fn a_readdress_that_misses_most_seeds_is_completed_by_itself_or_by_the_next() {
    for is_interrupted in [false, true] {
        on_seeds(3, Scenario::calm(5), async move |cluster, story| {
            set(&story.operator.database, "kept").await.unwrap();
            let old = cluster.machines();
            old.iter().for_each(|machine| cluster.cut_power(machine));
            let disks = Vec::from_iter(old.iter().map(|it| it.nodes[0].drive.borrow().image()));
            let (moved, file) = (start_copies(cluster, &disks), cluster.file());
            let readdress = async |restarted: usize| {
                cluster.sleep(3 * SECOND).await;
                let operator = Operator::new(cluster);
                let rpc = operator.database.rpc();
                let plan = Refounding::readdress(rpc, &file, &[]).await.unwrap();
                let restarted = || moved[..restarted].iter().map(|it| &it.nodes[0]);
                restarted().for_each(|node| cluster.take_down(node));
                let command = async {
                    let work = async { plan.carry_out(rpc, &file).await.unwrap() };
                    match is_interrupted && restarted().len() > 0 {
                        true => race(work, cluster.sleep(SECOND)).await,
                        false => work.await,
                    }
                };
                let restart = async {
                    cluster.sleep(2 * SECOND).await;
                    restarted().for_each(|node| cluster.bring_up(node));
                };
                futures::join!(command, restart);
            };
            readdress(3).await;
            if is_interrupted {
                readdress(0).await;
            }
            assert_eq!(get(&application(cluster)).await, Ok(Some("kept".into())));
        });
    }
}

#[test]
fn a_forced_recovery_does_without_a_log_and_keeps_the_rest_of_its_machine() {
    let mut scenario = Scenario::calm(3);
    scenario.machines.fill(vec![NodeClass::Pipeline, NodeClass::Storage]);
    scenario.machines.push(vec![NodeClass::Pipeline]);
    let report = run(seed(), scenario, async |cluster, history| {
        let first = Vec::from_iter(cluster.machines().iter().map(|it| it.nodes[0].clone()));
        cluster.set_seeds(&Vec::from_iter(first.iter().map(|node| node.address.clone())));
        let story = Story::found(cluster.clone(), history).await?;
        set(&story.operator.database, "kept").await.unwrap();
        cluster.sleep(50 * SECOND).await;
        first[..3].iter().for_each(|node| cluster.take_down(node));
        cluster.sleep(5 * SECOND).await;

        let (operator, file) = (Operator::new(&cluster), cluster.file());
        let all = Vec::from_iter(cluster.nodes().iter().map(|node| node.address.clone()));
        let plan = Refounding::force(operator.database.rpc(), &file, &all).await.unwrap();
        assert!(!plan.absent_logs.is_empty());
        let recovery = plan.carry_out(operator.database.rpc(), &file);
        story.within(20 * SECOND, "recover", recovery).await?.unwrap();
        let database = application(&cluster);
        assert_eq!(get(&database).await, Ok(Some("kept".into())));
        assert_eq!(cluster_state(&database).coordinators, plan.cluster_state().coordinators);
        Ok(())
    });
    assert_eq!(report.violation, None);
}

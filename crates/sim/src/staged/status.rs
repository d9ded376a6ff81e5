//! What status says of a cluster in trouble.

use std::rc::Rc;

use ledgerline_protocol::{messages::control::Configure, status::NodeClass};

use super::{
    incidents::{SECOND, stage},
    inspect::{controller, machine_at, status, view},
    losses::declare_lost,
};
use crate::{cluster::Machine, scenario::Scenario};

#[test]
fn status_says_available_while_commits_go_on_without_a_controller() {
    let mut scenario = Scenario::calm(5);
    scenario.machines.fill(vec![NodeClass::Storage]);
    stage(scenario, async |cluster, story| {
        (0..5).for_each(|_| _ = cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(10 * SECOND).await;
        let cluster_state = view(story).cluster_state.clone();
        let members = cluster_state.coordinators.members.iter();
        for member in members.filter(|it| it.machine != cluster_state.founders[0].machine).take(3) {
            cluster.cut_power(&machine_at(cluster, &member.address));
        }
        cluster.sleep(10 * SECOND).await;
        story.commit().await;
        let status = status(story).await;
        assert!(status.available && status.failures_survivable == 0, "{status:?}");
        assert!(status.waiting_for.unwrap().contains("coordinators"));
    });
}

#[test]
fn status_remembers_a_dead_coordinator_that_has_been_replaced() {
    let mut scenario = Scenario::calm(7);
    scenario.settings.replace_after = 2 * SECOND;
    stage(scenario, async |cluster, story| {
        let dead = view(story).cluster_state.coordinators.members[4].clone();
        cluster.cut_power(&machine_at(cluster, &dead.address));
        cluster.sleep(20 * SECOND).await;
        assert!(!view(story).cluster_state.coordinators.includes(&dead.address));
        cluster.cut_power(&controller(cluster, story));
        cluster.sleep(20 * SECOND).await;
        assert!(status(story).await.unheard.contains(&dead.address));

        assert!(story.operator.configure(Configure::Exclude(vec![dead.machine])).await);
        cluster.sleep(SECOND).await;
        assert!(!status(story).await.unheard.contains(&dead.address));
    });
}

#[test]
fn status_does_not_advise_declaring_three_coordinators_lost() {
    stage(Scenario::calm(5), async |cluster, story| {
        let advice = async || {
            cluster.sleep(5 * SECOND).await;
            story.operator.with_status(|status| status.waiting_for.clone()).flatten().unwrap()
        };
        let machines = cluster.machines();
        machines.iter().for_each(|machine| cluster.cut_power(machine));
        machines[3..].iter().for_each(|machine| cluster.restore_power(machine));
        let said = advice().await;
        assert!(said.contains("At least 1 of those") && !said.contains("declare-lost"), "{said}");

        cluster.restore_power(&machines[2]);
        let said = advice().await;
        assert!(said.contains("declare-lost"), "{said}");
        for machine in &machines[..2] {
            declare_lost(cluster, story, machine).await;
        }
        story.commit().await;
    });
}

#[test]
fn status_names_the_logs_even_if_none_answers() {
    stage(Scenario::calm(5), async |cluster, story| {
        let logs = [(); 3].map(|()| cluster.add_machine(&[NodeClass::Pipeline]));
        cluster.sleep(5 * SECOND).await;
        logs.iter().for_each(|machine| cluster.cut_power(machine));
        cluster.sleep(10 * SECOND).await;
        let said = story.operator.with_status(|status| status.waiting_for.clone());
        let said = said.flatten().unwrap();
        let is_named = |log: &Rc<Machine>| said.contains(&format!("(machine {})", log.name));
        assert!(logs.iter().all(is_named), "{said}");
    });
}

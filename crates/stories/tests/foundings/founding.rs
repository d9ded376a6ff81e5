//! Founding a cluster, and going on without lost machines.

use ledgerline_client::admin::Liveness;
use ledgerline_protocol::{View, status::NodeClass};

use ledgerline_sim::{
    run::run,
    scenario::Scenario,
    story::Story,
    untested,
    world::{DiskTrouble, Link},
};
use ledgerline_stories::{SECOND, TIME_LIMIT, seed, stage};

#[test]
fn survivors_start_no_generation_even_if_its_recovery_had_begun() {
    stage(Scenario::calm(3), async |cluster, story| {
        let database = &story.operator.database;
        let before = database.view().get().unwrap();
        let mut machines = cluster.machines().into_iter();
        let broken = machines.find(|m| Some(&m.nodes[0].address) != before.controller.as_ref());
        let broken = broken.unwrap();
        broken.nodes[0].drive.borrow().set_trouble(Some(DiskTrouble::Full(0)));
        cluster.sleep(2 * SECOND).await;
        untested::declare_lost(database.rpc(), &cluster.file(), broken.name.clone()).await.unwrap();
        cluster.add_machine(&[NodeClass::Any]);

        let is_newer = |view: &View| view.cluster_state.ordinal() > before.cluster_state.ordinal();
        let view = database.view();
        let after = view.wait_for(|view| view.clone().filter(|view| is_newer(view))).await;
        assert!(after.cluster_state.coordinators.epoch > before.cluster_state.coordinators.epoch);
        story.commit().await;
    });
}

#[test]
fn a_machine_shows_life_while_anybody_can_reach_it() {
    stage(Scenario::calm(4), async |cluster, story| {
        let (machines, operator) = (cluster.machines(), &story.operator);
        let cut_from = |from| {
            let link = Link { from, to: machines[3].id };
            cluster.network.cut(&link.both_ways());
        };
        let file = cluster.file();
        let sign = || Liveness::of_machine(operator.database.rpc(), &file, &machines[3].name);
        machines[..2].iter().for_each(|machine| cut_from(machine.id));
        assert!(matches!(sign().await, Liveness::Running(_)));
        cut_from(operator.machine);
        assert!(matches!(sign().await, Liveness::Running(sign) if sign.contains("can reach it")));
        cut_from(machines[2].id);
        assert!(matches!(sign().await, Liveness::Silent(_)));
    });
}

#[test]
fn copies_of_one_folder_do_not_found_a_cluster_together() {
    let report = run(seed(), Scenario::calm(4), async |cluster, history| {
        cluster.sleep(SECOND).await;
        let nodes = cluster.nodes();
        cluster.take_down(&nodes[1]);
        nodes[1].drive.borrow_mut().restore(&nodes[0].drive.borrow().image());
        cluster.bring_up(&nodes[1]);
        cluster.sleep(SECOND).await;

        let story = Story::found(cluster.clone(), history).await?;
        story.within(TIME_LIMIT, "commit", story.commit()).await?;
        let founders = &story.operator.database.view().get().unwrap().cluster_state.founders;
        assert!(
            founders
                .iter()
                .enumerate()
                .all(|(n, a)| founders[..n].iter().all(|b| a.node != b.node))
        );
        story.conclude(&[]).await
    });
    assert_eq!(report.violation, None);
}

//! Which boot holds a coordinator's seat. `crates/models/src/twins.rs` shows why that keeps two from voting.

use ledgerline_protocol::{
    BootId, Machine, Trust,
    messages::coordinator::{Answer, AskCoordinator, CoordinatorReply, Question, Tenure},
};

use ledgerline_sim::{cluster::Cluster, scenario::Scenario, story::Story};
use ledgerline_stories::{
    SECOND,
    disks::images,
    inspect::{machine_at, view},
    stage_at_length,
};

use super::other_runs::restart_with;

/// Asks the member at `place`, as another that knows these `tenures` would.
async fn inspect(cluster: &Cluster, story: &Story, place: usize, tenures: &[Tenure]) -> Answer {
    let known = view(story).cluster_state.clone();
    let member = known.coordinators.members[place].address.clone();
    let (asker, tenures) = (Machine::new("asker"), tenures.to_vec());
    let ask = AskCoordinator { known, question: Question::Inspect, asker, tenures };
    let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
    node.rpc().cluster_identity().join(ask.known.founding.id);
    match node.rpc().call(&member, &ask).await {
        Ok(CoordinatorReply::Answer(answer)) => answer,
        other => panic!("no answer: {other:?}"),
    }
}

#[test]
fn the_coordinators_remember_that_a_boot_was_replaced_by_a_copy_of_its_disk() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let (nodes, known) = (cluster.nodes(), view(story).cluster_state.clone());
        let place = known.coordinators.addresses().position(|it| *it == nodes[0].address).unwrap();
        let copy = images(cluster).remove(0);
        let vote = inspect(cluster, story, place, &[]).await;
        restart_with(cluster, &nodes[0], &copy);
        cluster.sleep(5 * SECOND).await;
        story.heal().await.unwrap();
        // Each answers alone, from its disk.
        nodes.iter().for_each(|node| cluster.take_down(node));
        for other in (0..5).filter(|&other| other != place) {
            let machine = machine_at(cluster, &known.coordinators.members[other].address);
            cluster.bring_up(&machine.nodes[0]);
            cluster.sleep(5 * SECOND).await;
            let tenures = inspect(cluster, story, other, &[]).await.tenures;
            assert!(vote.is_superseded(place, &tenures), "the replaced boot could still vote");
            cluster.take_down(&machine.nodes[0]);
        }
    });
}

#[test]
fn a_late_claim_of_a_dead_boot_does_not_cost_a_coordinator_its_vote() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        inspect(cluster, story, 1, &[Tenure { number: 1 << 60, boot: BootId(1) }]).await;
        cluster.sleep(5 * SECOND).await;
        for member in &view(story).cluster_state.coordinators.members[3..] {
            cluster.take_down(&machine_at(cluster, &member.address).nodes[0]);
        }
        story.within(10 * SECOND, "commit", story.commit()).await.unwrap();
    });
}

//! What stories look up about their clusters.

use std::{rc::Rc, sync::Arc};

use ledgerline_protocol::{
    Address, View,
    status::{Problem, Status},
};

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    story::Story,
    world::{Link, MachineId},
};

pub fn view(story: &Story) -> Arc<View> {
    story.operator.database.view().get().unwrap()
}

pub fn machine_at(cluster: &Cluster, address: &Address) -> Rc<Machine> {
    cluster.machine_at(address).unwrap()
}

pub fn controller(cluster: &Cluster, story: &Story) -> Rc<Machine> {
    machine_at(cluster, view(story).controller.as_ref().unwrap())
}

pub fn has_pipeline_role(story: &Story, machine: &Machine) -> bool {
    view(story).cluster_state.pipeline().any(|process| process.machine == machine.name)
}

pub fn links_between(machine: &Machine, others: impl IntoIterator<Item = MachineId>) -> Vec<Link> {
    others.into_iter().flat_map(|to| Link { from: machine.id, to }.both_ways()).collect()
}

pub async fn status(story: &Story) -> Status {
    story.operator.look_again().await;
    story.operator.with_status(Status::clone).unwrap()
}

pub async fn problems(story: &Story) -> Vec<(Address, Problem)> {
    let nodes = status(story).await.nodes.into_iter();
    nodes.filter_map(|node| Some((node.info.process.address, node.problem?))).collect()
}

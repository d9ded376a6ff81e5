//! A cluster whose keys have known owners, and losing them.

use std::rc::Rc;

use ledgerline_client::{Options, Transaction};
use ledgerline_protocol::{
    messages::control::Configure,
    shard_map::{self, Replica, Shard},
    status::NodeClass,
};
use ledgerline_sim::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    story::Story,
    untested,
};

use crate::{SECOND, seed, stage_at_length_on};

pub async fn users_shard(story: &Story) -> Shard {
    let system = story.operator.database.with_options(Options::system());
    let row = system.run(|tx| tx.get(shard_map::shard_key(b""))).await.unwrap();
    Shard::decode(&row.unwrap()).unwrap()
}

/// Three machines have the users' keys and no other role, and two more have nothing.
pub fn with_owners_and_spares(
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story, &[Rc<Machine>], &[Rc<Machine>]) + 'static,
) {
    with_owners_and_spares_on(seed(), incident);
}

pub fn with_owners_and_spares_on(
    seed: u64,
    incident: impl AsyncFnOnce(&Rc<Cluster>, &Story, &[Rc<Machine>], &[Rc<Machine>]) + 'static,
) {
    let mut scenario = Scenario::calm(5);
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    stage_at_length_on(seed, scenario, async |cluster, story| {
        let set = async |transaction: Transaction| {
            transaction.set("kept", "yes");
            Ok(())
        };
        story.operator.database.run(set).await.unwrap();
        let owners = [(); 3].map(|()| cluster.add_machine(&[NodeClass::Storage]));
        cluster.sleep(15 * SECOND).await;
        let spares = [(); 2].map(|()| cluster.add_machine(&[NodeClass::Storage]));
        cluster.sleep(5 * SECOND).await;
        let is_added = |owner: &Replica| owners.iter().any(|it| it.name == owner.machine);
        assert!(users_shard(story).await.owners.iter().all(is_added));
        incident(cluster, story, &owners, &spares).await;
    });
}

pub async fn lose(cluster: &Rc<Cluster>, story: &Story, owners: &[Rc<Machine>]) {
    let database = &story.operator.database;
    // While the first logs are there, a founder rebuilds its store from them.
    assert!(story.operator.configure(Configure::Proxies(Some(2))).await);
    cluster.sleep(5 * SECOND).await;
    while !database.view().get().unwrap().cluster_state.retired.is_empty() {
        cluster.sleep(SECOND).await;
    }
    owners.iter().for_each(|owner| cluster.destroy(owner));
    cluster.sleep(3 * SECOND).await;
}

pub async fn declare_lost(cluster: &Cluster, story: &Story, machine: &Machine) {
    let rpc = story.operator.database.rpc();
    untested::declare_lost(rpc, &cluster.file(), machine.name.clone()).await.unwrap();
}

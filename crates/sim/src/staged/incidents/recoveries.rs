//! Many recoveries in a row.

use ledgerline_client::admin;
use ledgerline_protocol::{
    Trust, codec,
    messages::control::{Complain, Configure},
};
use ledgerline_runtime::race;

use super::{SECOND, seed, stage};
use crate::{run::run, scenario::Scenario, staged::inspect::view, story::Story};

/// So it is when the controller keeps recruiting a node that refuses every connection.
#[test]
fn generations_that_fail_at_once_make_no_burst_of_recoveries() {
    stage(Scenario::calm(5), async |cluster, story| {
        let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        let before = view(story).cluster_state.ordinal();
        let complain = async {
            loop {
                let view = view(story);
                let generation = view.cluster_state.generation.as_ref().unwrap();
                let complaint = Complain {
                    generation: generation.id(),
                    accuser: generation.sequencer.address.clone(),
                    accused: generation.logs.teams[0][0].address.clone(),
                    symptom: "cannot be reached, as log".into(),
                };
                _ = node.rpc().call(view.controller.as_ref().unwrap(), &complaint).await;
                cluster.sleep(SECOND / 1000).await;
            }
        };
        story.demand_progress(race(cluster.sleep(5 * SECOND), complain)).await.unwrap();
        let recoveries = view(story).cluster_state.ordinal() - before;
        assert!((5..30).contains(&recoveries), "{recoveries} recoveries");
    });
}

#[test]
fn the_cluster_state_stays_small_through_many_recoveries_under_a_hold() {
    let report = run(seed(), Scenario::calm(7), async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let database = &story.operator.database;
        let present = database.run(|tx| tx.read_version()).await.unwrap();
        database.hold_changes("reader", present).await.unwrap();
        for round in 0..300 {
            let change = Configure::Resolvers(Some(1 + round % 2));
            _ = admin::configure(database.rpc(), &cluster.file(), change).await;
            cluster.sleep(SECOND / 2).await;
        }
        let state = database.view().get().unwrap().cluster_state.clone();
        let (retired, bytes) = (state.retired.len(), codec::encode(&*state).len());
        assert!(bytes < 20_000, "{retired} retired generations, {bytes} bytes");
        Ok(())
    });
    assert_eq!(report.violation, None);
}

//! Plays the proxy of a past generation, one that has heard nothing of its end. A real one usually
//! stumbles on an error first, and so rarely shows whether the logs would have stopped it.

use std::{rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::{LogSet, Process, Trust, limits::COPIES, messages::log::ConfirmUnsealed};
use ledgerline_rpc::Rpc;

use crate::{cluster::Cluster, operator::Operator};

const ANSWER_TIMEOUT: Duration = Duration::from_millis(200);

/// # Panics
/// If three logs of a team vouch for a generation after its successor was chosen.
pub async fn keep_asking(cluster: Rc<Cluster>, operator: Rc<Operator>) {
    let runtime = cluster.director.runtime(&cluster.network, operator.machine, Trust::Node);
    let (rpc, rng) = (Rpc::new(runtime.clone(), cluster.file().id), cluster.rng.fork());
    loop {
        cluster.sleep(rng.millis(20.0, 1000.0)).await;
        let Some(view) = operator.database.view().get() else { continue };
        let Some(LogSet { generation, teams, .. }) = rng.pick_any(&view.cluster_state.retired)
        else {
            continue;
        };
        let request = ConfirmUnsealed { generation: *generation };
        let ask = |log: Process| runtime.timeout(ANSWER_TIMEOUT, rpc.call(&log.address, &request));
        let answers = join_all(rng.pick(teams).into_iter().map(ask)).await;
        let vouching = answers.iter().filter(|answer| matches!(answer, Ok(Ok(Ok(()))))).count();
        assert!(
            vouching < COPIES,
            "P2: generation {generation} is over, but could give a read version"
        );
    }
}

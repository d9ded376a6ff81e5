//! The controller: the one coordinator that monitors the nodes and changes the cluster state.
//!
//! It is not on the path of any transaction, so losing it alone pauses nothing. Two may believe
//! that they are the controller; only the higher ballot can get a cluster state chosen ([`paxos`]),
//! and nobody acts on a cluster state that is not chosen.
//!
//! Once it has won an [`election`], it keeps a [`roster`] from the nodes' heartbeats
//! ([`heartbeats`], and their [`silence`]), and runs two tasks:
//!
//! - One makes all [`changes`] to the cluster state. [`upkeep`] and [`complaints`] decide when, [`shape`] and
//!   [`placement`] what the next generation is to be, and [`recovery`] brings that about.
//!   [`retired`] bounds what that leaves behind. The [`front`] changes without one, and so does a [`dismissal`]. [`succession`] replaces coordinators, and [`upgrade`] raises the cluster version.
//! - The other [`monitor`]s the nodes' health ([`assessment`]), the view's hints and the
//!   [backlog](ledgerline_host::pacing::backlog), and decides on the controller's own [`resignation`].
//!
//! Lesser ones look for [`moved_logs`], fill [`short_teams`], and keep the list of [`known_nodes`]. All share one [`state`], which
//! [`requests`] feed too. [`ledgerline_host::health`] explains failure detection as a whole.

mod assessment;
mod candidacy;
mod changes;
mod complaints;
mod copies;
mod dismissal;
mod election;
pub mod ending;
mod formats;
mod front;
mod heartbeats;
mod keepers;
mod kept_data;
mod key_load;
pub mod known_nodes;
mod monitor;
mod moved_logs;
mod other_runs;
pub mod paxos;
mod placement;
mod recovery;
mod requests;
mod resignation;
mod retired;
mod roster;
mod shape;
mod short_teams;
mod silence;
mod site;
mod snapshot_copies;
mod stand_ins;
mod state;
mod status;
mod succession;
#[cfg(test)]
mod tests;
mod upgrade;
mod upkeep;
mod zones;

use std::rc::Rc;

use futures::FutureExt;
use ledgerline_client::Database;
use ledgerline_host::Host;
use ledgerline_protocol::Ballot;
use ledgerline_runtime::{Signal, Tasks, probe, race};

pub use self::{roster::KnownNode, shape::pipeline_nodes_wanted, state::Controller};

/// Stands for election whenever there is no controller. `current` holds the controller while this
/// node is it. Ends once the node is `leaving` and has handed over what it can.
pub async fn run(
    host: Rc<Host>,
    database: &Database,
    current: Signal<Option<Rc<Controller>>>,
    leaving: Signal<bool>,
) {
    let (mut last_ballot, mut backoff) = (Ballot::default(), election::Backoff::default());
    loop {
        let left = leaving.wait_until(|leaving| *leaving).map(|()| None);
        let won = election::win(&host, last_ballot, &mut backoff).map(Some);
        let Some((ballot, cluster_state)) = race(left, won).await else { return };
        last_ballot = ballot;
        probe("controller: elected");
        tracing::info!(round = ballot.round, "elected controller");
        let why = Tasks::run(&host.runtime, async |tasks| {
            let controller = Controller::new(host.clone(), tasks, ballot, cluster_state);
            controller.call_roll();
            current.set(Some(controller.clone()));
            controller.give_up_nodes();
            let kept = race(controller.keep_keepers(database), controller.count_snapshot_copies());
            let listing =
                async { match race(controller.keep_known_nodes(database), kept).await {} };
            let logs = race(controller.look_for_moved_logs(), controller.fill_short_teams());
            let watch = race(controller.monitor(), logs);
            race(controller.maintain_cluster_state(), race(watch, listing)).await
        });
        let why = why.await;
        current.set(None);
        tracing::info!("no longer the controller: {why}");
    }
}

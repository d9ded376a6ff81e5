//! An operator's mistakes, which take a cluster beyond the two failures that it promises to survive.
//!
//! Each begins on a cluster that has healed, goes on beside the seed's harmless faults, and is then undone.
//! The operator acts through the shipped [`admin`](ledgerline_client::admin) code, and does as status says.
//!
//! Most mistakes give nothing up. Those come before the audit, while the seed's clients work, and the
//! model judges them like any fault. Those that give up data come after it, and [`Tally`](tally::Tally)
//! judges them, since the model knows of no loss and of only one history.

mod absence;
mod clone;
mod commands;
mod declared_lost;
mod forced;
mod last_copy;
mod misplaced;
mod tally;
mod unmounted;

use std::{rc::Rc, time::Duration};

use ledgerline_client::Options;
use ledgerline_protocol::{
    KeyRange,
    limits::COPIES,
    shard_map::{SHARDS, Shard},
    status::{NodeClass, Status},
};
use ledgerline_runtime::probe;

pub use self::absence::links_out_of;
use crate::{
    audit,
    cluster::{Cluster, Node},
    faults::FaultInjector,
    model::{History, Row},
    story::{Story, TIME_LIMIT},
    world::SimRng,
};

/// The share of ordinary seeds that have a mistake.
const CHANCE: f64 = 0.15;
const POLL: Duration = Duration::from_millis(200);
/// Each step of a mistake has a limit of its own. This one names a step that has been given none.
const MISTAKE_LIMIT: Duration = Duration::from_secs(900);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Mistake {
    /// All owners of a shard run without their stores, which then return.
    BlankStores,
    /// The same with their whole data folders.
    EmptyFolders,
    /// Nodes are given the store or the log of another node, another cluster or a clone.
    Misplaced,
    /// A machine that lives is declared lost.
    DeclaredLost,
    /// Copies of all disks are started beside their originals.
    Clone,
    /// A shard is written off while its last copy is away.
    WriteOff,
    /// An excluded machine with the last copy of a shard is erased as soon as status allows.
    Keeper,
    /// A recovery is forced while three coordinators are only away.
    Forced,
}

impl Mistake {
    pub fn draw(rng: &SimRng) -> Option<Self> {
        use Mistake::*;
        let drawn =
            [BlankStores, EmptyFolders, Misplaced, DeclaredLost, Clone, WriteOff, Keeper, Forced];
        rng.chance(CHANCE).then(|| rng.pick(&drawn))
    }
}

/// What a mistake is made on.
pub struct Stage<'a> {
    pub cluster: &'a Rc<Cluster>,
    pub story: &'a Story,
    pub history: &'a History,
    pub injector: &'a FaultInjector,
}

impl Stage<'_> {
    /// Makes the scenario's mistake, if it is one that must cost nothing.
    pub async fn before_audit(&self) -> Result<(), String> {
        match self.cluster.scenario.mistake {
            Some(Mistake::BlankStores) => self.make(self.unmount(false)).await,
            Some(Mistake::EmptyFolders) => self.make(self.unmount(true)).await,
            Some(Mistake::Misplaced) => self.make(self.misplace()).await,
            Some(Mistake::DeclaredLost) => self.make(self.declare_living_lost()).await,
            Some(Mistake::Clone) => self.make(self.run_beside_clone()).await,
            _ => Ok(()),
        }
    }

    /// Makes the scenario's mistake, if it is one that may give up some of the audited `contents`.
    pub async fn after_audit(&self, contents: &[Row]) -> Result<(), String> {
        match self.cluster.scenario.mistake {
            Some(Mistake::WriteOff) => self.make(self.write_off_absent_copy(contents)).await,
            Some(Mistake::Keeper) => self.make(self.erase_keeper(contents)).await,
            Some(Mistake::Forced) => self.make(self.force_past_absent_machines(contents)).await,
            _ => Ok(()),
        }
    }

    async fn make(&self, mistake: impl Future<Output = Result<(), String>>) -> Result<(), String> {
        self.story.heal().await?;
        self.replace_destroyed_coordinators().await?;
        // Corruption that nobody has read would be one failure more than the mistake allows for.
        if self.cluster.nodes().iter().any(|node| node.drive.borrow().has_corrupt_store()) {
            probe("mistake: left out, since a store is corrupt");
            return Ok(());
        }
        // The mistake may take away the only node that an old cluster file still names.
        let (seeds, mut others) = (self.cluster.file().seeds, self.cluster.machines());
        others.retain(|machine| machine.nodes.iter().all(|node| !seeds.contains(&node.address)));
        let missing = COPIES.saturating_sub(self.cluster.machines().len() - others.len());
        let added = others.iter().take(missing).map(|machine| machine.nodes[0].address.clone());
        self.cluster.set_seeds(&Vec::from_iter(added.chain(seeds)));
        tracing::info!(mistake = ?self.cluster.scenario.mistake, "MISTAKE");
        self.story.within(MISTAKE_LIMIT, "get over a mistake", Box::pin(mistake)).await?
    }

    /// A coordinator on a destroyed machine would be one failure more than the mistake allows for:
    /// `readdress`, for one, needs every coordinator's disk. Healing overlooks such a coordinator if
    /// the controller has never heard from it, and too few machines are left to survive more without it.
    async fn replace_destroyed_coordinators(&self) -> Result<(), String> {
        let (cluster, database) = (self.cluster, &self.story.operator.database);
        let destroyed_coordinator = || {
            let view = database.view().get()?;
            let members = &view.cluster_state.coordinators.members;
            cluster
                .destroyed_machines()
                .into_iter()
                .find(|machine| members.iter().any(|it| it.machine == machine.name))
        };
        if destroyed_coordinator().is_none() {
            return Ok(());
        }
        let obstacle = async || {
            let Some(machine) = destroyed_coordinator() else { return Ok(None) };
            _ = self.story.operator.declare_lost(&machine).await;
            Ok(Some(format!("{machine:?} is still a coordinator")))
        };
        self.story.eventually("replace a coordinator that was declared lost", obstacle).await?;
        self.story.heal().await
    }

    fn rng(&self) -> &SimRng {
        &self.cluster.rng
    }

    /// Lets some time pass, in half of the cases with harmless faults.
    async fn meanwhile(&self, millis_min: f64, millis_max: f64) {
        let duration = self.rng().millis(millis_min, millis_max);
        match self.rng().chance(0.5) {
            true => self.injector.run_harmless_faults(duration).await,
            false => self.cluster.sleep(duration).await,
        }
    }

    /// Adds machines until there are `count`.
    async fn grow_to(&self, count: usize) -> Result<(), String> {
        while self.cluster.machines().len() < count {
            self.cluster.add_machine(&[NodeClass::Any]);
        }
        self.story.heal().await
    }

    async fn status<T>(&self, look: impl FnOnce(&Status) -> T) -> Option<T> {
        self.story.operator.look_again().await;
        self.story.operator.with_status(look)
    }

    /// Waits until all that has been committed is on its owners' disks.
    async fn await_durability(&self) -> Result<(), String> {
        let newest = |it: &Status| it.nodes.iter().map(|node| node.report.watermark.number).max();
        let needed = self.status(newest).await.flatten().unwrap_or_default();
        let is_durable = |it: &Status| it.distribution.iter().any(|map| map.durable >= needed);
        let durable = async { while self.status(is_durable).await != Some(true) {} };
        self.story.within(TIME_LIMIT, "make its commits durable", durable).await
    }

    async fn shards(&self) -> Result<Vec<Shard>, String> {
        let system = self.story.operator.database.with_options(Options::system());
        let rows = audit::read_all(&system, SHARDS);
        let rows = self.story.within(TIME_LIMIT, "serve its shard map", rows).await??;
        rows.iter().map(|(_, value)| Shard::decode(value).map_err(|it| it.to_string())).collect()
    }

    fn nodes_with(&self, shard: &Shard) -> Vec<Rc<Node>> {
        let is_assignee = |node: &Rc<Node>| shard.assignees().any(|it| it.address == node.address);
        self.cluster.nodes().into_iter().filter(is_assignee).collect()
    }

    /// Stops the nodes in one instant, changes their disks, and starts them.
    fn restart_changed(&self, nodes: &[Rc<Node>], change: impl FnMut(&Rc<Node>)) {
        nodes.iter().for_each(|node| self.cluster.take_down(node));
        nodes.iter().for_each(change);
        nodes.iter().for_each(|node| self.cluster.bring_up(node));
    }
}

fn is_users(shard: &Shard) -> bool {
    KeyRange::USER.covers(&shard.range)
}

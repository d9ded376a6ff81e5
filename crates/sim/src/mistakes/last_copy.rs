//! A shard's other copies are lost while one machine, its keeper, is away.

use std::{rc::Rc, time::Duration};

use ledgerline_client::admin::SetAsideStore;
use ledgerline_protocol::{
    KeyRange,
    messages::control::Configure,
    shard_map::Shard,
    status::{NodeClass, Status},
};
use ledgerline_runtime::{probe, race};

use super::{
    POLL, Stage,
    absence::{Absence, Way},
    is_users,
    tally::Tally,
};
use crate::{
    cluster::{Machine, Node},
    model::Row,
    operator::STATUS_LAG,
    story::TIME_LIMIT,
    world::DiskImage,
};

/// How long balancing gets to move a user's shard onto new machines.
const BALANCING: Duration = Duration::from_secs(5);

impl Stage<'_> {
    pub(super) async fn write_off_absent_copy(&self, contents: &[Row]) -> Result<(), String> {
        let Some((shard, keeper)) = self.choose_keeper(contents).await? else { return Ok(()) };
        let (tally, rng) = (Tally::new(self.cluster, "only", contents), self.rng());
        let mistake = async {
            let absence = self.send_away(&keeper);
            // After a long absence, its store is older than the logs.
            self.cluster.sleep(rng.pick(&[Duration::ZERO, rng.millis(100.0, 15_000.0)])).await;
            if !self.lose_other_copies(&shard.range, &keeper).await? {
                absence.end();
                return Ok(());
            }
            self.meanwhile(1000.0, 5000.0).await;
            self.write_off(self.story, &tally, Some(&absence)).await?;
            self.meanwhile(10.0, 8000.0).await;
            absence.end();
            self.meanwhile(1000.0, 10_000.0).await;
            Ok(())
        };
        tally.beside(&self.story.operator.database, mistake).await?;
        self.salvage(&tally, &shard.range, &keeper).await
    }

    pub(super) async fn erase_keeper(&self, contents: &[Row]) -> Result<(), String> {
        let Some((shard, keeper)) = self.choose_keeper(contents).await? else { return Ok(()) };
        let (tally, operator) = (Tally::new(self.cluster, "only", contents), &self.story.operator);
        let is_safe = |status: &Status| {
            let mut nodes = status.nodes.iter().filter(|it| it.info.process.machine == keeper.name);
            // Status cannot know that a node which does not run has rows that have been written off.
            let is_known = !tally.is_given_up(&shard.range.begin)
                || nodes.clone().count() == keeper.nodes.len()
                    && nodes.all(|it| it.down_for.is_none());
            is_known && status.safe_to_remove.contains(&keeper.name)
        };
        let erase_when_safe = async || {
            while self.status(is_safe).await != Some(true) {}
            probe("mistake: a keeper was erased, since status called that safe");
            self.restart_changed(&keeper.nodes, |node| {
                node.drive.borrow_mut().restore(&DiskImage::default());
            });
        };
        let mistake = async {
            let absence = self.send_away(&keeper);
            let drained = async {
                while !operator.configure(Configure::Exclude(vec![keeper.name.clone()])).await {
                    operator.look_again().await;
                }
                let is_on_keeper = |it: &Shard| it.assignees().any(|it| it.machine == keeper.name);
                while self.shards().await?.iter().any(is_on_keeper) {
                    self.cluster.sleep(POLL).await;
                }
                Ok::<_, String>(())
            };
            self.story.within(TIME_LIMIT, "drain a machine that is away", drained).await??;
            self.lose_other_copies(&shard.range, &keeper).await?;
            self.cluster.sleep(2 * STATUS_LAG).await;
            let recover = async {
                self.cluster.sleep(self.rng().millis(10.0, 3000.0)).await;
                absence.end();
                self.meanwhile(5000.0, 10_000.0).await;
                self.write_off(self.story, &tally, None).await
            };
            let watch = async {
                erase_when_safe().await;
                std::future::pending().await
            };
            race(recover, watch).await?;
            // A machine with rows set aside is not safe to remove.
            _ = self.story.within(BALANCING, "drain the keeper", erase_when_safe()).await;
            while !operator.configure(Configure::Include(vec![keeper.name.clone()])).await {
                operator.look_again().await;
            }
            Ok(())
        };
        tally.beside(&operator.database, mistake).await?;
        self.salvage(&tally, &shard.range, &keeper).await
    }

    /// A shard with rows, all on disk, whose owners can be lost without the shard map, and one of them.
    async fn choose_keeper(
        &self,
        contents: &[Row],
    ) -> Result<Option<(Shard, Rc<Machine>)>, String> {
        for _ in 0..4 {
            self.cluster.add_machine(&[NodeClass::Storage]);
        }
        self.cluster.sleep(BALANCING).await;
        self.story.heal().await?;
        self.await_durability().await?;
        let shards = self.shards().await?;
        let is_fit = |shard: &&Shard| {
            let has_rows = contents.iter().any(|(key, _)| shard.range.contains(key));
            is_users(shard) && has_rows && spares_the_map(&shards, &self.nodes_with(shard), None)
        };
        let choice = self.rng().pick_any(shards.iter().filter(is_fit)).and_then(|shard| {
            let keeper = self.cluster.machine_at(&self.rng().pick(&shard.owners).address)?;
            Some((shard.clone(), keeper))
        });
        if choice.is_none() {
            probe("mistake: left out, since every shard is beside the shard map");
        }
        Ok(choice)
    }

    fn send_away(&self, keeper: &Rc<Machine>) -> Absence {
        Absence::begin(self.cluster, std::slice::from_ref(keeper), self.rng().pick(&Way::ALL), &[])
    }

    /// Replaces the stores that the map names for the start of `range` by blank ones, for good. Does nothing,
    /// and says so, if the shard map would be lost too.
    async fn lose_other_copies(&self, range: &KeyRange, keeper: &Machine) -> Result<bool, String> {
        let shards = self.shards().await?;
        let holders = shards.iter().filter(|it| it.range.contains(&range.begin));
        let mut nodes = Vec::from_iter(holders.flat_map(|shard| self.nodes_with(shard)));
        nodes.retain(|node| keeper.nodes.iter().all(|own| own.address != node.address));
        let is_possible = spares_the_map(&shards, &nodes, Some(keeper));
        if is_possible {
            tracing::info!(?nodes, %range, "losing stores");
            self.restart_changed(&nodes, |node| {
                node.drive.borrow_mut().replace_stores(&DiskImage::default());
            });
        }
        Ok(is_possible)
    }

    /// Whatever has been given up of `range`, the keeper must still have, and `salvage` must bring it back.
    async fn salvage(
        &self,
        tally: &Tally,
        range: &KeyRange,
        keeper: &Machine,
    ) -> Result<(), String> {
        tally.audit(self.story).await?;
        tally.check_kept(range, &keeper.nodes).await?;
        if !tally.is_given_up(&range.begin) {
            return Ok(());
        }
        let database = &self.story.operator.database;
        let load = async || {
            let mut stores = Vec::new();
            for node in &keeper.nodes {
                stores.extend(
                    SetAsideStore::list(database.rpc(), &node.address).await.unwrap_or_default(),
                );
            }
            for (store, _) in &stores {
                let Err(refusal) = store.load(database, range.clone()).await else { continue };
                // The operator follows its advice, once, on a machine that is gone. Any other refusal is wrong.
                let (refusal, mut gone) = (refusal.to_string(), self.cluster.destroyed_machines());
                gone.retain(|it| refusal.contains(it.name.as_str()));
                if gone.is_empty() || gone.iter().any(|it| it.is_declared_lost.get()) {
                    return Err(refusal);
                }
                for machine in gone {
                    self.story.operator.declare_lost(&machine).await?;
                }
                return Ok(Some(refusal));
            }
            Ok(tally.first_missing(database, range).await?.map(|key| format!("{key} is missing")))
        };
        self.story.eventually("let written-off rows be salvaged", load).await?;
        probe("mistake: written-off rows were salvaged");
        Ok(())
    }
}

/// Whether each of the system's shards has an owner besides `lost` and `away`.
fn spares_the_map(shards: &[Shard], lost: &[Rc<Node>], away: Option<&Machine>) -> bool {
    shards.iter().filter(|shard| !is_users(shard)).all(|shard| {
        let mut left =
            shard.owners.iter().filter(|it| away.is_none_or(|away| away.name != it.machine));
        left.any(|owner| lost.iter().all(|node| node.address != owner.address))
    })
}

//! `force-recover` while three coordinators are only away, and come back with their history.

use std::{rc::Rc, time::Duration};

use ledgerline_client::{
    Database, Options,
    admin::{Histories, Plan, Refounding},
};
use ledgerline_protocol::{
    Address, FoundingId, KeyRange, Trust, limits::COPIES, shard_map::Shard, status::NodeClass,
};
use ledgerline_runtime::probe;

use super::{
    Stage,
    absence::{Absence, Way},
    clone::set,
    is_users,
    tally::Tally,
};
use crate::{
    cluster::Machine,
    model::Row,
    story::{Story, TIME_LIMIT},
    untested::CarryOut,
    world::{DiskImage, MachineId},
};

/// How long a dropped history may go on once its successor can reach it. It is told twice a second.
const NEWS: Duration = Duration::from_secs(5);
/// Each history writes its name here.
const NAME_KEY: &str = "progress";

type Machines = Vec<Rc<Machine>>;

impl Stage<'_> {
    pub(super) async fn force_past_absent_machines(&self, contents: &[Row]) -> Result<(), String> {
        let (cluster, rng) = (self.cluster, self.rng());
        self.grow_to(5).await?;
        cluster.add_machine(&[NodeClass::Any]);
        self.story.heal().await?;
        self.await_durability().await?;
        let Some((dropped, forced)) = self.divide().await? else {
            probe("mistake: left out, since three coordinators have too much");
            return Ok(());
        };
        let (old, new) =
            (Tally::new(cluster, "old", contents), Tally::new(cluster, "new", contents));
        let (desk, home) = (self.story.operator.machine, cluster.network.add_machine());
        let old_client = cluster.connect(&cluster.director, home, Trust::Client);
        let Some(view) = self.story.operator.database.view().get() else { return Ok(()) };

        let split = async {
            cluster.sleep(rng.millis(100.0, 2000.0)).await;
            if rng.chance(0.7) {
                let absence =
                    Absence::begin(cluster, &forced, rng.pick(&[Way::Off, Way::CutOff]), &[]);
                cluster.sleep(rng.millis(100.0, 6000.0)).await;
                let away = Absence::begin(cluster, &dropped, rng.pick(&Way::ALL), &[home]);
                absence.end();
                return Ok(away);
            }
            Ok(Absence::begin(cluster, &dropped, rng.pick(&Way::ALL), &[home]))
        };
        let away = old.beside(&old_client, split).await?;

        let mistake = async {
            let Some(story) = self.force(&forced, desk, &away).await? else {
                away.end();
                return Ok(None);
            };
            // A generation can go on committing without its coordinators, until it is sealed.
            new.inherit(&old);
            let go_on = async {
                self.write_off(&story, &new, Some(&away)).await?;
                cluster.sleep(rng.millis(100.0, 5000.0)).await;
                away.end();
                self.meanwhile(100.0, 5000.0).await;
                cluster.sleep(NEWS).await;
                Ok(())
            };
            new.beside(&story.operator.database, go_on).await?;
            Ok(Some(story))
        };
        let story = old.beside(&old_client, mistake).await?;
        let Some(story) = story else { return old.audit(self.story).await };
        self.check_silence(&story, &old_client, &dropped).await?;
        new.check_kept(&KeyRange::USER, &cluster.nodes()).await?;

        let parent = view.cluster_state.founding.id;
        if rng.chance(0.5)
            && let Some(story) = self.take_back(parent).await?
        {
            old.give_up_new_rows();
            self.write_off(&story, &old, None).await?;
            self.erase_other_histories(&story).await?;
            return old.audit(&story).await;
        }
        self.erase_other_histories(&story).await?;
        new.audit(&story).await
    }

    /// Three coordinators' machines, and all others. Each side has a copy of the shard map.
    async fn divide(&self) -> Result<Option<(Machines, Machines)>, String> {
        let (shards, view) = (self.shards().await?, self.story.operator.database.view().get());
        let members = view.iter().flat_map(|it| it.cluster_state.coordinators.addresses());
        let members = Vec::from_iter(members.filter_map(|it| self.cluster.machine_at(it)));
        let has_map = |side: &Machines| {
            let has =
                |it: &Shard| it.owners.iter().any(|it| side.iter().any(|m| m.name == it.machine));
            shards.iter().filter(|shard| !is_users(shard)).all(has)
        };
        let divide = |_| {
            let (dropped, mut forced) =
                (self.rng().sample(members.clone(), COPIES), self.cluster.machines());
            forced.retain(|machine| dropped.iter().all(|it| it.id != machine.id));
            (dropped, forced)
        };
        Ok((0..20).map(divide).find(|(dropped, forced)| has_map(dropped) && has_map(forced)))
    }

    /// Returns the new history's story, unless the command refuses.
    async fn force(
        &self,
        machines: &[Rc<Machine>],
        desk: MachineId,
        absent: &Absence,
    ) -> Result<Option<Story>, String> {
        let (cluster, file) = (self.cluster, self.cluster.file());
        cluster.sleep(self.rng().millis(2000.0, 6000.0)).await;
        let database = cluster.connect(&cluster.director, desk, Trust::Operator);
        let plan = match Refounding::force(database.rpc(), &file, &addresses(machines)).await {
            Ok(plan) => plan,
            Err(refusal) => {
                tracing::info!(%refusal, "the forced recovery was refused");
                probe("mistake: a forced recovery was refused");
                return Ok(None);
            }
        };
        absent.check(&plan.test_absent(database.rpc(), &file).await)?;
        probe("mistake: a recovery was forced past machines that were away");
        self.carry_out(&plan, &database).await.map(Some)
    }

    async fn carry_out(&self, plan: &Refounding, database: &Database) -> Result<Story, String> {
        let file = self.cluster.file();
        let founded = plan.carry_out(database.rpc(), &file);
        let founded =
            self.story.within(TIME_LIMIT, "go on from a forced recovery", founded).await?;
        founded.map_err(|error| format!("a forced recovery failed: {error}"))?;
        Ok(self.story.start_afresh())
    }

    /// The dropped history must serve nobody, even after a power cut and without its successor.
    async fn check_silence(
        &self,
        new: &Story,
        old_client: &Database,
        dropped: &[Rc<Machine>],
    ) -> Result<(), String> {
        let (cluster, rng) = (self.cluster, self.rng());
        let options = Options { timeout: Some(NEWS / 2), ..Options::default() };
        let read = async |it: &Database| it.with_options(options).run(|tx| tx.get(NAME_KEY)).await;
        let rename = set(&new.operator.database, NAME_KEY, "new");
        new.within(TIME_LIMIT, "commit beside a dropped history", rename).await??;
        let ask_both = async || {
            let newcomer = cluster.connect(&cluster.director, new.operator.machine, Trust::Client);
            match futures::join!(read(old_client), read(&newcomer)) {
                (Ok(_), _) => Err("a dropped history still serves its own client".to_owned()),
                (_, Ok(name)) if name.as_deref() != Some(b"new") => {
                    Err("a dropped history serves a new client".to_owned())
                }
                _ => Ok(()),
            }
        };
        ask_both().await?;
        if rng.chance(0.5) {
            let machines = cluster.machines();
            machines.iter().for_each(|machine| cluster.cut_power(machine));
            dropped.iter().for_each(|machine| cluster.restore_power(machine));
            cluster.sleep(rng.millis(100.0, 3000.0)).await;
            ask_both().await?;
            let others = machines.iter().filter(|it| dropped.iter().all(|own| own.id != it.id));
            others.for_each(|machine| cluster.restore_power(machine));
        }
        new.within(TIME_LIMIT, "commit", new.commit()).await
    }

    /// `None` if the history has too few nodes or stores left to be chosen.
    async fn take_back(&self, id: FoundingId) -> Result<Option<Story>, String> {
        let (cluster, file) = (self.cluster, self.cluster.file());
        let database =
            cluster.connect(&cluster.director, self.story.operator.machine, Trust::Operator);
        let plan = Refounding::choose(&self.survey(&database).await?, &file, id);
        let plan = match plan.and_then(|plan| plan.check_viable().map(|()| plan)) {
            Ok(plan) => plan,
            Err(refusal) => {
                tracing::info!(%refusal, "the dropped history cannot be chosen");
                return Ok(None);
            }
        };
        probe("mistake: a dropped history was taken back");
        // No client finds a history of which the first nodes in its cluster file know nothing.
        let chosen = plan.cluster_state().coordinators.addresses().take(1).cloned();
        cluster.set_seeds(&Vec::from_iter(chosen.chain(file.seeds)));
        self.carry_out(&plan, &database).await.map(Some)
    }

    /// Gives up every history but that of `story`, as the guide says to.
    async fn erase_other_histories(&self, story: &Story) -> Result<(), String> {
        let database = &story.operator.database;
        let (histories, own) = (self.survey(database).await?, database.rpc().founding());
        let others = histories.all().into_iter().filter(|it| Some(it.standing.founding.id) != own);
        let others =
            Vec::from_iter(others.flat_map(|it| it.nodes).map(|it| &it.info.process.address));
        let mut nodes = self.cluster.nodes();
        nodes.retain(|node| others.contains(&&node.address));
        tracing::info!(?nodes, "erasing");
        self.restart_changed(&nodes, |node| node.drive.borrow_mut().restore(&DiskImage::default()));
        Ok(())
    }

    async fn survey(&self, database: &Database) -> Result<Histories, String> {
        let (file, all) = (self.cluster.file(), addresses(&self.cluster.machines()));
        let histories = Histories::survey(database.rpc(), &file, &all).await;
        histories.map_err(|error| format!("the histories could not be listed: {error}"))
    }
}

fn addresses(machines: &[Rc<Machine>]) -> Vec<Address> {
    machines.iter().flat_map(|it| &it.nodes).map(|node| node.address.clone()).collect()
}

//! A cluster that is started from copies of all disks, on the network of its original.

use std::rc::Rc;

use ledgerline_client::{Database, Transaction, admin::Refounding};
use ledgerline_protocol::{Trust, Value};
use ledgerline_runtime::{probe, race};

use super::{POLL, Stage, absence::links_out_of};
use crate::{cluster::Cluster, story::TIME_LIMIT, untested::CarryOut};

/// The model knows this key to have no value, so it finds out an original that serves it.
pub const FOREIGN_KEY: &str = "model/foreign";
/// The original writes this before it is copied, and again afterwards.
const ERA_KEY: &str = "era";

pub struct Twin {
    pub cluster: Rc<Cluster>,
    pub database: Database,
}

impl Stage<'_> {
    pub(super) async fn run_beside_clone(&self) -> Result<(), String> {
        let Twin { cluster: clone, database } = self.start_clone().await?;
        let original = &self.story.operator.database;
        self.story
            .within(TIME_LIMIT, "commit beside a clone", set(original, ERA_KEY, "after"))
            .await??;
        // Each side is told of the other, as when somebody mixes up their cluster files.
        let mut mixed = self.cluster.file();
        mixed.seeds = self.rng().sample([mixed.seeds, clone.file().seeds].concat(), usize::MAX);
        let runtime =
            clone.director.runtime(&clone.network, clone.network.add_machine(), Trust::Client);
        let confused = Database::connect(runtime, &mixed);
        let ask = async {
            loop {
                _ = confused.run(|tx| tx.get(ERA_KEY)).await;
                clone.sleep(POLL).await;
            }
        };
        race(self.meanwhile(1000.0, 8000.0), ask).await;

        let read =
            database.run(async |tx| Ok([tx.get(ERA_KEY).await?, tx.get(FOREIGN_KEY).await?]));
        let found = self.story.within(TIME_LIMIT, "leave its clone alone", read).await?;
        if found != Ok(["before", "theirs"].map(|it| Some(Value::from(it)))) {
            return Err(format!("a clone beside its original answered {found:?}"));
        }
        probe("mistake: a clone ran beside its original");
        clone.switch_off();
        Ok(())
    }

    /// The clone is kept from its original until it has been readdressed. It has [`FOREIGN_KEY`].
    pub(super) async fn start_clone(&self) -> Result<Twin, String> {
        let original = &self.story.operator.database;
        self.story.within(TIME_LIMIT, "commit", set(original, ERA_KEY, "before")).await??;
        let (clone, desk) = (self.cluster.start_copies(), self.cluster.network.add_machine());
        let side = Vec::from_iter(clone.machines().iter().map(|it| it.id).chain([desk]));
        let fence = links_out_of(&clone, &side);
        clone.network.cut(&fence);
        let others = Vec::from_iter(clone.nodes().iter().map(|node| node.address.clone()));
        let (connect, file) =
            (|| clone.connect(&clone.director, desk, Trust::Operator), clone.file());
        let readdress = async || {
            clone.sleep(5 * POLL).await;
            let database = connect();
            let plan = Refounding::readdress(database.rpc(), &file, &others).await;
            let plan = match plan {
                Ok(plan) => plan,
                Err(refusal) => return Ok(Some(refusal.to_string())),
            };
            Ok(plan.carry_out(database.rpc(), &file).await.err().map(|it| it.to_string()))
        };
        self.story.eventually("let a clone be readdressed", readdress).await?;
        clone.network.heal(&fence);
        let database = connect();
        let write = set(&database, FOREIGN_KEY, "theirs");
        self.story.within(TIME_LIMIT, "let its clone commit", write).await??;
        Ok(Twin { cluster: clone, database })
    }
}

pub async fn set(database: &Database, key: &str, value: &str) -> Result<(), String> {
    let write = async |transaction: Transaction| {
        transaction.set(key, value);
        Ok(())
    };
    database.run(write).await.map_err(|error| format!("{key} could not be set: {error}"))
}

//! What the operator does about shards that have no copy.

use std::{cell::RefCell, time::Duration};

use ledgerline_client::admin::{Plan, WriteOff};
use ledgerline_runtime::probe;

use super::{Stage, absence::Absence, tally::Tally};
use crate::{
    operator::STATUS_LAG,
    story::Story,
    untested::{self, CarryOut},
};

const PATIENCE: Duration = Duration::from_secs(15);

impl Stage<'_> {
    /// Runs `force-recover` until the cluster is available, and takes any `absent` machines for gone.
    pub(super) async fn write_off(
        &self,
        story: &Story,
        tally: &Tally,
        absent: Option<&Absence>,
    ) -> Result<(), String> {
        let (database, file) = (&story.operator.database, self.cluster.file());
        let doubted = RefCell::default();
        let attempt = async || {
            story.operator.look_again().await;
            let is_whole =
                story.operator.with_status(|it| it.available && it.distribution.is_some());
            let awaited = story.operator.with_status(|it| it.waiting_for.clone()).flatten();
            for machine in absent.iter().flat_map(|it| it.machines()) {
                let is_named = |text: &String| {
                    ["coordinators", "declare-lost"].iter().any(|it| text.contains(it))
                        && text.contains(machine.name.as_str())
                };
                if awaited.iter().any(is_named) {
                    _ = untested::declare_lost(database.rpc(), &file, machine.name.clone()).await;
                }
            }
            let plan = match WriteOff::plan(database, &file).await {
                Ok(Some(plan)) => plan,
                Ok(None) if is_whole == Some(true) => return Ok(None),
                Ok(None) => {
                    let obstacles = WriteOff::obstacles(database, &file).await.unwrap_or_default();
                    // The command says to add `--give-up-parts`. A node that is still copying gets time.
                    if doubted.replace(obstacles.clone()) == obstacles
                        && !obstacles.is_empty()
                        && let Ok(Some(plan)) = WriteOff::plan_with_parts(database, &file).await
                    {
                        probe("mistake: a shard was written off although a node had a part of it");
                        plan
                    } else {
                        self.cluster.sleep(STATUS_LAG).await;
                        return Ok(Some(format!(
                            "there is nothing to write off, beside {obstacles:?}"
                        )));
                    }
                }
                Err(refusal) => return Ok(Some(refusal.to_string())),
            };
            let ranges = Vec::from_iter(plan.ranges().cloned());
            tracing::info!(?ranges, given_back = ?Vec::from_iter(plan.given_back()), "writing off");
            match ranges.is_empty() {
                true => probe("mistake: a former owner got its shards back"),
                false => probe("mistake: shards were written off"),
            }
            if let Some(absent) = absent.filter(|_| !ranges.is_empty()) {
                absent.check(&plan.test_absent(database.rpc(), &file).await)?;
            }
            tally.begin_write_off(ranges);
            // The command does not end while some other shard has only a part left.
            let outcome =
                database.runtime().timeout(PATIENCE, plan.carry_out(database, &file)).await;
            Ok((!matches!(outcome, Ok(Ok(())))).then(|| format!("the write-off gave {outcome:?}")))
        };
        story.eventually("let its lost shards be written off", attempt).await?;
        tally.end_write_off();
        Ok(())
    }
}

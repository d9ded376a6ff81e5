//! `declare-lost` of a machine that lives.

use ledgerline_client::admin::Liveness;
use ledgerline_runtime::probe;

use super::{
    Stage,
    absence::{Absence, Way},
};
use crate::{untested, world::DiskImage};

impl Stage<'_> {
    pub(super) async fn declare_living_lost(&self) -> Result<(), String> {
        let (cluster, rng) = (self.cluster, self.rng());
        // With fewer machines a wrong word can split the cluster, as the guide says.
        self.grow_to(5).await?;
        let (rpc, file) = (self.story.operator.database.rpc(), cluster.file());
        let machine = rng.pick(&cluster.machines());
        let verdict = Liveness::of_machine(rpc, &file, &machine.name).await;
        if !matches!(verdict, Liveness::Running(_)) {
            return Err(format!("{machine:?} runs, and an operator could overrule {verdict:?}"));
        }

        let companions = rng.sample(self.injector.client_machines(), rng.below(2));
        let machines = std::slice::from_ref(&machine);
        let absence = Absence::begin(cluster, machines, rng.pick(&Way::ALL), &companions);
        cluster.sleep(rng.millis(1.0, 5000.0)).await;
        let verdict = Liveness::of_machine(rpc, &file, &machine.name).await;
        absence.check(&[(machine.name.clone(), verdict)].into())?;
        if untested::declare_lost(rpc, &file, machine.name.clone()).await.is_ok() {
            probe("mistake: a living machine was declared lost");
        }
        self.meanwhile(10.0, 4000.0).await;
        absence.end();
        self.meanwhile(500.0, 6000.0).await;
        self.restart_changed(&machine.nodes, |node| {
            node.drive.borrow_mut().restore(&DiskImage::default());
        });
        Ok(())
    }
}

//! The faults of [wide](super::wide) runs that lose data. Each counts as [damage](super::damage).

use std::time::Duration;

use futures::future::join_all;
use ledgerline_runtime::probe;

use super::{FaultInjector, aim::Victims};
use crate::{cluster::Node, untested, world::DiskImage};

pub(super) const ABSENCE_MAX: Duration = Duration::from_secs(60);

impl FaultInjector {
    pub(super) async fn keep_away_for_long(&self, victims: Victims) {
        let mut victims = self.spend_on(victims);
        victims.retain(|it| !it.is_destroyed() && !it.nodes.iter().any(|it| self.has_bad_disk(it)));
        victims.iter().for_each(|machine| self.cluster.destroy(machine));
        self.fault_duration().await;
        self.replenish();
        self.cluster.sleep(self.rng.millis(5000.0, ABSENCE_MAX.as_millis() as f64)).await;
        let come_back = async {
            for machine in victims.iter().filter(|it| !it.is_given_up.get()) {
                tracing::info!(?machine, "returns");
                probe("faults: a machine came back after it was replaced");
                self.cluster.revive(machine);
            }
        };
        let bystanders = self.bystanders();
        futures::join!(self.cut_power(&bystanders), come_back);
    }

    pub(super) async fn bring_back_ancient_disks(&self, victims: Victims) {
        let restore = |node: &Node| {
            let images = self.damage.first_images.borrow();
            let blank = DiskImage::default();
            node.drive.borrow_mut().restore(images.get(&node.address).unwrap_or(&blank));
        };
        self.tamper(victims, restore).await;
    }

    pub(super) async fn rot(&self, victims: Victims) {
        self.start_transactions().await;
        if self.rng.chance(0.6) {
            let rot_or_cut = |node: &Node| match self.rng.chance(0.5) {
                true => node.drive.borrow().rot(),
                false => node.drive.borrow().cut_file(),
            };
            self.tamper(victims, rot_or_cut).await;
        } else {
            self.nodes_of(&self.spend_on(victims)).iter().for_each(|it| it.drive.borrow().rot());
        }
    }

    pub(super) async fn lose_writes(&self, victims: Victims) {
        self.start_transactions().await;
        self.tamper(victims, |node| node.drive.borrow().lose_writes()).await;
    }

    pub(super) async fn spoil_sectors(&self, victims: Victims) {
        let nodes = self.nodes_of(&self.spend_on(victims));
        nodes.iter().for_each(|node| node.drive.borrow().spoil_some_sectors());
        self.cluster.sleep(self.rng.millis(500.0, 15_000.0)).await;
        nodes.iter().for_each(|node| node.drive.borrow().mend_sectors());
        self.note_degraded();
    }

    pub(super) async fn lose_eagerly(&self, victims: Victims) {
        let victims = self.spend_on(victims);
        victims.iter().for_each(|machine| self.cluster.destroy(machine));
        self.declare_lost_unasked(&victims).await;
        self.replenish();
    }

    pub(super) async fn lose_and_rejoin(&self, victims: Victims) {
        let victims = self.spend_on(victims);
        victims.iter().for_each(|machine| self.cluster.cut_power(machine));
        self.declare_lost_unasked(&victims).await;
        for machine in &victims {
            let blank = DiskImage::default();
            machine.nodes.iter().for_each(|node| node.drive.borrow_mut().restore(&blank));
            self.cluster.restore_power(machine);
        }
        self.note_degraded();
    }

    async fn declare_lost_unasked(&self, victims: &Victims) {
        victims.iter().for_each(|machine| machine.is_given_up.set(true));
        let declarations = victims.iter().map(async |machine| {
            for _ in 0..self.rng.within(1..=3) {
                self.cluster.sleep(self.rng.millis(1.0, 1000.0)).await;
                let (rpc, file) = (self.operator.database.rpc(), self.cluster.file());
                let result = untested::declare_lost(rpc, &file, machine.name.clone()).await;
                tracing::info!(?machine, ?result, "declared lost early");
            }
        });
        let bystanders = self.bystanders();
        futures::join!(self.cut_power(&bystanders), join_all(declarations));
        self.fault_duration().await;
    }
}

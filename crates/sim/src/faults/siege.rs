//! A fault that does not go away. A cluster that claims to survive two failures must work around
//! it, and must then settle, and not go from one recovery to the next.

use std::time::Duration;

use ledgerline_runtime::probe;

use super::Storm;
use crate::world::{DiskTrouble, Link};

const LONG_WHILE: Duration = Duration::from_secs(20);
const HUNG: DiskTrouble = DiskTrouble::Slow(Duration::from_secs(3600));

#[derive(Clone, Copy, Debug)]
enum Siege {
    PowerCut,
    Pause,
    Isolation,
    BrokenLink,
    Disks(DiskTrouble),
}

impl Storm {
    /// Keeps up a fault for as long as `ordeal` takes.
    pub async fn besiege<T>(&self, ordeal: impl Future<Output = T>) -> T {
        let (cluster, dice) = (&self.cluster, &self.dice);
        let victims = self.within_two_failures(self.choose_victims(None));
        let trouble = dice.pick(&[HUNG, DiskTrouble::Full(0), DiskTrouble::Failing(1.0)]);
        let sieges = [Siege::PowerCut, Siege::Pause, Siege::Isolation, Siege::BrokenLink];
        let siege = dice.pick(&[dice.pick(&sieges), dice.pick(&sieges), Siege::Disks(trouble)]);
        let processes: Vec<_> = victims.iter().flat_map(|machine| machine.processes()).collect();
        let nodes = || victims.iter().flat_map(|machine| &machine.nodes);
        let links = match siege {
            Siege::Isolation => victims.iter().flat_map(|m| self.links_around(&[m.id])).collect(),
            Siege::BrokenLink => {
                let other =
                    dice.pick(&[victims[victims.len() - 1].id, dice.pick(&cluster.machines()).id]);
                let link = Link { from: victims[0].id, to: other };
                dice.sample(link.both_ways(), dice.within(1..=2))
            }
            _ => Vec::new(),
        };
        tracing::info!(?siege, ?victims, ?links, "SIEGE");
        match siege {
            Siege::PowerCut => victims.iter().for_each(|machine| cluster.cut_power(machine)),
            Siege::Pause => processes.iter().for_each(|process| process.pause()),
            Siege::Isolation | Siege::BrokenLink => cluster.network.cut(&links),
            Siege::Disks(trouble) => {
                nodes().for_each(|n| n.drive.borrow().set_trouble(Some(trouble)))
            }
        }
        // Some defences start only after a long while.
        cluster.sleep(dice.pick_weighted(&[(Duration::ZERO, 9), (LONG_WHILE, 1)])).await;
        let outcome = ordeal.await;
        probe("faults: a siege ended");
        tracing::info!("SIEGE over");
        match siege {
            Siege::PowerCut => victims.iter().for_each(|machine| cluster.restore_power(machine)),
            Siege::Pause => processes.iter().for_each(|process| process.resume()),
            Siege::Isolation | Siege::BrokenLink => cluster.network.mend(&links),
            Siege::Disks(_) => nodes().for_each(|node| {
                node.drive.borrow().set_trouble(None);
                if trouble == HUNG {
                    cluster.take_down(node);
                    cluster.bring_up(node);
                }
            }),
        }
        outcome
    }
}

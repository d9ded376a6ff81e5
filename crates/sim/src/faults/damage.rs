//! Faults that lose data, taken to the edge of P1 and no further: at most two machines are damaged
//! at a time. A machine counts as damaged until the status says that the cluster is whole, so a
//! status that boasts is found out. Corruption that nobody has noticed yet counts too.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use futures::future::join_all;
use ledgerline_engine::Fault;
use ledgerline_protocol::{Address, BatchNumber, limits::COPIES, status::Status};
use ledgerline_runtime::{probe, race};

use super::{FaultInjector, aim::Victims};
use crate::{
    cluster::{Machine, Node},
    operator::STATUS_LAG,
    world::DiskImage,
};

const IMAGES_KEPT: usize = 3;

#[derive(Default)]
pub(super) struct Damage {
    machines: RefCell<Vec<Rc<Machine>>>,
    /// The last moment at which the cluster was known not to be whole.
    last_degraded: Cell<Duration>,
    images: RefCell<BTreeMap<Address, Vec<DiskImage>>>,
    /// From when the storm began.
    pub(super) first_images: RefCell<BTreeMap<Address, DiskImage>>,
    /// The nodes that run on a copy of another's folder.
    clones: RefCell<BTreeSet<Address>>,
}

/// As many of the victims as may join the `damaged`, or if none may, those that are damaged already.
fn within_budget(mut victims: Victims, damaged: &mut Victims) -> Victims {
    victims.retain(|victim| {
        let counted = damaged.iter().any(|machine| machine.id == victim.id);
        let room = damaged.len() < COPIES - 1;
        if room && !counted {
            damaged.push(victim.clone());
        }
        room || counted
    });
    if victims.is_empty() {
        victims.extend(damaged.iter().filter(|machine| !machine.is_destroyed()).cloned());
    }
    victims
}

impl FaultInjector {
    pub(super) fn spend_on(&self, victims: Victims) -> Victims {
        let mut damaged = self.damage.machines.borrow_mut();
        let victims =
            within_budget(self.sparing_a_third_coordinator(victims, &damaged), &mut damaged);
        self.note_degraded();
        tracing::info!(?victims, ?damaged, "damaging");
        victims
    }

    pub(super) fn note_degraded(&self) {
        self.damage.last_degraded.set(self.cluster.timeline().now());
    }

    /// Waits until machines may be damaged again, but not for ever.
    pub(super) async fn await_forgiveness(&self) {
        let forgiven = async {
            while !self.damage.machines.borrow().is_empty() {
                self.cluster.sleep(Duration::from_millis(100)).await;
            }
        };
        race(forgiven, self.cluster.sleep(Duration::from_secs(40))).await;
    }

    /// Leaves out a victim that would be the third coordinator to lose its disk. Four machines
    /// count as healed while a fifth, which is gone, is still a coordinator. But a cluster state
    /// may be on three disks alone, so no cluster can bear the loss of three.
    fn sparing_a_third_coordinator(&self, mut victims: Victims, damaged: &Victims) -> Victims {
        let Some(view) = self.operator.database.view().get() else { return victims };
        let members = &view.cluster_state.coordinators.members;
        let votes = |machine: &Machine| members.iter().any(|it| it.machine == machine.name);
        let destroyed = self.cluster.destroyed_machines();
        let mut lost: BTreeSet<_> =
            destroyed.iter().chain(damaged).filter(|m| votes(m)).map(|m| m.name.clone()).collect();
        victims.retain(|victim| {
            if votes(victim) && lost.len() < COPIES - 1 {
                lost.insert(victim.name.clone());
            }
            !votes(victim) || lost.contains(&victim.name)
        });
        victims
    }

    /// For a cluster whose status says that it is whole, which cannot know of a corrupt store that
    /// nobody has read. A flipped bit elsewhere is no excuse.
    pub(super) fn within_two_failures(&self, victims: Victims) -> Victims {
        let mut corrupt = self.cluster.machines();
        corrupt
            .retain(|machine| machine.nodes.iter().any(|n| n.drive.borrow().has_corrupt_store()));
        within_budget(victims, &mut corrupt)
    }

    pub(super) fn has_bad_disk(&self, node: &Node) -> bool {
        node.drive.borrow().is_corrupt() || self.damage.clones.borrow().contains(&node.address)
    }

    pub(super) async fn forgive_healed_damage(&self) {
        let Damage { machines, last_degraded, .. } = &self.damage;
        let mut whole_from = None;
        loop {
            let asked = self.cluster.timeline().now();
            self.operator.look_again().await;
            let unsound = |node: &Rc<Node>| node.process().is_none() || self.has_bad_disk(node);
            let mut machines = machines.borrow_mut();
            let mut nodes = machines.iter().filter(|m| !m.is_destroyed()).flat_map(|m| &m.nodes);
            let survivable =
                self.operator.with_status(|it| it.failures_survivable_without_snapshots as usize);
            let is_believed = self.cluster.scenario.fault_mix.is_wide
                && survivable == Some(COPIES - 1)
                && !nodes.clone().any(|node| self.has_bad_disk(node));
            if !is_believed && (nodes.any(unsound) || self.operator.complaint().is_some()) {
                last_degraded.set(self.cluster.timeline().now());
            }
            if asked <= last_degraded.get() + STATUS_LAG {
                whole_from = None;
            } else if !machines.is_empty() && self.needs_no_older_logs(&mut whole_from) {
                probe("faults: the cluster healed, and may be damaged again");
                tracing::info!(?machines, "healed");
                machines.clear();
            }
        }
    }

    /// With fewer than five machines, `failures_survivable` is below two even at its best, and so
    /// cannot tell that some batches are short of copies in the logs. Then we wait until storage has
    /// made durable every batch up to `whole_from`, which is set on the first call.
    fn needs_no_older_logs(&self, whole_from: &mut Option<BatchNumber>) -> bool {
        let look = |status: &Status| {
            let newest = status.nodes.iter().map(|node| node.report.watermark.number).max();
            let needed = *whole_from.get_or_insert(newest.unwrap_or_default());
            status.failures_survivable_without_snapshots as usize == COPIES - 1
                || status.distribution.as_ref().is_some_and(|shards| shards.durable >= needed)
        };
        self.operator.with_status(look) == Some(true)
    }

    pub(super) async fn take_disk_images(&self) {
        let fault_mix = &self.cluster.scenario.fault_mix;
        // After a swap, a first image would come back as a clone of the other node.
        if fault_mix.has(super::Fault::AncientDisk) && !fault_mix.has(super::Fault::Swap) {
            let image = |node: &Rc<Node>| (node.address.clone(), node.drive.borrow().image());
            self.damage.first_images.replace(self.cluster.nodes().iter().map(image).collect());
        }
        while fault_mix.has(super::Fault::OldDisk) {
            self.cluster.sleep(self.rng.millis(100.0, 4000.0)).await;
            self.cluster.nodes().iter().for_each(|node| self.take_image(node));
        }
        std::future::pending().await
    }

    fn take_image(&self, node: &Node) {
        if self.damage.clones.borrow().contains(&node.address) {
            return;
        }
        let mut images = self.damage.images.borrow_mut();
        let images = images.entry(node.address.clone()).or_default();
        if images.len() == IMAGES_KEPT {
            images.remove(self.rng.below(IMAGES_KEPT));
        }
        images.push(node.drive.borrow().image());
    }

    pub(super) async fn bring_back_old_disks(&self, victims: Victims) {
        // A disk that is only a moment old is the hardest to tell from a sound one.
        let recent = self.rng.chance(0.5);
        if recent {
            victims.iter().flat_map(|m| &m.nodes).for_each(|node| self.take_image(node));
            self.cluster.sleep(self.rng.millis(1.0, 500.0)).await;
        }
        let restore = |node: &Node| {
            let images = self.damage.images.borrow();
            let images = images.get(&node.address).map_or(&[][..], Vec::as_slice);
            let image = if recent { images.last() } else { self.rng.pick_any(images) };
            node.drive.borrow_mut().restore(image.unwrap_or(&DiskImage::default()));
        };
        self.tamper(victims, restore).await;
    }

    pub(super) async fn wipe_disks(&self, victims: Victims) {
        self.tamper(victims, |node| node.drive.borrow_mut().restore(&DiskImage::default())).await;
    }

    pub(super) async fn corrupt_disks(&self, victims: Victims) {
        let corrupt = |node: &Node| {
            let drive = node.drive.borrow();
            let range = self.rng.pick(&["ledger/".."ledger0", "model/key/03".."model/key/06"]);
            // A node that has yet to join has no store, and the model would make one up.
            let has_joined = !drive.file_names("founding-").is_empty() || drive.has_lost_label();
            match self.rng.below(5) {
                0 | 1 if !has_joined => {}
                0 => drive.corrupt_engine(Fault::CorruptMetadata),
                1 => {
                    drive.corrupt_engine(Fault::CorruptRange(range.start.into()..range.end.into()))
                }
                _ => drive.flip_bit(),
            }
        };
        if self.rng.chance(0.6) {
            self.tamper(victims, corrupt).await;
        } else {
            self.nodes_of(&self.spend_on(victims)).iter().for_each(|node| corrupt(node));
        }
    }

    /// Changes the victims' disks while they are down, at times along with everybody else.
    pub(super) async fn tamper(&self, victims: Victims, change: impl Fn(&Node)) {
        let victims = self.spend_on(victims);
        let bystanders = self.bystanders();
        let tamperings = self.nodes_of(&victims).into_iter().map(async |node| {
            self.cluster.take_down(&node);
            change(&node);
            self.fault_duration().await;
            self.cluster.bring_up(&node);
        });
        futures::join!(self.cut_power(&bystanders), join_all(tamperings));
    }

    /// The machines that lose power in the same instant as others lose data.
    pub(super) fn bystanders(&self) -> Victims {
        let count = self.rng.pick_weighted(&[(0, 3), (2, 1), (usize::MAX, 2)]);
        self.rng.sample(self.cluster.machines(), count)
    }

    pub(super) async fn destroy(&self, victims: Victims) {
        self.spend_on(victims).iter().for_each(|machine| self.cluster.destroy(machine));
        self.cut_power(&self.bystanders()).await;
        self.fault_duration().await;
        self.replenish();
    }

    /// Two nodes come back at each other's addresses, as they may where addresses are handed out.
    pub(super) async fn swap_disks(&self) {
        let machines = self.spend_on(self.rng.sample(self.cluster.machines(), 2));
        let nodes = self.rng.sample(machines.iter().flat_map(|m| m.nodes.clone()), 2);
        let [one, other] = &nodes[..] else { return };
        if one.class != other.class || nodes.iter().any(|node| self.has_bad_disk(node)) {
            return;
        }
        nodes.iter().for_each(|node| self.cluster.take_down(node));
        let images = [other, one].map(|node| node.drive.borrow().image());
        for (node, image) in nodes.iter().zip(&images) {
            node.drive.borrow_mut().restore(image);
        }
        // A disk's past goes with it. Left behind, it would come back as a clone of the other node.
        self.damage.images.replace_with(|images| {
            let pasts = [other, one].map(|node| images.remove(&node.address).unwrap_or_default());
            images.extend(nodes.iter().map(|node| node.address.clone()).zip(pasts));
            std::mem::take(images)
        });
        self.fault_duration().await;
        nodes.iter().for_each(|node| self.cluster.bring_up(node));
    }

    /// A node runs on a copy of another's folder, and so under its id, until somebody empties it.
    pub(super) async fn clone_disk(&self, victims: Victims) {
        let Some(twin) = self.nodes_of(&self.spend_on(victims)).pop() else { return };
        let mut others = self.cluster.nodes();
        others.retain(|node| node.address != twin.address && !self.has_bad_disk(node));
        let Some(image) = self.rng.pick_any(&others).map(|node| node.drive.borrow().image()) else {
            return;
        };
        if !self.damage.clones.borrow_mut().insert(twin.address.clone()) {
            return;
        }
        let restart_on = |image: &DiskImage| {
            self.cluster.take_down(&twin);
            twin.drive.borrow_mut().restore(image);
            self.cluster.bring_up(&twin);
        };
        probe("faults: two nodes have one id");
        restart_on(&image);
        self.cluster.sleep(self.rng.millis(500.0, 15_000.0)).await;
        restart_on(&DiskImage::default());
        self.damage.clones.borrow_mut().remove(&twin.address);
        self.note_degraded();
    }

    /// A machine dies for good, but its disks go on in a new one, under other addresses.
    pub(super) async fn move_disks(&self, victims: Victims) {
        let Some(donor) = self.spend_on(victims).pop() else { return };
        if donor.nodes.iter().any(|node| self.has_bad_disk(node)) {
            return;
        }
        self.cluster.destroy(&donor);
        self.fault_duration().await;
        let classes: Vec<_> = donor.nodes.iter().map(|node| node.class).collect();
        for (old, new) in donor.nodes.iter().zip(&self.cluster.add_machine(&classes).nodes) {
            self.cluster.take_down(new);
            new.drive.borrow_mut().restore(&old.drive.borrow().image());
            self.cluster.bring_up(new);
        }
    }
}

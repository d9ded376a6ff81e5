//! Copies of disks, and disks that move.

use std::rc::Rc;

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    world::DiskImage,
};

pub fn images(cluster: &Cluster) -> Vec<DiskImage> {
    cluster.nodes().iter().map(|node| node.drive.borrow().image()).collect()
}

/// Puts the disk of a machine without power into a new one, which it leaves without power.
pub fn move_disk(cluster: &Rc<Cluster>, old: &Machine) -> Rc<Machine> {
    let new = cluster.add_machine(&[old.nodes[0].class]);
    cluster.cut_power(&new);
    new.nodes[0].drive.borrow_mut().restore(&old.nodes[0].drive.borrow().image());
    new
}

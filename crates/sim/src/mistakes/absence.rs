//! The ways in which a machine can seem lost, and come back with all that it had.

use std::{collections::BTreeMap, rc::Rc};

use ledgerline_client::admin::Liveness;
use ledgerline_protocol as protocol;

use crate::{
    cluster::{Cluster, Machine},
    world::{Link, MachineId, Process},
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    Off,
    /// Its nodes have been stopped, and its ports refuse connections.
    Stopped,
    Frozen,
    CutOff,
}

impl Way {
    pub const ALL: [Self; 4] = [Self::Off, Self::Stopped, Self::Frozen, Self::CutOff];
}

pub struct Absence {
    cluster: Rc<Cluster>,
    machines: Vec<Rc<Machine>>,
    way: Way,
    frozen: Vec<Process>,
    cut: Vec<Link>,
}

impl Absence {
    /// Machines that are cut off stay in touch with each other, with `companions`, and with any machine
    /// that is added later.
    pub fn begin(
        cluster: &Rc<Cluster>,
        machines: &[Rc<Machine>],
        way: Way,
        companions: &[MachineId],
    ) -> Self {
        tracing::info!(?machines, ?way, "going away");
        let (mut frozen, mut cut) = (Vec::new(), Vec::new());
        match way {
            Way::Off => machines.iter().for_each(|machine| cluster.cut_power(machine)),
            Way::Stopped => {
                machines.iter().flat_map(|it| &it.nodes).for_each(|node| cluster.take_down(node));
            }
            Way::Frozen => frozen.extend(machines.iter().flat_map(|machine| machine.processes())),
            Way::CutOff => {
                let side = Vec::from_iter(machines.iter().map(|it| it.id));
                cut = links_out_of(cluster, &[&side, companions].concat());
            }
        }
        frozen.iter().for_each(Process::pause);
        cluster.network.cut(&cut);
        Self { cluster: cluster.clone(), machines: machines.to_vec(), way, frozen, cut }
    }

    pub fn machines(&self) -> &[Rc<Machine>] {
        &self.machines
    }

    pub fn end(self) {
        let Self { cluster, machines, way, frozen, cut } = self;
        tracing::info!(?machines, ?way, "coming back");
        match way {
            Way::Off => machines.iter().for_each(|machine| cluster.restore_power(machine)),
            Way::Stopped => {
                machines.iter().flat_map(|it| &it.nodes).for_each(|node| cluster.bring_up(node));
            }
            Way::Frozen => frozen.iter().for_each(Process::resume),
            Way::CutOff => cluster.network.heal(&cut),
        }
    }

    /// Fails if a command would do without one of these machines unasked, although nothing shows that
    /// it has stopped. The `verdicts` are those on all machines that the command does without.
    pub fn check(&self, verdicts: &BTreeMap<protocol::Machine, Liveness>) -> Result<(), String> {
        let is_called_stopped =
            |machine: &&Rc<Machine>| verdicts.get(&machine.name) == Some(&Liveness::Stopped);
        match self.machines.iter().find(is_called_stopped).filter(|_| self.way != Way::Stopped) {
            Some(machine) => Err(format!("{machine:?} passed for gone, but is {:?}", self.way)),
            None => Ok(()),
        }
    }
}

/// Between `side` and all other machines, both ways.
pub fn links_out_of(cluster: &Cluster, side: &[MachineId]) -> Vec<Link> {
    let others = cluster.network.machines().into_iter().filter(|it| !side.contains(it));
    others.flat_map(|to| side.iter().flat_map(move |&from| Link { from, to }.both_ways())).collect()
}

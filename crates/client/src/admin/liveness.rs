//! The one test of whether a machine is gone, for every command that can lose data.
//!
//! The operator's process dials each node in question, and has every other node dial it too, since a
//! machine that is cut off from some may be in touch with others. One sign of life outweighs all else.
//!
//! Only its own machine's kernel can show that nothing listens on a node's port. Silence shows nothing: a machine
//! that is off, one behind a firewall, and a frozen process whose backlog is full all drop every packet.
//! Nor does any refusal, since a firewall can forge even a reset, or an answer from a node that has another address.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use ledgerline_protocol::{
    Address, ClusterFile, FoundingId, Machine, Process,
    messages::control::{Contact, Identify, Seek},
};
use ledgerline_rpc::{Rpc, RpcError};

use super::requests::{AdminError, Directory, call, directory};

/// Long enough for a lost packet to be sent again, and short of the time limit of a [`Seek`].
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

pub type Verdicts = BTreeMap<Machine, Liveness>;

/// What an operator means to do. It changes nothing until it is [`Cleared`](super::Cleared).
pub trait Plan {
    /// Tests each machine that the plan does without.
    fn test_absent(&self, rpc: &Rpc, cluster: &ClusterFile) -> impl Future<Output = Verdicts>;

    /// Fails if the nodes that have answered are not enough for the plan. This comes after the test of
    /// life, whose refusal names the absent node that may have what they lack.
    fn check_viable(&self) -> Result<(), AdminError> {
        Ok(())
    }
}

/// What is known of a machine, with the evidence in words. The livelier compares greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Liveness {
    /// Its ports reset connections, or other machines have taken its addresses.
    Stopped,
    Silent(String),
    /// Something takes connections for it: a node that is frozen or refuses us, or only a forwarder.
    /// A node of another founding may have the newest commits, or be the original of this clone.
    Listening(String),
    /// It answers under its own name, in this founding.
    Running(String),
}

impl Liveness {
    /// Tests all the nodes of `machine`.
    pub async fn of_machine(rpc: &Rpc, cluster: &ClusterFile, machine: &Machine) -> Self {
        let known = directory(rpc, cluster).await;
        // A seed may be a node that has moved.
        let unnamed = known.iter().filter(|(_, machines)| machines.is_empty());
        let unnamed =
            Directory::from_iter(unnamed.map(|(at, _)| (at.clone(), [machine.clone()].into())));
        let mut own = known.clone();
        own.values_mut().for_each(|machines| machines.retain(|it| it == machine));
        own.retain(|_, machines| !machines.is_empty());
        let (mut verdicts, at_seeds) =
            futures::join!(examine(rpc, &known, &own), dial_all(rpc, &unnamed));
        let is_it = |(_, contact): &(_, Contact)| *contact == Contact::Answers(machine.clone());
        match at_seeds.into_iter().find(is_it) {
            Some((address, _)) => Self::Running(format!("it answers at {address}")),
            None => verdicts
                .remove(machine)
                .unwrap_or_else(|| Self::Silent("none of its addresses is known".into())),
        }
    }

    /// Tests every known node that is not among the `present`, and gives a verdict on each one's
    /// machine. A seed whose machine nobody knows goes by its address.
    pub(super) async fn of_absent(
        rpc: &Rpc,
        cluster: &ClusterFile,
        present: &[Address],
    ) -> Verdicts {
        let known = directory(rpc, cluster).await;
        let mut absent = known.clone();
        present.iter().for_each(|address| _ = absent.remove(address));
        examine(rpc, &known, &absent).await
    }

    /// Tests the `absent` nodes of a founding that is stopped, with its other nodes as `witnesses`.
    pub(super) async fn of_stopped(
        rpc: &Rpc,
        witnesses: &[Address],
        absent: &Directory,
    ) -> Verdicts {
        let known = Directory::from_iter(witnesses.iter().map(|it| (it.clone(), [].into())));
        examine(&rpc.unaffiliated(), &known, absent).await
    }
}

async fn examine(rpc: &Rpc, known: &Directory, nodes: &Directory) -> Verdicts {
    let seek = &Seek(nodes.keys().cloned().collect());
    let witnesses = known.keys().filter(|it| !nodes.is_empty() && !nodes.contains_key(it));
    let ask = async |witness| (Some(witness), call(rpc, witness, seek).await.unwrap_or_default());
    let (own, mut reports) = futures::join!(dial_all(rpc, nodes), join_all(witnesses.map(ask)));
    reports.insert(0, (None, own));

    let mut verdicts = BTreeMap::new();
    for (address, machines) in nodes {
        let contacts = reports.iter().filter_map(|(by, found)| Some((*by, found.get(address)?)));
        let machines = machines.iter().map(Some).chain(machines.is_empty().then_some(None));
        for machine in machines {
            let name = machine.cloned().unwrap_or_else(|| Machine::new(address.as_str()));
            let worst = verdicts.entry(name).or_insert(Liveness::Stopped);
            *worst = judge(address, machine, contacts.clone()).max(worst.clone());
        }
    }
    verdicts
}

/// Weighs what each witness found at `address`. The witness `None` is this process.
fn judge<'a>(
    address: &Address,
    machine: Option<&Machine>,
    contacts: impl Iterator<Item = (Option<&'a Address>, &'a Contact)>,
) -> Liveness {
    let (mut closed, mut silent, mut listening) = (0, 0, None);
    let mut is_hearsay = true;
    for (witness, contact) in contacts {
        let by = witness.map_or(String::new(), |witness| format!("{witness} can reach it, and "));
        let sign = match contact {
            Contact::Answers(name) if machine.is_none_or(|machine| machine == name) => {
                return Liveness::Running(format!("{by}it answers at {address}"));
            }
            Contact::Refuses(reason) => format!("{by}it refuses requests at {address} ({reason})"),
            Contact::Open => format!("{by}it takes connections at {address}, but says nothing"),
            Contact::Answers(_) | Contact::Closed => {
                closed += 1;
                is_hearsay &= witness.is_some() && *contact == Contact::Closed;
                continue;
            }
            Contact::Silent => {
                silent += 1;
                continue;
            }
        };
        listening.get_or_insert(sign);
    }
    match listening {
        Some(sign) => Liveness::Listening(sign),
        // This verdict lets a command drop data, so a closed port counts only if this process has found one too.
        None if closed > silent && !is_hearsay => Liveness::Stopped,
        None => Liveness::Silent(format!(
            "{address} is silent, refuses connections as a firewall can too, or leads to another node"
        )),
    }
}

/// What this process finds at each address, where it looks for those machines, whatever founding the node
/// there belongs to.
pub async fn dial_all(rpc: &Rpc, nodes: &Directory) -> BTreeMap<Address, Contact> {
    let (founding, rpc) = (rpc.founding(), &rpc.unaffiliated());
    let contacts = nodes
        .iter()
        .map(async |(at, machines)| (at.clone(), dial(rpc, founding, at, machines).await));
    join_all(contacts).await.into_iter().collect()
}

async fn dial(
    rpc: &Rpc,
    founding: Option<FoundingId>,
    address: &Address,
    sought: &BTreeSet<Machine>,
) -> Contact {
    let runtime = rpc.runtime();
    runtime.look_up(address).await;
    let (identity, is_listening, is_closed) = futures::join!(
        runtime.timeout(DIAL_TIMEOUT, rpc.seed(address).call(&Identify)),
        runtime.timeout(DIAL_TIMEOUT, runtime.is_listening(address)),
        runtime.timeout(DIAL_TIMEOUT, runtime.is_closed(address)),
    );
    // A stale name leads to some other node, which knows nothing of this one.
    let is_bystander = |it: &Process| it.address != *address && !sought.contains(&it.machine);
    match identity {
        Ok(Ok(identity)) => match identity.founding.filter(|it| Some(*it) != founding) {
            None if is_bystander(&identity.info.process) => Contact::Silent,
            None => Contact::Answers(identity.info.process.machine),
            Some(other) => Contact::Refuses(format!("it is of another founding, {other}")),
        },
        Ok(Err(RpcError::Refused(reason))) => Contact::Refuses(reason),
        _ if is_listening == Ok(true) => Contact::Open,
        _ if is_closed == Ok(true) => Contact::Closed,
        _ => Contact::Silent,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_sign_of_life_outweighs_all_else_and_only_most_witnesses_prove_a_stop() {
        use Contact::{Answers, Closed, Open, Refuses, Silent};
        let [own, other] = ["db1", "db2"].map(Machine::new);
        let cases = [
            (vec![Closed, Open, Answers(own.clone())], "Running"),
            (vec![Closed, Closed, Refuses("another cluster".into())], "Listening"),
            (vec![Closed, Closed, Open], "Listening"),
            (vec![Silent, Silent], "Silent"),
            (vec![Closed, Silent], "Silent"),
            (vec![Silent, Closed, Closed], "Stopped"),
            (vec![Answers(other)], "Stopped"),
        ];
        for (contacts, expected) in cases {
            let found = contacts.iter().map(|contact| (None, contact));
            let verdict = format!("{:?}", judge(&Address::new("db1:4500"), Some(&own), found));
            assert!(verdict.starts_with(expected), "{contacts:?}: {verdict}");
        }
    }
}

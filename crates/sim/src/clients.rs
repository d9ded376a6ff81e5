//! The application's processes, each on a machine of its own.

use std::{cell::RefCell, rc::Rc};

use ledgerline_client::Database;
use ledgerline_protocol::{ClusterFile, Trust};
use ledgerline_runtime::Signal;

use crate::{
    cluster::Cluster,
    model::History,
    workloads::{Worker, Workload},
    world::{MachineId, Process},
};

pub struct Client {
    pub machine: MachineId,
    name: String,
    workloads: Vec<Workload>,
    cluster: Rc<Cluster>,
    history: History,
    closing: Signal<bool>,
    bursts: Signal<u64>,
    running: RefCell<Option<Running>>,
}

struct Running {
    process: Process,
    database: Database,
    file: ClusterFile,
    /// Which of the client's workers are still at work.
    working: Signal<Vec<bool>>,
}

impl Client {
    pub fn start_all(cluster: &Rc<Cluster>, history: &History) -> Vec<Rc<Self>> {
        let start = |(index, workloads): (usize, &Vec<Workload>)| {
            let client = Self {
                machine: cluster.network.add_machine(),
                name: format!("client{index}"),
                workloads: workloads.clone(),
                cluster: cluster.clone(),
                history: history.clone(),
                closing: Signal::new(false),
                bursts: Signal::new(0),
                running: RefCell::new(None),
            };
            client.restart();
            Rc::new(client)
        };
        cluster.scenario.clients.iter().enumerate().map(start).collect()
    }

    pub fn process(&self) -> Option<Process> {
        self.running.borrow().as_ref().map(|running| running.process.clone())
    }

    /// Kills the process, whatever it is in the middle of, and starts another.
    pub fn restart(&self) {
        let Cluster { executor, scenario, rng, .. } = &*self.cluster;
        self.process().inspect(|process| executor.kill(process));
        let process = executor.start_process(&self.name, scenario.hardware.scheduling);
        let database = self.cluster.connect(&process, self.machine, Trust::Client);
        let working = Signal::new(vec![true; self.workloads.len()]);
        for (index, workload) in self.workloads.iter().cloned().enumerate() {
            let worker = Worker {
                database: database.clone(),
                history: self.history.clone(),
                cluster: self.cluster.clone(),
                rng: rng.fork(),
                closing: self.closing.clone(),
                bursts: self.bursts.clone(),
            };
            let working = working.clone();
            executor.spawn(&process, async move {
                workload.run(worker).await;
                working.update(|working| working[index] = false);
            });
        }
        self.running.replace(Some(Running {
            process,
            database,
            file: self.cluster.file(),
            working,
        }));
    }

    /// Whether every node that its cluster file or its view names is gone for good. Then nothing
    /// but a newer cluster file can help it.
    pub fn is_stranded(&self) -> bool {
        self.running.borrow().as_ref().is_some_and(|Running { database, file, .. }| {
            let view = database.view().get();
            let coordinators =
                view.iter().flat_map(|view| view.cluster_state.coordinators.addresses());
            let generation = view.iter().flat_map(|view| &view.cluster_state.generation);
            let pipeline = generation.flat_map(|it| it.processes()).map(|it| &it.address);
            let map_holders = view.iter().flat_map(|view| &view.map_holders);
            let mut known = coordinators.chain(pipeline).chain(map_holders).chain(&file.seeds);
            known.all(|node| self.cluster.machine_at(node).is_none())
        })
    }

    /// Has the workers start a few transactions now.
    pub fn burst(&self) {
        self.bursts.update(|bursts| *bursts += 1);
    }

    /// Tells the workers to finish what they are doing.
    pub fn close(&self) {
        self.closing.set(true);
    }

    /// Names a worker that has not finished, if there is one.
    pub fn still_working(&self) -> Option<String> {
        let running = self.running.borrow();
        let index = running.as_ref()?.working.read(|working| working.iter().position(|&at| at))?;
        Some(format!("{} is stuck in {:?}", self.name, self.workloads[index]))
    }
}

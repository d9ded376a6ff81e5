//! The threads that generate load. Each has its own event loop, client and worker, and they
//! share only the workload's model.

use std::{sync::Arc, thread, time::Duration};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use ledgerline_layers::Store;
use ledgerline_runtime::{race, real};
use ledgerline_workloads::{Ending, Plan, Progress, Sample, Worker, Workload};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    runtime::{Builder, LocalOptions},
    sync::{mpsc, oneshot},
};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Order {
    Load,
    Drive(Plan),
    Audit,
    Erase,
}

type Reply = oneshot::Sender<ledgerline_workloads::Result<Ending>>;

#[derive(Default)]
pub struct Workers {
    pub progress: Vec<Arc<Progress>>,
    /// When each thread began its latest order, in Unix time.
    began: Vec<Arc<Mutex<Duration>>>,
    orders: Vec<mpsc::Sender<(Order, Reply)>>,
    threads: Vec<thread::JoinHandle<()>>,
}

impl Workers {
    /// `connect` is called on each thread, inside its event loop, with its number.
    pub async fn start<W: Workload + 'static, S: Store + 'static>(
        workload: &Arc<W>,
        threads: usize,
        connect: impl Fn(usize) -> Result<S> + Send + Sync + 'static,
    ) -> Result<Self> {
        let connect = Arc::new(connect);
        let mut workers = Self::default();
        for index in 0..threads {
            let (workload, connect) = (workload.clone(), connect.clone());
            let (orders, inbox) = mpsc::channel(1);
            let (ready, is_ready) = oneshot::channel();
            let began = Arc::<Mutex<_>>::default();
            workers.began.push(began.clone());
            let work = async move || match connect(index) {
                Err(error) => _ = ready.send(Err(error)),
                Ok(store) => {
                    let runtime = real::runtime(None);
                    let worker = Worker::new(workload, store, runtime, index, threads);
                    _ = ready.send(Ok(worker.progress().clone()));
                    obey(worker, inbox, &began).await;
                }
            };
            let main = move || run_on_new_event_loop(work());
            workers.orders.push(orders);
            workers
                .threads
                .push(thread::Builder::new().name(format!("bench-{index}")).spawn(main)?);
            workers.progress.push(is_ready.await.context("a thread failed to start")??);
        }
        Ok(workers)
    }

    /// Has every thread carry out `order`. If one fails, or this is dropped, the others give up.
    pub async fn order(&self, order: Order) -> Result<Ending> {
        let endings = try_join_all(self.orders.iter().map(async |orders| {
            let (reply, answer) = oneshot::channel();
            _ = orders.send((order, reply)).await;
            anyhow::Ok(answer.await.context("a thread has panicked")??)
        }));
        Ok(endings.await?.into_iter().sum())
    }

    /// The samples since the last call, with their times counted from the Unix epoch.
    pub fn take_samples(&self) -> Vec<Sample> {
        let of_thread = |(progress, began): (&Arc<Progress>, &Arc<Mutex<Duration>>)| {
            let (samples, began) = (progress.take_samples(), *began.lock());
            samples.into_iter().map(move |it| Sample { finished: began + it.finished, ..it })
        };
        self.progress.iter().zip(&self.began).flat_map(of_thread).collect()
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.orders.clear();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

/// Runs `main` as a task, since waking the future given to `block_on` costs a system call. It
/// holds thousands of transactions, so tokio's budget for one task does not suit it.
fn run_on_new_event_loop(main: impl Future<Output = ()> + 'static) {
    let tokio = Builder::new_current_thread().enable_all().build_local(LocalOptions::default());
    let tokio = tokio.expect("cannot start an event loop");
    _ = tokio.block_on(tokio.spawn_local(tokio::task::unconstrained(main)));
}

async fn obey<W: Workload, S: Store>(
    worker: Worker<W, S>,
    mut inbox: mpsc::Receiver<(Order, Reply)>,
    began: &Mutex<Duration>,
) {
    while let Some((order, mut reply)) = inbox.recv().await {
        *began.lock() = crate::unix_time();
        let given_up = async {
            reply.closed().await;
            Ok(Ending::default())
        };
        let outcome = race(carry_out(&worker, order), given_up).await;
        _ = reply.send(outcome);
    }
}

async fn carry_out<W: Workload, S: Store>(
    worker: &Worker<W, S>,
    order: Order,
) -> ledgerline_workloads::Result<Ending> {
    match order {
        Order::Drive(plan) => return worker.drive_exactly(plan).await,
        Order::Load => worker.load().await?,
        Order::Audit => worker.audit().await?,
        Order::Erase => worker.erase().await?,
    }
    Ok(Ending::default())
}

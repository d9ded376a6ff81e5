//! The inside of one client process.

use std::{cell::Cell, hint::black_box, num::NonZeroUsize, pin::pin, sync::Arc, time::Duration};

use anyhow::Result;
use ledgerline_client::Database;
use ledgerline_layers::Store;
use ledgerline_loadgen::{Library, Order, Workers};
use ledgerline_workloads::{
    Error, Workload,
    bulk::{self, Bulk},
    hot::Hot,
    quillbox::{Quillbox, Shape},
    stock::Stock,
};
use tokio::{
    io::{Stdin, stdin, stdout},
    sync::mpsc,
    time::timeout,
};

use super::{HOT_COUNTERS, Reply, Request, Setup, Work, receive, send};

const BULK_VALUE_BYTES: usize = 1000;
/// The heap begins this large, as that of a process that has run for a while. In a virtual machine,
/// the first touch of a huge page can stop a thread for milliseconds.
const WARM_CHUNKS: usize = 16;
const WARM_CHUNK_BYTES: usize = 30 << 20;
const SEND_EVERY: Duration = Duration::from_millis(20);

/// Carries out the requests on standard input, until that ends.
pub async fn serve() -> Result<()> {
    // The load generator's own stalls would count against the store.
    ledgerline_cli::heap::keep_freed_memory();
    drop(black_box(vec![vec![1u8; WARM_CHUNK_BYTES]; WARM_CHUNKS]));
    let mut requests = stdin();
    let setup: Setup = receive(&mut requests).await?;
    match setup.work {
        Work::Quillbox { bytes } => {
            obey(quillbox(bytes / setup.layout.processes as u64), setup, requests).await
        }
        Work::KeptQuillbox { bytes, seed, is_loaded } => {
            let shape = Shape::with_bytes(bytes / setup.layout.processes as u64);
            let open = if is_loaded { Quillbox::resume } else { Quillbox::new };
            obey(open(seed ^ setup.index as u64, shape), setup, requests).await
        }
        Work::Bulk { bytes, ascending } => {
            obey(bulk(bytes / setup.layout.processes as u64, ascending), setup, requests).await
        }
        Work::Hot { style, share } => {
            obey(Hot::new(rand::random(), style, share, HOT_COUNTERS), setup, requests).await
        }
        Work::Stock { stock, give_share, is_native } => {
            let workload = Stock::new(rand::random(), stock, give_share);
            if !is_native {
                return obey(workload, setup, requests).await;
            }
            let connect = move |_| Ok(Database::open(&setup.cluster_file)?);
            let workers =
                Workers::start(&Arc::new(workload), setup.layout.threads, connect).await?;
            pass_on(requests, workers).await
        }
    }
}

pub fn quillbox(bytes: u64) -> Quillbox {
    Quillbox::new(rand::random(), Shape::with_bytes(bytes))
}

pub fn bulk(bytes: u64, ascending: Option<NonZeroUsize>) -> Bulk {
    let order = ascending.map_or(bulk::Order::Random, |runs| bulk::Order::Ascending { runs });
    Bulk::new(rand::random(), bytes, BULK_VALUE_BYTES, order)
}

async fn obey(workload: impl Workload + 'static, setup: Setup, requests: Stdin) -> Result<()> {
    let Setup { layout, cluster_file, .. } = setup;
    let libraries = Library::load_copies(&layout.library, layout.threads)?;
    let each = layout.connections.div_ceil(layout.processes * layout.threads);
    let connect = move |thread: usize| {
        let stores = (0..each).map(|_| libraries[thread].open(&cluster_file));
        Ok(InTurn { stores: stores.collect::<Result<_>>()?, begun: Cell::new(0) })
    };
    let workers = Workers::start(&Arc::new(workload), layout.threads, connect).await?;
    pass_on(requests, workers).await
}

async fn pass_on(requests: Stdin, workers: Workers) -> Result<()> {
    let (mut orders, mut replies) = (listen(requests, &workers), stdout());
    while let Some(order) = orders.recv().await {
        let mut work = pin!(workers.order(order));
        let outcome = loop {
            let outcome = timeout(SEND_EVERY, &mut work).await;
            send(&mut replies, &Reply::Samples(workers.take_samples())).await?;
            if let Ok(outcome) = outcome {
                break outcome;
            }
        };
        send(&mut replies, &Reply::Done(outcome.map_err(explain))).await?;
    }
    Ok(())
}

/// Passes orders on, and acts on the other requests at once.
fn listen(mut requests: Stdin, workers: &Workers) -> mpsc::Receiver<Order> {
    let (sender, orders) = mpsc::channel(1);
    let progress = workers.progress.clone();
    tokio::spawn(async move {
        while let Ok(request) = receive(&mut requests).await {
            match request {
                Request::Stop => progress.iter().for_each(|it| it.stop()),
                Request::Do(order) => {
                    progress.iter().for_each(|it| it.resume());
                    _ = sender.send(order).await;
                }
            }
        }
        std::process::exit(0);
    });
    orders
}

fn explain(error: anyhow::Error) -> String {
    match error.downcast_ref() {
        Some(Error::Inconsistent(_)) => format!("WRONG ANSWER: {error:#}"),
        _ => format!("{error:#}"),
    }
}

/// Many open databases, which take transactions in turn, as so many light clients would.
struct InTurn<S> {
    stores: Vec<S>,
    begun: Cell<usize>,
}

impl<S: Store> Store for InTurn<S> {
    type Transaction = S::Transaction;

    fn begin(&self) -> S::Transaction {
        self.stores[self.begun.replace(self.begun.get() + 1) % self.stores.len()].begin()
    }
}

//! Clients in processes of their own, which use the cluster through a build's C library.
//!
//! Each process is this program again (see `process`). It takes [`Request`]s on its standard input,
//! and sends back every sample, so that percentiles and gaps are those of all clients together.

mod process;

use std::{cell::RefCell, num::NonZeroUsize, path::PathBuf, process::Stdio, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use ledgerline_cli::local::pinned;
use ledgerline_loadgen::{Order, unix_time};
use ledgerline_workloads::{Ending, Kind, Pace, Plan, Sample, Workload, hot, stock::Stock};
pub use process::serve;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    process::{Child, ChildStdin, ChildStdout, Command},
    sync::Mutex,
    time::sleep,
};

use crate::{latencies::Latencies, rig::Rig};

/// How long a sample may take to reach us.
pub const SAMPLE_DELAY: Duration = Duration::from_millis(150);
/// How long transactions in flight get at the end of a drive.
const GRACE: Duration = Duration::from_secs(60);
const HOT_COUNTERS: usize = 100_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Layout {
    pub library: PathBuf,
    pub processes: usize,
    /// The threads in each process.
    pub threads: usize,
    /// The connections in all processes together.
    pub connections: usize,
    pub cores: Vec<usize>,
}

/// What each process runs, on keys of its own.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Work {
    /// With so much data in all processes together.
    Quillbox {
        bytes: u64,
    },
    /// The same, on keys that a later run can find again. If `is_loaded`, they are there already.
    KeptQuillbox {
        bytes: u64,
        seed: u64,
        is_loaded: bool,
    },
    Bulk {
        bytes: u64,
        /// Written in key order, at so many places at once. Otherwise at random.
        ascending: Option<NonZeroUsize>,
    },
    Hot {
        style: hot::Style,
        share: f64,
    },
    Stock {
        stock: u32,
        give_share: f64,
        /// Through this program's Rust client, in place of the library.
        is_native: bool,
    },
}

#[derive(Serialize, Deserialize)]
struct Setup {
    /// Of this process.
    index: usize,
    layout: Layout,
    work: Work,
    cluster_file: PathBuf,
}

#[derive(Serialize, Deserialize)]
enum Request {
    Do(Order),
    /// Ends the current drive.
    Stop,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    /// Their times count from the Unix epoch.
    Samples(Vec<Sample>),
    Done(Result<Ending, String>),
}

/// Dropping this kills them.
pub struct Clients {
    pub kinds: &'static [Kind],
    /// The kind that rates count.
    pub counted: Option<usize>,
    processes: Vec<Process>,
    samples: RefCell<Vec<Sample>>,
}

struct Process {
    child: Child,
    requests: Mutex<ChildStdin>,
    replies: Mutex<ChildStdout>,
}

impl Clients {
    /// Returns once they have loaded their data.
    pub async fn start(rig: &Rig, layout: Layout, work: Work) -> Result<Self> {
        let mut argv = pinned(&layout.cores);
        argv.extend([std::env::current_exe()?.to_string_lossy().into_owned(), "client".into()]);
        let mut setup = Setup { index: 0, layout, work, cluster_file: rig.cluster_file() };
        let mut processes = Vec::new();
        for index in 0..setup.layout.processes {
            setup.index = index;
            let mut command = Command::new(&argv[0]);
            command.args(&argv[1..]).stdin(Stdio::piped()).stdout(Stdio::piped());
            if rig.plan().tls {
                let certificate = rig.plan().certificate(ledgerline_protocol::Trust::Client);
                command.env(ledgerline_runtime::real::CERTIFICATE_VARIABLE, certificate);
            }
            let mut child = command.kill_on_drop(true).spawn()?;
            let (mut requests, replies) =
                child.stdin.take().zip(child.stdout.take()).expect("piped");
            send(&mut requests, &setup).await?;
            processes.push(Process { child, requests: requests.into(), replies: replies.into() });
        }
        let (kinds, counted) = match work {
            Work::Quillbox { .. } | Work::KeptQuillbox { .. } => describe(&process::quillbox(0)),
            Work::Bulk { .. } => describe(&process::bulk(0, None)),
            Work::Hot { style, share } => describe(&hot::Hot::new(0, style, share, 1)),
            Work::Stock { .. } => describe(&Stock::new(0, 0, 0.0)),
        };
        let clients = Self { kinds, counted, processes, samples: RefCell::default() };
        clients.order(Order::Load).await.context("while loading")?;
        Ok(clients)
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.processes.iter().filter_map(|process| process.child.id())
    }

    /// Keeps up `pace`, which is that of all together, for as long as `scenario` takes. That must
    /// keep taking the samples. Returns what was left undone too.
    pub async fn drive<T>(
        &self,
        pace: Pace,
        scenario: impl Future<Output = Result<T>>,
    ) -> Result<(Ending, T)> {
        let processes = self.processes.len();
        let pace = match pace {
            Pace::Closed { clients } => Pace::Closed { clients: clients.div_ceil(processes) },
            Pace::Open { rate, in_flight_max, burst } => {
                assert!(burst.is_none(), "bursts are not shared out");
                let (rate, in_flight_max) = (rate / processes as f64, in_flight_max / processes);
                Pace::Open { rate, in_flight_max, burst }
            }
        };
        self.samples.take();
        let plan = Plan { pace, length: Duration::from_secs(86_400), grace: GRACE };
        let scenario = async {
            let outcome = scenario.await?;
            self.tell_all(&Request::Stop).await.map(|()| outcome)
        };
        let (ending, outcome) = futures::try_join!(self.order(Order::Drive(plan)), scenario)?;
        ensure!(ending.abandoned == 0, "{} transactions never ended", ending.abandoned);
        Ok((ending, outcome))
    }

    pub async fn audit(&self) -> Result<()> {
        self.order(Order::Audit).await.map(drop).context("while auditing")
    }

    /// The samples that have arrived since the last call. Their times count from the Unix epoch.
    pub fn take_samples(&self) -> Vec<Sample> {
        self.samples.take()
    }

    /// What clients felt while `work` went on.
    pub async fn felt_during<T>(&self, work: impl Future<Output = T>) -> (Latencies, T) {
        self.samples.take();
        let began = unix_time();
        let outcome = work.await;
        let span = began..unix_time();
        sleep(SAMPLE_DELAY).await;
        (
            Latencies::new(self.kinds, self.counted, self.samples.take(), Duration::ZERO)
                .within(span),
            outcome,
        )
    }

    pub async fn felt_for(&self, length: Duration) -> Latencies {
        self.felt_during(sleep(length)).await.0
    }

    async fn tell_all(&self, request: &Request) -> Result<()> {
        for process in &self.processes {
            send(&mut *process.requests.lock().await, request).await?;
        }
        Ok(())
    }

    async fn order(&self, order: Order) -> Result<Ending> {
        self.tell_all(&Request::Do(order)).await?;
        let finish = async |process: &Process| loop {
            let reply = receive(&mut *process.replies.lock().await).await;
            match reply.context("a client process has ended")? {
                Reply::Samples(samples) => self.samples.borrow_mut().extend(samples),
                Reply::Done(outcome) => return outcome.map_err(|error| anyhow!(error)),
            }
        };
        Ok(try_join_all(self.processes.iter().map(finish)).await?.into_iter().sum())
    }
}

fn describe(workload: &impl Workload) -> (&'static [Kind], Option<usize>) {
    (workload.kinds(), workload.counted().map(|(kind, _)| kind))
}

async fn send(pipe: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> Result<()> {
    let body = postcard::to_stdvec(message)?;
    pipe.write_all(&[&(body.len() as u32).to_be_bytes(), &body[..]].concat()).await?;
    Ok(pipe.flush().await?)
}

async fn receive<T: DeserializeOwned>(pipe: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let mut body = vec![0; pipe.read_u32().await? as usize];
    pipe.read_exact(&mut body).await?;
    Ok(postcard::from_bytes(&body)?)
}

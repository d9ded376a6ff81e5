//! Everything that differs between production and the simulator: clock, randomness, network and
//! disk. All other code is handed these traits and touches nothing else, so the simulator runs
//! what we ship.
//!
//! Here too are the few tools that all async code shares, such as [`Signal`], [`Tasks`], [`race`]
//! and [`Pacer`].

mod disk;
mod io_buffer;
mod network;
mod object_store;
mod pacer;
mod prefetch;
mod probe;
#[cfg(feature = "real")]
pub mod real;
mod seldom;
mod signal;
mod sync;
mod tasks;
mod time;

use std::{sync::Arc, time::Duration};

pub use disk::{BLOCK_BYTES, Disk, File, FolderState};
use futures::future::BoxFuture;
pub use io_buffer::IoBuffer;
use ledgerline_protocol::{
    Address, ProtocolRange,
    status::{Cores, CpuQuota, Packets},
};
pub use network::{Accepted, ClientId, Handshake, Listener, Socket};
pub use object_store::{ObjectStore, ObjectStores};
pub use pacer::Pacer;
pub use prefetch::{CACHE_LINE_BYTES, prefetch_for_write};
pub use probe::{Hooks, probe, provoke, set_hooks};
pub use seldom::{Seldom, seldom};
pub use signal::Signal;
pub use sync::is_socket_thread;
pub use tasks::{Scope, Tasks};
pub use time::{Instant, Race, TimedOut, race, yield_now};

/// The world as one process sees it. Use it through [`Runtime`].
pub trait Environment: Send + Sync + 'static {
    fn now(&self) -> Instant;
    /// The time of day, since 1970. It may leap either way, so no transaction may depend on it.
    fn unix_time(&self) -> Duration {
        self.now().0
    }
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    /// A sleep that ends on time however short it is, and may cost more than an ordinary one.
    fn sleep_exactly(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep(duration)
    }
    /// Runs `task` until it ends or the process does. May be called from any thread.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs a connection's future as part of the result, or on a socket thread while those are in use.
    fn movable(&self, connection: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        connection
    }
    /// The same clock and network, on a thread that runs while the event loop is busy. It is for work that
    /// mostly sleeps. `None` if there is no such thread.
    fn side_thread(&self) -> Option<Runtime> {
        None
    }
    /// Whether other threads should run the connections, if the process has any for that. Call it a few
    /// times a second while they should, since each call fits their number to their load.
    fn use_socket_threads(&self, _are_wanted: bool) {}
    /// A cheaper [`Self::random`], for jitter and choices. A copy of the process may draw the same.
    fn pseudorandom(&self) -> u64 {
        self.random()
    }
    fn random(&self) -> u64;
    fn connect(&self, address: &Address) -> BoxFuture<'static, std::io::Result<Box<dyn Socket>>>;
    /// The first half of [`Self::connect`]: it ends once the other machine's kernel has accepted.
    fn dial(&self, address: &Address) -> BoxFuture<'static, std::io::Result<Handshake>> {
        let connecting = self.connect(address);
        Box::pin(async { Ok(Box::pin(std::future::ready(Ok(connecting.await?))) as Handshake) })
    }
    /// Whether its connections lack TLS.
    fn is_plain_text(&self) -> bool {
        true
    }
    /// Waits until the name in `address` has been looked up once, and says whether it was found.
    /// That can take longer than a dial may, so do it before a request that is not tried again.
    fn look_up(&self, _address: &Address) -> BoxFuture<'static, bool> {
        Box::pin(async { true })
    }
    /// Whether the port takes a connection, as it does for a process that is frozen or starved.
    fn is_listening(&self, address: &Address) -> BoxFuture<'static, bool> {
        let dialling = self.dial(address);
        Box::pin(async { dialling.await.is_ok() })
    }
    /// Whether no process listens on the port. That can be known only of this machine's own addresses.
    fn is_closed(&self, _address: &Address) -> BoxFuture<'static, bool> {
        Box::pin(async { false })
    }
    /// The packet counts of the open connections that were dialled to `address`. Zero where they
    /// cannot be known.
    fn packets_to(&self, _address: &Address) -> Packets {
        Packets::default()
    }
    /// The most that one packet holds on those connections, or zero.
    fn packet_bytes_to(&self, _address: &Address) -> usize {
        0
    }
    fn usage(&self) -> Usage;
    /// The process's memory in use, or zero where that cannot be known.
    fn resident_bytes(&self) -> u64 {
        0
    }
    /// `None` where that cannot be known.
    fn cores(&self) -> Option<Cores> {
        None
    }
    fn cpu_quota(&self) -> Option<CpuQuota> {
        None
    }
    /// `None` where that cannot be known.
    fn machine_time(&self) -> Option<MachineTime> {
        None
    }
    /// The simulator has its processes stand for different releases.
    fn protocols(&self) -> ProtocolRange {
        ProtocolRange::OWN
    }
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Processor time of all threads, kernel included.
    pub cpu: Duration,
    /// That of the calling thread alone.
    pub thread_cpu: Duration,
    /// Time for which the event loop had work to do.
    pub busy: Duration,
}

/// Totals for all processors of the machine, since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct MachineTime {
    pub worked: Duration,
    /// It had work, but its host ran other virtual machines.
    pub withheld: Duration,
}

/// A cheap handle to an [`Environment`], with conveniences.
#[derive(Clone)]
pub struct Runtime(Arc<dyn Environment>);

impl Runtime {
    pub fn new(environment: impl Environment) -> Self {
        Self(Arc::new(environment))
    }

    pub fn now(&self) -> Instant {
        self.0.now()
    }

    pub fn unix_time(&self) -> Duration {
        self.0.unix_time()
    }

    /// The wait starts at once, not at the first poll.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    /// For a short wait that must not overrun. It is costly to abandon, so it makes a poor timeout.
    pub fn sleep_exactly(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep_exactly(duration)
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(Box::pin(task));
    }

    /// See [`Environment::movable`]. The connection ends soon after the result is dropped.
    pub fn movable(
        &self,
        connection: impl Future<Output = ()> + Send + 'static,
    ) -> BoxFuture<'static, ()> {
        self.0.movable(Box::pin(connection))
    }

    /// See [`Environment::side_thread`].
    pub fn side_thread(&self) -> Option<Self> {
        self.0.side_thread()
    }

    /// See [`Environment::use_socket_threads`]. They relieve the event loop, and cost CPU in all.
    pub fn use_socket_threads(&self, are_wanted: bool) {
        self.0.use_socket_threads(are_wanted);
    }

    /// For ids and nonces: no copy of the process, such as a child of `fork`, draws the same.
    pub fn random(&self) -> u64 {
        self.0.random()
    }

    /// A number in `0..bound`. Not for ids: see [`Environment::pseudorandom`].
    pub fn random_below(&self, bound: usize) -> usize {
        ((u128::from(self.0.pseudorandom()) * bound as u128) >> 64) as usize
    }

    /// A number in `0.0..1.0`.
    pub fn random_fraction(&self) -> f64 {
        (self.0.pseudorandom() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn connect(&self, to: &Address) -> BoxFuture<'static, std::io::Result<Box<dyn Socket>>> {
        self.0.connect(to)
    }

    /// See [`Environment::dial`].
    pub fn dial(&self, to: &Address) -> BoxFuture<'static, std::io::Result<Handshake>> {
        self.0.dial(to)
    }

    pub fn is_plain_text(&self) -> bool {
        self.0.is_plain_text()
    }

    /// See [`Environment::look_up`]. It starts at once, not at the first poll.
    pub fn look_up(&self, address: &Address) -> BoxFuture<'static, bool> {
        self.0.look_up(address)
    }

    pub fn is_listening(&self, address: &Address) -> BoxFuture<'static, bool> {
        self.0.is_listening(address)
    }

    pub fn is_closed(&self, address: &Address) -> BoxFuture<'static, bool> {
        self.0.is_closed(address)
    }

    pub fn packets_to(&self, address: &Address) -> Packets {
        self.0.packets_to(address)
    }

    /// See [`Environment::packet_bytes_to`].
    pub fn packet_bytes_to(&self, address: &Address) -> usize {
        self.0.packet_bytes_to(address)
    }

    pub fn usage(&self) -> Usage {
        self.0.usage()
    }

    pub fn resident_bytes(&self) -> u64 {
        self.0.resident_bytes()
    }

    pub fn cores(&self) -> Option<Cores> {
        self.0.cores()
    }

    pub fn cpu_quota(&self) -> Option<CpuQuota> {
        self.0.cpu_quota()
    }

    pub fn machine_time(&self) -> Option<MachineTime> {
        self.0.machine_time()
    }

    /// The protocol versions that this process speaks.
    pub fn protocols(&self) -> ProtocolRange {
        self.0.protocols()
    }
}

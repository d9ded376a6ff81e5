//! The real world: the machine's clock and randomness, TCP with or without TLS, and a folder.
#![allow(clippy::disallowed_methods, reason = "this is where the real clock is read")]

mod alarm;
mod block_cache;
mod container;
mod folder;
mod handshake_turns;
mod huge_pages;
mod listener;
mod local_user;
mod mover;
mod names;
mod open_file;
mod packets;
mod side_thread;
mod socket_threads;
mod stream;
mod tcp;
mod tls;
mod verifier;

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

pub use block_cache::BlockCache;
pub use container::memory_limit_bytes;
pub use folder::Folder;
use futures::{TryFutureExt, future::BoxFuture};
pub(crate) use huge_pages::new_huge_page;
pub use huge_pages::use_huge_pages;
use ledgerline_protocol::{
    Address,
    status::{Cores, CpuQuota, Packets},
};
pub use listener::TcpListener;
pub use local_user::is_own_users;
use rand::{TryRngCore, rngs::OsRng};
use rustix::{
    thread::{CpuSet, sched_getaffinity},
    time::{ClockId, clock_gettime},
};
pub use tcp::connect;
pub use tls::{
    CERTIFICATE_FILE, CERTIFICATE_VARIABLE, TENANT_SUFFIX, Tls, certificate_name, read_secret,
};
use tokio::runtime::Handle;

use self::{
    alarm::Alarms, container::QuotaMeter, names::NAMES, packets::Dialled,
    socket_threads::SocketThreads,
};
use crate::{Environment, Handshake, Instant, MachineTime, Runtime, Socket, Usage};

/// A runtime whose tasks, timers and sockets live on the current tokio runtime, whichever thread
/// uses it later. Its ordinary sleeps end on whole milliseconds.
///
/// # Panics
///
/// Outside a tokio runtime.
pub fn runtime(tls: Option<Tls>) -> Runtime {
    Runtime::new(Real::new(tls, None))
}

/// As [`runtime`], with socket threads. With the current thread, they use at most `cores`.
pub fn node_runtime(tls: Option<Tls>, cores: usize) -> Runtime {
    Runtime::new(Real::new(tls, Some(SocketThreads::new(cores))))
}

struct Real {
    tokio: Handle,
    threads: Option<Arc<SocketThreads>>,
    start: std::time::Instant,
    tls: Option<Tls>,
    alarms: Alarms,
    dialled: Dialled,
    cores: OnceLock<Option<Cores>>,
    quota: QuotaMeter,
}

impl Real {
    fn new(tls: Option<Tls>, threads: Option<Arc<SocketThreads>>) -> Self {
        Self {
            tokio: Handle::current(),
            threads,
            start: std::time::Instant::now(),
            tls,
            alarms: Alarms::default(),
            dialled: Dialled::default(),
            cores: OnceLock::new(),
            quota: QuotaMeter::default(),
        }
    }
}

/// Puts `work`'s timers and sockets on this runtime, whichever thread polls it.
fn on_tokio<T>(
    tokio: &Handle,
    work: impl Future<Output = T> + Send + 'static,
) -> BoxFuture<'static, T> {
    let (mut work, tokio) = (Box::pin(work), tokio.clone());
    Box::pin(std::future::poll_fn(move |cx| {
        let _inside = tokio.enter();
        work.as_mut().poll(cx)
    }))
}

impl Environment for Real {
    fn now(&self) -> Instant {
        Instant(self.start.elapsed())
    }

    fn unix_time(&self) -> Duration {
        std::time::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _inside = self.tokio.enter();
        Box::pin(tokio::time::sleep(duration))
    }

    fn sleep_exactly(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _inside = self.tokio.enter();
        self.alarms.sleep(duration).unwrap_or_else(|_| self.sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.tokio.spawn(task);
    }

    fn movable(&self, connection: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        match &self.threads {
            Some(threads) => Box::pin(threads.clone().run(connection)),
            None => connection,
        }
    }

    fn use_socket_threads(&self, are_wanted: bool) {
        self.threads.iter().for_each(|threads| threads.set_in_use(are_wanted));
    }

    fn is_plain_text(&self) -> bool {
        self.tls.is_none()
    }

    fn side_thread(&self) -> Option<Runtime> {
        let _inside = side_thread::SIDE_THREAD.as_ref()?.enter();
        Some(Runtime::new(Self { start: self.start, ..Self::new(self.tls.clone(), None) }))
    }

    fn pseudorandom(&self) -> u64 {
        rand::random()
    }

    /// Asks the kernel each time, since `fork` would copy any generator in the process.
    fn random(&self) -> u64 {
        OsRng.try_next_u64().expect("the kernel gives random bytes")
    }

    fn connect(&self, address: &Address) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        Box::pin(self.dial(address).try_flatten())
    }

    fn dial(&self, address: &Address) -> BoxFuture<'static, io::Result<Handshake>> {
        let (address, tls, dialled) = (address.clone(), self.tls.clone(), self.dialled.clone());
        let tokio = self.tokio.clone();
        on_tokio(&self.tokio, async move {
            let established = tcp::dial(&address).await?;
            Ok(on_tokio(&tokio, async move {
                Ok(dialled.list(address, established.shake_hands(tls.as_ref()).await?))
            }))
        })
    }

    fn look_up(&self, address: &Address) -> BoxFuture<'static, bool> {
        on_tokio(&self.tokio, NAMES.look_up(address).first_answer())
    }

    fn is_listening(&self, address: &Address) -> BoxFuture<'static, bool> {
        let address = address.clone();
        on_tokio(&self.tokio, async move { tcp::is_listening(&address).await })
    }

    fn is_closed(&self, address: &Address) -> BoxFuture<'static, bool> {
        let address = address.clone();
        on_tokio(&self.tokio, async move { tcp::is_closed(&address).await })
    }

    fn packets_to(&self, address: &Address) -> Packets {
        self.dialled.packets_to(address)
    }

    fn packet_bytes_to(&self, address: &Address) -> usize {
        self.dialled.packet_bytes_to(address)
    }

    fn resident_bytes(&self) -> u64 {
        resident_bytes().unwrap_or(0)
    }

    fn cores(&self) -> Option<Cores> {
        *self.cores.get_or_init(|| {
            let allowed = sched_getaffinity(None).ok()?;
            let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
            let id = cores.fold(kernel_id()?, |id, core| id.wrapping_mul(1031) ^ core as u64);
            Some(Cores { id, count: allowed.count() })
        })
    }

    fn cpu_quota(&self) -> Option<CpuQuota> {
        self.quota.read()
    }

    fn machine_time(&self) -> Option<MachineTime> {
        parse_machine_time(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    fn usage(&self) -> Usage {
        let clocks = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime];
        let [cpu, thread_cpu] = clocks.map(|it| clock_gettime(it).try_into().unwrap_or_default());
        let metrics = self.tokio.metrics();
        let workers = 0..metrics.num_workers();
        let busy: Duration = workers.map(|w| metrics.worker_total_busy_duration(w)).sum();
        Usage { cpu, thread_cpu, busy: busy / metrics.num_workers() as u32 }
    }
}

/// The first line of `/proc/stat` counts in hundredths of a second.
fn parse_machine_time(stat: &str) -> Option<MachineTime> {
    let fields = stat.lines().next()?.split_whitespace().skip(1);
    let times = fields.map(|ticks| Some(Duration::from_millis(ticks.parse::<u64>().ok()? * 10)));
    let times = times.collect::<Option<Vec<_>>>()?;
    let &[user, nice, system, _idle, _iowait, irq, softirq, steal] = times.first_chunk()?;
    Some(MachineTime { worked: user + nice + system + irq + softirq, withheld: steal })
}

/// The same for all processes of one running kernel, in whatever containers.
pub fn kernel_id() -> Option<u64> {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u64::from_str_radix(id.replace('-', "").get(..16)?, 16).ok()
}

pub fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_work_of_other_threads_is_not_counted_as_this_ones() {
        let tokio = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let (runtime, work) = (tokio.block_on(async { runtime(None) }), Duration::from_millis(200));
        let before = runtime.usage();
        std::thread::scope(|scope| _ = scope.spawn(|| while runtime.usage().thread_cpu < work {}));
        let after = runtime.usage();
        assert!(after.cpu - before.cpu >= work);
        assert!(after.thread_cpu - before.thread_cpu < work);
    }
}

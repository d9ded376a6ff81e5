//! The state of the whole process: its API version, and the network thread that runs every task.

use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    ops::RangeInclusive,
    sync::OnceLock,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::{SetOnce, watch},
};

use crate::{
    attempt::Attempt,
    error::{Code, Result},
    fork, linger,
    tasks::Tasks,
};

pub const API_VERSIONS: RangeInclusive<c_int> = 510..=800;
/// How long a network that has stopped waits for the cluster to delete its snapshots.
const EXIT_WAIT_MAX: Duration = Duration::from_secs(3);

static API_VERSION: OnceLock<c_int> = OnceLock::new();
static NETWORK: OnceLock<Network> = OnceLock::new();

thread_local! {
    static IS_NETWORK_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub fn select_api_version(version: c_int, header_version: c_int) -> Result<()> {
    if version > header_version {
        return Err(Code::API_VERSION_INVALID);
    }
    if !API_VERSIONS.contains(&version) || !API_VERSIONS.contains(&header_version) {
        return Err(Code::API_VERSION_UNSUPPORTED);
    }
    API_VERSION.set(version).map_err(|_| Code::API_VERSION_ALREADY_SET)
}

/// Whether the program asked for an API version from before a change in behaviour.
pub fn api_predates(version: c_int) -> bool {
    API_VERSION.get().is_some_and(|&selected| selected < version)
}

pub fn is_current_thread() -> bool {
    IS_NETWORK_THREAD.get()
}

pub struct Network {
    pub tasks: Tasks,
    event_loop: OnceLock<Result<EventLoop>>,
    stopped: SetOnce<()>,
    /// Has a receiver for each task that should finish before the network thread does.
    unfinished: watch::Sender<()>,
    hooks: Mutex<Vec<Hook>>,
}

/// Only one of the processes that get it by [`fork`] can use it, so it is made when it is first needed.
struct EventLoop {
    handle: Handle,
    /// It waits here for the thread that will run it.
    runtime: Mutex<Option<Runtime>>,
}

impl EventLoop {
    fn new() -> Result<Self> {
        fork::watch()?;
        let runtime = Builder::new_current_thread()
            .enable_all()
            .on_thread_unpark(linger::on_pass_begun)
            .on_thread_park(linger::on_pass_ended)
            .build()
            .map_err(|_| Code::PLATFORM)?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Mutex::new(Some(runtime)) })
    }
}

/// Runs on the network thread as that ends.
pub struct Hook {
    pub function: unsafe extern "C" fn(*mut c_void),
    pub parameter: *mut c_void,
}

// SAFETY: running on another thread is what a hook is for.
unsafe impl Send for Hook {}

impl Network {
    pub fn set_up() -> Result<()> {
        API_VERSION.get().ok_or(Code::API_VERSION_UNSET)?;
        let network = Self {
            tasks: Tasks::default(),
            event_loop: OnceLock::new(),
            stopped: SetOnce::new(),
            unfinished: watch::Sender::new(()),
            hooks: Mutex::default(),
        };
        NETWORK.set(network).map_err(|_| Code::NETWORK_ALREADY_SET_UP)
    }

    pub fn get() -> Result<&'static Self> {
        fork::check_usable()?;
        NETWORK.get().ok_or(Code::NETWORK_NOT_SET_UP)
    }

    fn event_loop(&self) -> Result<&EventLoop> {
        self.event_loop.get_or_init(EventLoop::new).as_ref().map_err(|code| *code)
    }

    pub fn tokio(&self) -> Result<&Handle> {
        Ok(&self.event_loop()?.handle)
    }

    pub fn run(&'static self) -> Result<()> {
        let event_loop = self.event_loop()?;
        fork::claim()?;
        let event_loop = event_loop.runtime.lock().take().ok_or(Code::NETWORK_ALREADY_RUN)?;
        block_sigpipe();
        IS_NETWORK_THREAD.set(true);
        event_loop.spawn(tokio::task::unconstrained(self.tasks.run()));
        event_loop.block_on(self.stopped.wait());
        Attempt::stop_all();
        self.tasks.stop();
        event_loop.block_on(async {
            _ = tokio::time::timeout(EXIT_WAIT_MAX, self.unfinished.closed()).await
        });
        event_loop.shutdown_background();
        IS_NETWORK_THREAD.set(false);
        let hooks = std::mem::take(&mut *self.hooks.lock());
        for Hook { function, parameter } in hooks {
            // SAFETY: the program vouched for the pair.
            unsafe { function(parameter) };
        }
        Ok(())
    }

    pub fn stop(&self) {
        _ = self.stopped.set(());
    }

    pub async fn until_stopped(&self) {
        self.stopped.wait().await;
    }

    /// Has the network thread wait a little for `task`, once it is stopped.
    pub fn finish_before_exit<F: Future<Output = ()>>(
        &self,
        task: F,
    ) -> impl Future<Output = ()> + use<F> {
        let unfinished = self.unfinished.subscribe();
        async move {
            task.await;
            drop(unfinished);
        }
    }

    pub fn check_running(&self) -> Result<()> {
        if self.stopped.initialized() { Err(Code::CANCELLED) } else { Ok(()) }
    }

    pub fn add_hook(&self, hook: Hook) {
        self.hooks.lock().push(hook);
    }
}

/// Rust programs ignore SIGPIPE, but a C program would die of writing to a node that has crashed.
fn block_sigpipe() {
    // SAFETY: `signals` is initialised before it is used, and only this thread's mask changes.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
    }
}

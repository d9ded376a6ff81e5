//! Which of the processes that `fork` has given the same event loop may use it.
//!
//! Only one can. Two would take each other's events, and their commits would have the same ids. It is
//! the first to make a request or run the network, so a program may open its database and then become
//! a daemon. Until then, the loop has no socket and nothing has been sent.
//!
//! Nothing here takes a lock, since a thread that is gone may hold it.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use crate::error::{Code, Result};

const NOBODY: u64 = 0;

static SHARED: OnceLock<&Shared> = OnceLock::new();
/// This process's number among those that share the loop. A process id could be used twice.
static OWN_NUMBER: AtomicU64 = AtomicU64::new(NOBODY);

/// Memory that `fork` does not copy, but shares.
struct Shared {
    processes: AtomicU64,
    owner: AtomicU64,
}

/// To be called once, as the event loop is made.
pub fn watch() -> Result<()> {
    let (access, flags) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_SHARED | libc::MAP_ANONYMOUS);
    // SAFETY: the mapping is new, and replaces none.
    let page =
        unsafe { libc::mmap(std::ptr::null_mut(), size_of::<Shared>(), access, flags, -1, 0) };
    if page == libc::MAP_FAILED {
        return Err(Code::PLATFORM);
    }
    // SAFETY: the page is aligned, holds zeros, and is never unmapped.
    SHARED.get_or_init(|| unsafe { &*page.cast() });
    take_number();
    // SAFETY: the handler only touches atomics.
    let failure = unsafe { libc::pthread_atfork(None, None, Some(take_number)) };
    if failure == 0 { Ok(()) } else { Err(Code::PLATFORM) }
}

extern "C" fn take_number() {
    if let Some(shared) = SHARED.get() {
        OWN_NUMBER.store(shared.processes.fetch_add(1, Relaxed) + 1, Relaxed);
    }
}

/// Makes the event loop this process's for good, unless another process has it.
pub fn claim() -> Result<()> {
    if let Some(shared) = SHARED.get().filter(|shared| shared.owner.load(Relaxed) == NOBODY) {
        _ = shared.owner.compare_exchange(NOBODY, OWN_NUMBER.load(Relaxed), Relaxed, Relaxed);
    }
    check_usable()
}

/// Whether no other process has the event loop. If one has, the handles here are left as they are:
/// to end their work would take locks, and wake tasks that nothing runs.
pub fn is_usable() -> bool {
    let owner = SHARED.get().map_or(NOBODY, |shared| shared.owner.load(Relaxed));
    owner == NOBODY || owner == OWN_NUMBER.load(Relaxed)
}

/// Fails if another process has the event loop, so that nothing would ever answer here.
pub fn check_usable() -> Result<()> {
    static IS_EXPLAINED: AtomicBool = AtomicBool::new(false);
    const WHY: &str = "libfdb_c: this process cannot use the library, since it shares it with another \
                       by `fork`. Fork before `fdb_create_database` and `fdb_run_network`.\n";
    if is_usable() {
        return Ok(());
    }
    if !IS_EXPLAINED.swap(true, Relaxed) {
        // SAFETY: the pointer and the length are those of one string.
        unsafe { libc::write(libc::STDERR_FILENO, WHY.as_ptr().cast(), WHY.len()) };
    }
    Err(Code::INVALID_CALL)
}

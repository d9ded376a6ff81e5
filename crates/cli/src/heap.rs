//! Keeps the heap fast while the node works, and small while it rests.
//!
//! Huge pages save a busy node up to a quarter of its CPU. An idle one has a few megabytes in use,
//! spread over its threads' heaps, and huge pages would round those up to three times as much.

use std::time::Duration;

use ledgerline_runtime::Runtime;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A node works if it takes more than this share of a core.
const WORKING: f64 = 0.1;
/// It rests once it has not worked for so many looks.
const LOOKS_UNTIL_REST: u32 = 3;

pub async fn follow_load(runtime: Runtime) {
    let (mut cpu, mut quiet_looks) = (runtime.usage().cpu, 0);
    loop {
        runtime.sleep(LOOK_EVERY).await;
        let before = std::mem::replace(&mut cpu, runtime.usage().cpu);
        if cpu.saturating_sub(before) > LOOK_EVERY.mul_f64(WORKING) {
            quiet_looks = 0;
            use_huge_pages(true);
            continue;
        }
        quiet_looks = (quiet_looks + 1) % LOOKS_UNTIL_REST;
        if quiet_looks == 0 {
            use_huge_pages(false);
            // The allocator gives free pages back only in the course of other work.
            mimalloc::collect(true);
        }
    }
}

/// For memory that is touched from now on. A kernel that refuses costs only memory or speed.
pub fn use_huge_pages(wanted: bool) {
    _ = rustix::thread::disable_transparent_huge_pages(!wanted);
}

//! Keeps the heap fast while the node works, and small while it rests.
//!
//! Huge pages save a busy node up to a quarter of its CPU. An idle one has a few megabytes in use,
//! spread over its threads' heaps, and huge pages would round those up to three times as much.
//!
//! In a virtual machine, the first touch of a huge page can take 7 ms, and giving pages back longer.
//! The event loop must do neither. So a working node keeps what it frees, unless it is near its
//! budget, and another thread touches the memory that the allocator will hand out next.

use std::time::Duration;

use ledgerline_runtime::Runtime;
use mimalloc::sys::mi_option_purge_delay;
use tokio::task::spawn_blocking;

use crate::resources::resident_bytes;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A node works if it takes more than this share of a core.
const WORKING: f64 = 0.1;
/// It rests once it has not worked for so many looks.
const LOOKS_UNTIL_REST: u32 = 3;

/// The allocator would give nothing back even when told to, if its own delay were endless.
const PURGE_DELAY: Duration = Duration::from_hours(24);
/// Just under the unit in which the allocator takes on fresh memory.
const CHUNK_BYTES: usize = 31 << 20;
const TOUCH_EVERY_BYTES: usize = 1 << 20;
const TOUCHES_IN_A_LOOK: u32 = 10;
/// Shares of the budget: no more is touched above the first, and all is given back above the second.
const ROOMY: f64 = 0.6;
const TIGHT: f64 = 0.8;

pub async fn follow_load(runtime: Runtime, budget_bytes: u64) {
    mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY.as_millis() as _);
    let (mut cpu, mut quiet_looks, mut is_growing) = (runtime.usage().cpu, 0, false);
    loop {
        if is_growing {
            for _ in 0..TOUCHES_IN_A_LOOK {
                _ = tokio::join!(
                    spawn_blocking(touch_ahead),
                    runtime.sleep(LOOK_EVERY / TOUCHES_IN_A_LOOK)
                );
            }
        } else {
            runtime.sleep(LOOK_EVERY).await;
        }
        let before = std::mem::replace(&mut cpu, runtime.usage().cpu);
        let is_working = cpu.saturating_sub(before) > LOOK_EVERY.mul_f64(WORKING);
        quiet_looks = if is_working { 0 } else { (quiet_looks + 1) % LOOKS_UNTIL_REST };
        let resident = is_working.then(resident_bytes).flatten().unwrap_or(budget_bytes);
        let share = |more: usize| (resident as f64 + more as f64) / budget_bytes as f64;
        is_growing = share(2 * CHUNK_BYTES) < ROOMY;
        if is_working {
            use_huge_pages(true);
            if share(0) > TIGHT {
                _ = spawn_blocking(|| mimalloc::collect(true)).await;
            }
        } else if quiet_looks == 0 {
            use_huge_pages(false);
            mimalloc::collect(true);
        }
    }
}

/// Leaves two free chunks in memory. The first is there already, unless the heap grows very fast.
fn touch_ahead() {
    let chunks: [Vec<u8>; 2] = std::array::from_fn(|_| Vec::with_capacity(CHUNK_BYTES));
    for mut chunk in chunks {
        for byte in chunk.spare_capacity_mut().iter_mut().step_by(TOUCH_EVERY_BYTES) {
            std::hint::black_box(byte.write(0));
        }
    }
}

/// For memory that is touched from now on. A kernel that refuses costs only memory or speed.
pub fn use_huge_pages(wanted: bool) {
    _ = rustix::thread::disable_transparent_huge_pages(!wanted);
}

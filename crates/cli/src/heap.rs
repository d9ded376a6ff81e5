//! Keeps the heap fast while the node works, and small while it rests.
//!
//! Huge pages save a busy node up to a quarter of its CPU. An idle one has a few megabytes in use,
//! spread over its threads' heaps, and huge pages would round those up to three times as much.
//!
//! In a virtual machine, the first touch of a huge page can take 7 ms, and giving pages back
//! longer. The event loop must do neither. So a working node keeps what it frees, unless it is near
//! its budget, and another thread touches the memory that the allocator will hand out next.
//!
//! The smallest budgets have room for none of that, and whatever is freed goes back at once.

use std::time::Duration;

use ledgerline_runtime::Runtime;
use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_arena_purge_min_size, mi_option_purge_delay,
};
use tokio::task::spawn_blocking;

use ledgerline_runtime::real::resident_bytes;
pub use ledgerline_runtime::real::use_huge_pages;

/// The program, its threads and what is in flight take most of this under load.
pub const BUDGET_BYTES_MIN: u64 = 128 << 20;
const SMALL_BUDGET_BYTES_MAX: u64 = 192 << 20;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A node works if it takes more than this share of a core.
const WORKING: f64 = 0.15;
/// With less than this it is idle, and looks half as often.
const IDLE: f64 = 0.02;
/// It stays ready for ten times as long as it has worked, since getting ready again is slow.
const READY_FOR_EACH_LOOK: u32 = 10;
const READY_LOOKS_MAX: u32 = 240;
/// At rest, it gives back what it has freed once in so many looks.
const RESTING_LOOKS: u32 = 12;

/// The allocator would give nothing back even when told to, if its own delay were endless.
const PURGE_DELAY: Duration = Duration::from_hours(24);
/// Just under the unit in which the allocator takes on fresh memory.
const CHUNK_BYTES: usize = 31 << 20;
const TOUCH_EVERY_BYTES: usize = 1 << 20;
const TOUCHES_IN_A_LOOK: u32 = 2;
/// A working node gives back what it has freed only to keep a tenth of its budget unused.
const HEADROOM_DIVISOR: u64 = 10;
/// With less room than this or than twice the headroom, a node is *tight*. It touches nothing ahead,
/// takes no huge pages, and checks its headroom often.
const ROOM_BYTES_MIN: u64 = 384 << 20;
const CHECK_EVERY: Duration = Duration::from_millis(25);
/// Larger blocks go back as soon as they are freed. Those of a few large transactions could take a
/// tight node past its budget between two checks.
const KEPT_KIB_MAX: u16 = 32 << 10;
const TIGHT_KEPT_KIB_MAX: u16 = 1 << 10;
/// Large free ranges go back first: they cost the fewest calls, and break up no huge page.
const FREE_RANGE_KIB: [u16; 3] = [2048, 512, 64];

/// A task for a node's event loop. It never ends.
pub async fn follow_load(runtime: Runtime, budget_bytes: u64) {
    match budget_bytes {
        ..=SMALL_BUDGET_BYTES_MAX => keep_nothing(runtime).await,
        _ => keep_ready(runtime, budget_bytes).await,
    }
}

async fn keep_nothing(runtime: Runtime) {
    mimalloc::option_set(mi_option_purge_delay, 0);
    loop {
        give_back(FREE_RANGE_KIB[2]);
        runtime.tick(LOOK_EVERY * RESTING_LOOKS).await;
    }
}

async fn keep_ready(runtime: Runtime, budget_bytes: u64) {
    let headroom = budget_bytes / HEADROOM_DIVISOR;
    let room = move || budget_bytes.saturating_sub(resident_bytes().unwrap_or(budget_bytes));
    let (mut looks_until_rest, mut load) = (RESTING_LOOKS, 0.0);
    loop {
        let (began, cpu) = (runtime.now(), runtime.usage().cpu);
        let is_tight = room() < ROOM_BYTES_MIN.max(2 * headroom);
        keep_freed_memory();
        let kept_kib_max = if is_tight { TIGHT_KEPT_KIB_MAX } else { KEPT_KIB_MAX };
        mimalloc::option_set(mi_option_arena_purge_immediate_size, kept_kib_max.into());
        if is_tight && load < IDLE {
            // A flood could begin and pass the budget before the next look.
            mimalloc::option_set(mi_option_purge_delay, 0);
            runtime.tick(2 * LOOK_EVERY).await;
        } else if is_tight {
            while runtime.now() - began < LOOK_EVERY {
                runtime.sleep(CHECK_EVERY).await;
                if room() < headroom {
                    let sizes = FREE_RANGE_KIB.into_iter().take_while(move |_| room() < headroom);
                    _ = spawn_blocking(|| sizes.for_each(give_back)).await;
                }
            }
        } else if load > WORKING {
            for _ in 0..TOUCHES_IN_A_LOOK {
                let pause = runtime.sleep(LOOK_EVERY / TOUCHES_IN_A_LOOK);
                _ = tokio::join!(spawn_blocking(touch_ahead), pause);
            }
        } else {
            runtime.tick(if load < IDLE { 2 * LOOK_EVERY } else { LOOK_EVERY }).await;
        }
        let span = (runtime.now() - began).max(LOOK_EVERY);
        load = runtime.usage().cpu.saturating_sub(cpu).div_duration_f64(span);
        if load > WORKING {
            use_huge_pages(!is_tight);
            looks_until_rest = READY_LOOKS_MAX.min(looks_until_rest + READY_FOR_EACH_LOOK);
            continue;
        }
        looks_until_rest = looks_until_rest.saturating_sub(1 + u32::from(load < IDLE));
        if looks_until_rest == 0 {
            looks_until_rest = RESTING_LOOKS;
            use_huge_pages(false);
            give_back(FREE_RANGE_KIB[if load < IDLE { 2 } else { 0 }]);
        }
    }
}

/// Gives the kernel all free ranges of at least this size.
fn give_back(least_kib: u16) {
    mimalloc::option_set(mi_option_arena_purge_min_size, least_kib.into());
    mimalloc::collect(true);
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

/// From now on, the allocator gives memory back only when told to.
pub fn keep_freed_memory() {
    mimalloc::option_set(mi_option_purge_delay, PURGE_DELAY.as_millis() as _);
}

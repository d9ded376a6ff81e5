//! A per-thread cache of freed heap blocks, in front of another allocator.
//!
//! A client's cost, like a node's, is mostly cache misses. mimalloc hands out a page's other blocks before one that was
//! just freed, and glibc locks an arena once seven of a size have been. Here the block that a thread
//! freed last is the next that it gets, while that is still in its core's cache.
#![allow(unsafe_code, reason = "this is an allocator")]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::UnsafeCell,
    ptr,
};

use crate::{CACHE_LINE_BYTES, prefetch_for_write};

/// The classes are those of mimalloc, so no block takes more memory than it would without the cache.
const CLASS_BYTES: usize = 16;
const SMALL_BYTES_MAX: usize = 128;
const SMALL_CLASSES: usize = SMALL_BYTES_MAX / CLASS_BYTES;
/// Above [`SMALL_BYTES_MAX`], there are four size classes for each doubling.
const BYTES_MAX: usize = 8 << 10;
const CLASSES: usize = SMALL_CLASSES + 4 * (BYTES_MAX / SMALL_BYTES_MAX).ilog2() as usize;
/// With a full stack, a freed block goes to the inner allocator.
const BLOCKS_MAX: usize = 127;
const ALIGN: usize = 16;
/// Set this to let tools such as valgrind see every free.
const OFF_VARIABLE: &std::ffi::CStr = c"LEDGERLINE_NO_BLOCK_CACHE";

/// For `#[global_allocator]`, and for no other use: all instances would share their threads' caches.
/// `A` must have no state of its own.
///
/// A thread keeps at most `KEPT_BYTES` in each of the 32 classes.
pub struct BlockCache<A, const KEPT_BYTES: usize = { 64 << 10 }>(pub A);

#[repr(C)]
struct Cache {
    /// Zero until the thread's first free, while the thread ends, and if the cache is off.
    lens_max: [u8; CLASSES],
    /// Frees a block in the inner allocator. It is set by the thread's first free.
    release: Option<Release>,
    lens: [u8; CLASSES],
    stacks: [[*mut u8; BLOCKS_MAX]; CLASSES],
}

type Release = unsafe fn(*mut u8, Layout);

/// Empties the cache as its thread ends.
struct Ending;

thread_local! {
    static CACHE: UnsafeCell<Cache> = const {
        let stacks = [[ptr::null_mut(); BLOCKS_MAX]; CLASSES];
        UnsafeCell::new(Cache { lens_max: [0; _], release: None, lens: [0; _], stacks })
    };
    static ENDING: Ending = const { Ending };
}

/// `change` must neither allocate nor free.
#[inline(always)]
fn with_cache<T>(change: impl FnOnce(&mut Cache) -> T) -> T {
    // SAFETY: only this thread sees the cache, and `change` does not come back here.
    change(unsafe { &mut *CACHE.with(UnsafeCell::get) })
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let last = layout.size() - 1;
    if layout.align() > ALIGN || last >= BYTES_MAX {
        return None;
    } else if last < SMALL_BYTES_MAX {
        return Some(last / CLASS_BYTES);
    }
    let doublings = (last / SMALL_BYTES_MAX).ilog2() as usize;
    Some(SMALL_CLASSES + 4 * doublings + (last >> doublings) / (SMALL_BYTES_MAX / 4) - 4)
}

fn layout_of(class: usize) -> Layout {
    let bytes = match class.checked_sub(SMALL_CLASSES) {
        None => (class + 1) * CLASS_BYTES,
        Some(large) => (SMALL_BYTES_MAX / 4 * (5 + large % 4)) << (large / 4),
    };
    Layout::from_size_align(bytes, ALIGN).expect("the classes are small")
}

// SAFETY: a cached block came from the inner allocator with its class's layout, which fits every
// layout of that class, and it is on at most one stack.
unsafe impl<A: GlobalAlloc + Default, const KEPT_BYTES: usize> GlobalAlloc
    for BlockCache<A, KEPT_BYTES>
{
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = class_of(layout) else { return unsafe { self.0.alloc(layout) } };
        let cached = with_cache(|cache| {
            cache.lens[class] = cache.lens[class].checked_sub(1)?;
            let (stack, top) = (&cache.stacks[class], usize::from(cache.lens[class]));
            // A batch goes deep into the stack, where the blocks are no longer cached.
            let next = stack[top.saturating_sub(1)];
            prefetch_for_write(next);
            prefetch_for_write(next.wrapping_add(CACHE_LINE_BYTES.min(layout.size() - 1)));
            Some(stack[top])
        });
        cached.unwrap_or_else(|| unsafe { self.0.alloc(layout_of(class)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = class_of(layout) else { return unsafe { self.0.dealloc(block, layout) } };
        let is_kept = with_cache(|cache| {
            let has_room = cache.lens[class] < cache.lens_max[class];
            if has_room {
                cache.stacks[class][usize::from(cache.lens[class])] = block;
                cache.lens[class] += 1;
            }
            has_room
        });
        if !is_kept {
            unsafe { self.0.dealloc(block, layout_of(class)) };
            if with_cache(|cache| cache.release.is_none()) {
                begin(KEPT_BYTES, |block, layout| unsafe { A::default().dealloc(block, layout) });
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if class_of(layout).is_none() {
            return unsafe { self.0.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(bytes, layout.align()) };
        match (class_of(layout), class_of(new)) {
            (None, None) => unsafe { self.0.realloc(block, layout, bytes) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cold]
fn begin(kept_bytes: usize, release: Release) {
    unsafe extern "C" {
        fn getenv(name: *const std::ffi::c_char) -> *const std::ffi::c_char;
    }
    with_cache(|cache| cache.release = Some(release));
    // SAFETY: the result is not read. `std::env` would take a lock that this thread may hold.
    let is_off = !unsafe { getenv(OFF_VARIABLE.as_ptr()) }.is_null();
    if !is_off && ENDING.try_with(|_| ()).is_ok() {
        let len_max = |class| BLOCKS_MAX.min(kept_bytes / layout_of(class).size()) as u8;
        with_cache(|cache| cache.lens_max = std::array::from_fn(len_max));
    }
}

impl Drop for Ending {
    fn drop(&mut self) {
        let release = with_cache(|cache| {
            cache.lens_max = [0; _];
            cache.release.expect("the cache has begun")
        });
        for class in 0..CLASSES {
            let (len, blocks) = with_cache(|cache| {
                (usize::from(std::mem::take(&mut cache.lens[class])), cache.stacks[class])
            });
            // SAFETY: the blocks have left their stack.
            blocks[..len].iter().for_each(|&block| unsafe { release(block, layout_of(class)) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_gets_the_smallest_class_that_holds_it() {
        for bytes in 1..=BYTES_MAX + 1 {
            let smallest = (0..CLASSES).find(|&class| layout_of(class).size() >= bytes);
            assert_eq!(class_of(Layout::from_size_align(bytes, 8).unwrap()), smallest);
        }
    }
}

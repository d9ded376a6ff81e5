//! A hint to the processor, for memory that another core or an earlier batch has used last.

pub const CACHE_LINE_BYTES: usize = 64;

/// Starts to fetch the cache line at `address`, which will soon be written. Any address will do.
#[inline(always)]
#[allow(unsafe_code, reason = "the intrinsic gives this instruction only with a target feature")]
pub fn prefetch_for_write<T>(address: *const T) {
    // SAFETY: the instruction never faults and changes no value. A processor that lacks it ignores it.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, preserves_flags, readonly));
    }
    _ = address;
}

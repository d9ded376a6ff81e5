//! Memory for direct I/O, which is contiguous in RAM where that matters.
//!
//! A request takes a slot of the device's queue for each contiguous piece of its memory. Some virtual disks have
//! 256 slots in all, so one megabyte in ordinary pages keeps every other request out until it is done. Large
//! buffers are therefore cut from a few huge pages. journal/disk-queue.md has the figures.

use std::ops::{Deref, DerefMut, Range};

use parking_lot::Mutex;

/// The largest buffer that can be contiguous.
pub const CONTIGUOUS_BYTES_MAX: usize = 1 << 20;
/// A smaller buffer has so few pages that it comes from the heap.
const CONTIGUOUS_BYTES_MIN: usize = 64 << 10;
/// The same for [`IoBuffer::new`]. A crowd's reads are smaller, so they cannot take the parts that writers need.
const LARGE_BYTES_MIN: usize = 256 << 10;

/// Unused parts of huge pages, of [`CONTIGUOUS_BYTES_MAX`] each.
static FREE_PARTS: Mutex<Vec<&'static mut [u8]>> = Mutex::new(Vec::new());

/// Aligned memory. A new buffer may hold the bytes of an earlier one.
#[derive(Default)]
pub struct IoBuffer {
    part: Option<&'static mut [u8]>,
    /// Used in place of a `part`.
    heap: Vec<u8>,
    used: Range<usize>,
}

impl IoBuffer {
    pub fn new(bytes: usize, alignment: usize) -> Self {
        let large = (bytes >= LARGE_BYTES_MIN).then_some(bytes);
        large.and_then(Self::contiguous).unwrap_or_else(|| Self::on_heap(bytes, alignment))
    }

    /// `None` if the size is out of bounds, or if no huge page has room. It is aligned for any disk.
    pub fn contiguous(bytes: usize) -> Option<Self> {
        (CONTIGUOUS_BYTES_MIN..=CONTIGUOUS_BYTES_MAX).contains(&bytes).then_some(())?;
        let part = FREE_PARTS.lock().pop();
        #[cfg(feature = "real")]
        let part = part.or_else(|| {
            let mut parts = crate::real::new_huge_page()?.chunks_exact_mut(CONTIGUOUS_BYTES_MAX);
            parts.next().inspect(|_| FREE_PARTS.lock().extend(parts))
        });
        Some(Self { part: Some(part?), heap: Vec::new(), used: 0..bytes })
    }

    fn on_heap(bytes: usize, alignment: usize) -> Self {
        let heap = vec![0; bytes + alignment];
        let start = heap.as_ptr().addr().wrapping_neg() % alignment;
        Self { part: None, heap, used: start..start + bytes }
    }

    /// Such buffers are few, so none should be kept as a spare.
    pub fn is_contiguous(&self) -> bool {
        self.part.is_some()
    }
}

impl Drop for IoBuffer {
    fn drop(&mut self) {
        if let Some(part) = self.part.take() {
            FREE_PARTS.lock().push(part);
        }
    }
}

impl Deref for IoBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.part.as_deref().unwrap_or(&self.heap)[self.used.clone()]
    }
}

impl DerefMut for IoBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.part.as_deref_mut().unwrap_or(&mut self.heap)[self.used.clone()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_are_aligned_and_apart_even_when_the_huge_pages_run_out() {
        let sizes = [512, CONTIGUOUS_BYTES_MIN, CONTIGUOUS_BYTES_MAX, CONTIGUOUS_BYTES_MAX + 512];
        let filled = |(mark, bytes)| {
            let mut buffer = IoBuffer::new(bytes, 16 << 10);
            buffer.fill(mark);
            (buffer, vec![mark; bytes])
        };
        for (buffer, expected) in Vec::from_iter((0..40).zip(sizes.into_iter().cycle()).map(filled))
        {
            assert!(buffer.as_ptr().addr().is_multiple_of(16 << 10) && *buffer == expected);
        }
    }
}

//! Many reads in flight from one thread, through io_uring.
//!
//! A read costs about 25 µs of processor time alone, nearly all for telling the device, sleeping
//! and waking. In a batch it costs about 5.
//!
//! The ring owns each [`Wave`], with its buffer and files, until the kernel has finished with it. It only marks the
//! extents that were read whole: the caller reads any other again, and so learns what is wrong with it.
#![allow(unsafe_code, reason = "the kernel writes into our buffers")]

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

use io_uring::{IoUring, opcode, types::Fd};
use slab::Slab;
use tokio::io::{Interest, unix::AsyncFd};

use super::wave::{EXTENTS_MAX, Extent, Wave};

thread_local! {
    static BLOCKING: RefCell<Option<Ring<()>>> = RefCell::new(Ring::for_blocking());
}

/// Where it is not, threads read the values, for two to five times the processor time.
pub fn is_io_uring_allowed() -> bool {
    Ring::<()>::for_event_loop(1).is_some()
}

/// Each wave has a `T`, which says whose it is.
pub(super) struct Ring<T> {
    ring: IoUring,
    in_flight: Slab<InFlight<T>>,
}

struct InFlight<T> {
    wave: Wave,
    extents_left: usize,
    owner: T,
}

impl<T> Ring<T> {
    /// From Linux 6.1, the thread can sleep until the whole batch has completed.
    fn for_blocking() -> Option<Self> {
        Self::new(IoUring::builder().setup_single_issuer().setup_defer_taskrun(), EXTENTS_MAX)
    }

    /// From Linux 5.19, a completion does not interrupt a thread that is busy.
    pub fn for_event_loop(extents_max: usize) -> Option<Self> {
        Self::new(IoUring::builder().setup_coop_taskrun(), extents_max)
    }

    /// `None` where io_uring is forbidden, as in many containers.
    fn new(preferred: &io_uring::Builder, extents_max: usize) -> Option<Self> {
        let entries = extents_max as u32;
        let ring = preferred.build(entries).or_else(|_| IoUring::new(entries)).ok()?;
        ring.submit().ok()?;
        Some(Self { ring, in_flight: Slab::new() })
    }

    /// The caller keeps the extents in flight within the number that it made the ring for.
    pub fn push(&mut self, mut wave: Wave, owner: T) {
        wave.allocate();
        let extents_left = wave.extents.len();
        assert!((1..=EXTENTS_MAX).contains(&extents_left), "a wave has {extents_left} extents");
        let key = self.in_flight.insert(InFlight { wave, extents_left, owner });
        let Wave { extents, buffer, .. } = &mut self.in_flight[key].wave;
        let (start, bytes) = (buffer.as_mut_ptr(), buffer.len());
        for (index, Extent { file, offset, place, .. }) in extents.iter().enumerate() {
            assert!(place.end <= bytes, "an extent is beyond the buffer");
            let file = Fd(file.file.descriptor().expect("the file is on a real disk").as_raw_fd());
            let read = opcode::Read::new(file, start.wrapping_add(place.start), place.len() as u32);
            let read = read.offset(*offset).build().user_data((key * EXTENTS_MAX + index) as u64);
            // SAFETY: the target is inside the wave's buffer. That and the file stay in `in_flight`, unused, until
            // all the wave's reads have completed, and are leaked if the ring is dropped first.
            unsafe { self.ring.submission().push(&read) }.expect("the ring has room");
        }
    }

    pub fn has_unsubmitted(&mut self) -> bool {
        !self.ring.submission().is_empty()
    }

    /// Starts what has been pushed, and waits for so many extents. The kernel may do only a part of either.
    pub fn submit(&mut self, awaited_extents: usize) -> io::Result<()> {
        use ErrorKind::{Interrupted, OutOfMemory, WouldBlock};
        match self.ring.submit_and_wait(awaited_extents) {
            Err(error) if !matches!(error.kind(), Interrupted | WouldBlock | OutOfMemory) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Hands back the waves that the kernel has finished with.
    pub fn reap(&mut self, mut finish: impl FnMut(Wave, T)) {
        for completion in self.ring.completion() {
            let id = completion.user_data() as usize;
            let in_flight = &mut self.in_flight[id / EXTENTS_MAX];
            let extent = &mut in_flight.wave.extents[id % EXTENTS_MAX];
            extent.is_read = usize::try_from(completion.result())
                .is_ok_and(|bytes| bytes >= extent.needed_bytes);
            in_flight.extents_left -= 1;
            if in_flight.extents_left == 0 {
                let InFlight { wave, owner, .. } = self.in_flight.remove(id / EXTENTS_MAX);
                finish(wave, owner);
            }
        }
    }

    /// A descriptor in the current tokio runtime, which is readable when there is something to reap.
    pub fn readiness(&self) -> io::Result<AsyncFd<OwnedFd>> {
        // SAFETY: the ring keeps its descriptor open.
        let descriptor =
            unsafe { BorrowedFd::borrow_raw(self.ring.as_raw_fd()) }.try_clone_to_owned()?;
        // SAFETY: the result owns the descriptor, which so stays open for as long as it is registered.
        Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
    }
}

/// The kernel may still write into the buffers of a ring that has been closed.
impl<T> Drop for Ring<T> {
    fn drop(&mut self) {
        self.in_flight.drain().for_each(|it| std::mem::forget(it.wave));
    }
}

/// Reads nothing where io_uring is forbidden.
pub(super) fn read_blocking(wave: Wave) -> io::Result<Wave> {
    let Some(mut ring) = BLOCKING.take() else { return Ok(wave) };
    ring.push(wave, ());
    let mut finished = None;
    while let Some(extents) = ring.in_flight.iter().next().map(|(_, it)| it.extents_left) {
        ring.submit(extents)?;
        ring.reap(|wave, ()| finished = Some(wave));
    }
    BLOCKING.set(Some(ring));
    Ok(finished.expect("nothing is in flight"))
}

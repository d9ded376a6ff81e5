//! Several reads in flight from one thread, through io_uring.
//!
//! A read costs about 25 µs of processor time alone, nearly all for telling the device, sleeping
//! and waking. In a batch it costs about 5. Where io_uring is forbidden, as in many containers,
//! this reads nothing, and the caller reads one extent after another.
#![allow(unsafe_code, reason = "the kernel writes into our buffer")]

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types::Fd};

use super::{Buffer, Extent};

const ENTRIES: usize = 32;

thread_local! {
    static RING: RefCell<Option<IoUring>> = RefCell::new(new_ring());
}

/// Marks the extents that it has read whole. It takes the buffer, since it may be unable to tell
/// when the kernel has finished with it.
pub(super) fn read(
    extents: &[Extent],
    mut buffer: Buffer,
    is_read: &mut [bool],
) -> io::Result<Buffer> {
    let Some(mut ring) = RING.take() else { return Ok(buffer) };
    let memory = buffer.bytes();
    let (start, bytes) = (memory.as_mut_ptr(), memory.len());
    assert!(extents.len() <= ENTRIES, "too many extents for the ring");
    assert!(extents.iter().all(|it| it.place.end <= bytes), "an extent is beyond the buffer");
    for (index, Extent { file, offset, place, .. }) in extents.iter().enumerate() {
        let file = file.descriptor().expect("the file is on a real disk");
        let target = start.wrapping_add(place.start);
        let read = opcode::Read::new(Fd(file.as_raw_fd()), target, place.len() as u32);
        let read = read.offset(*offset).build().user_data(index as u64);
        // SAFETY: the target is inside the buffer, which is neither used nor freed until every read
        // has completed. The file is borrowed until this returns.
        unsafe { ring.submission().push(&read) }.expect("the ring was empty");
    }
    let mut in_flight = extents.len();
    while in_flight > 0 {
        if let Err(error) = ring.submit_and_wait(in_flight)
            && !matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::WouldBlock)
        {
            std::mem::forget(buffer);
            return Err(error);
        }
        for completion in ring.completion() {
            let index = completion.user_data() as usize;
            is_read[index] = usize::try_from(completion.result())
                .is_ok_and(|bytes| bytes >= extents[index].needed_bytes);
            in_flight -= 1;
        }
    }
    RING.set(Some(ring));
    Ok(buffer)
}

/// From Linux 6.1, the thread can sleep until the whole batch has completed.
fn new_ring() -> Option<IoUring> {
    let entries = ENTRIES as u32;
    let deferring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(entries);
    deferring.or_else(|_| IoUring::new(entries)).ok()
}

//! A [`Ring`] that the event loop drives, with no other thread.
//!
//! One task submits and reaps. It runs after the tasks that were ready with it, so all the reads that a turn of
//! the loop has asked for share one system call.

use std::future::poll_fn;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use super::ring::Ring;
use super::wave::{BUFFER_BYTES_MIN, Wave};

/// Bounds the extents in flight, and their memory in units of [`BUFFER_BYTES_MIN`]. Further waves wait, in order.
const DEPTH: usize = 256;

pub(super) struct Reactor {
    waves: mpsc::UnboundedSender<(Wave, Caller)>,
    room: Arc<Semaphore>,
}

type Caller = (oneshot::Sender<Wave>, OwnedSemaphorePermit);

struct Task {
    waves: mpsc::UnboundedReceiver<(Wave, Caller)>,
    readiness: AsyncFd<OwnedFd>,
    ring: Ring<Caller>,
    waves_in_flight: usize,
}

impl Reactor {
    /// `None` where io_uring is forbidden, or outside a tokio runtime.
    pub fn start() -> Option<Self> {
        let (runtime, ring) = (Handle::try_current().ok()?, Ring::for_event_loop(DEPTH)?);
        let readiness = ring.readiness().ok()?;
        let (sender, waves) = mpsc::unbounded_channel();
        let mut task = Task { waves, readiness, ring, waves_in_flight: 0 };
        runtime.spawn(tokio::task::unconstrained(poll_fn(move |cx| task.poll(cx))));
        Some(Self { waves: sender, room: Semaphore::new(DEPTH).into() })
    }

    /// Reads nothing once the ring has failed. The waves that were in it then get an error.
    pub async fn read(&self, wave: Wave) -> io::Result<Wave> {
        let units = wave.bytes().div_ceil(BUFFER_BYTES_MIN).clamp(wave.extents.len(), DEPTH);
        let room = self.room.clone().acquire_many_owned(units as u32).await;
        let (sender, finished) = oneshot::channel();
        match self.waves.send((wave, (sender, room.expect("the semaphore is never closed")))) {
            Ok(()) => finished.await.map_err(|_| io::Error::other("io_uring has failed")),
            Err(mpsc::error::SendError((wave, _))) => Ok(wave),
        }
    }
}

impl Task {
    /// Ends once the [`Reactor`] has been dropped, and nothing is in flight.
    fn poll(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let is_closed = loop {
            match self.waves.poll_recv(cx) {
                Poll::Ready(Some((wave, caller))) => self.ring.push(wave, caller),
                end => break end.is_ready(),
            }
            self.waves_in_flight += 1;
        };
        if self.ring.has_unsubmitted() {
            self.ring.submit(0)?;
        }
        if self.ring.has_unsubmitted() {
            cx.waker().wake_by_ref();
        }
        // Cleared first, so that a completion which comes during the reaping wakes the task again.
        while let Poll::Ready(ready) = self.readiness.poll_read_ready(cx) {
            ready?.clear_ready();
        }
        self.ring.reap(|wave, (caller, _room)| {
            self.waves_in_flight -= 1;
            _ = caller.send(wave);
        });
        if is_closed && self.waves_in_flight == 0 { Poll::Ready(Ok(())) } else { Poll::Pending }
    }
}

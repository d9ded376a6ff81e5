//! Sending in bulk without filling a queue in the network.
//!
//! TCP fills whatever queue a narrow link has, and heartbeats then wait in it. So a caller that asks for
//! much reports how many bytes it has read from the connection. The callee keeps only a *window* of bytes
//! on their way: it grows while reports come promptly, and shrinks when they show a queue.
//!
//! A report is a [`Kind::Credit`](crate::frame::Kind) under id zero, which no stream has. A callee paces
//! nothing until it gets one.
//!
//! Large requests are paced likewise. They follow a ping with the tag [`REPORTS`], and the callee
//! reports by pongs with that tag.
//!
//! A report is also late while either end waits for a core, and the link is then idle unless the window lasts
//! that long. So the delay that is allowed covers the *stalls* that each end has noticed in itself.
//!
//! On a long link the delay varies by itself, and the window would shrink for nothing. So a distant client
//! asks for no pacing, and a commit is paced only for a part of its five seconds.
//!
//! No connection is paced both ways, since each side's reports would wait behind its own window.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use ledgerline_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;

/// The tag of a ping that asks for reports, and of the pongs that bring them.
pub(crate) const REPORTS: u8 = 1;
/// A receiver reports whenever it has read this much more. So the least window must be twice that.
const REPORT_BYTES: u64 = 32 << 10;
/// 5 ms on a link of 100 Mbit/s, and 50 ms on one of 10.
pub(crate) const WINDOW_BYTES_MIN: u64 = 2 * REPORT_BYTES;
const WINDOW_BYTES_MAX: u64 = 16 << 20;
/// A report that takes this much longer than the quickest, and a quarter more, has met a queue.
const QUEUEING_MAX: Duration = Duration::from_millis(30);
/// The most that stalls may add to that. The sum stays under the least failure timeout.
const STALLS_MAX: Duration = Duration::from_millis(190);
/// A queue that lasts for this long is not of this connection's making, and counts as distance.
const QUEUE_TIME_MAX: Duration = Duration::from_secs(5);
/// After a pause, nothing shows any longer that the link can take much more than is on its way.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);
/// Writes that begin within this time are timed as one.
const BURST_TIME_MAX: Duration = Duration::from_millis(1);
/// What is left of a request after this long is sent at once.
const REQUEST_PACED_MAX: Duration = Duration::from_millis(1500);
/// A client that takes longer to connect is distant.
pub(crate) const NEAR_DIAL_MAX: Duration = QUEUEING_MAX;

/// How long this process's event loop is kept from running, time and again. Clones share the value.
#[derive(Clone, Default)]
pub struct Stall(Arc<AtomicU64>);

impl Stall {
    pub fn set(&self, stall: Duration) {
        self.0.store(stall.as_micros() as u64, Relaxed);
    }

    pub(crate) fn get(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }
}

/// All that the receiver has read, and its [`Stall`].
pub(crate) type Report = (u64, Duration);

/// The receiver's side: all that it has read, and how much of that the sender knows of, if it paces.
#[derive(Default)]
pub(crate) struct Reporter {
    read: u64,
    reported: Option<u64>,
}

impl Reporter {
    /// Returns the first report, unless that has been made.
    pub fn begin(&mut self) -> Option<u64> {
        self.reported.is_none().then(|| *self.reported.insert(self.read))
    }

    /// Makes no more reports. If the sender paces, returns a last one that it never gets ahead of.
    pub fn end(&mut self) -> Option<u64> {
        self.reported.replace(u64::MAX).and(self.reported)
    }

    /// Returns the report that is due, if any.
    pub fn on_read(&mut self, read: u64) -> Option<u64> {
        self.read = read;
        let reported =
            self.reported.as_mut().filter(|it| read.saturating_sub(**it) >= REPORT_BYTES)?;
        *reported = read;
        Some(read)
    }
}

/// One connection's window. Offsets count all that the sender has written to it.
#[derive(Default)]
pub(crate) struct Pacing {
    written: u64,
    /// The receiver's last report, if it makes any.
    read: Option<u64>,
    /// No report can be read at present, so none is waited for.
    is_suspended: bool,
    /// What else has come from the receiver while the writer has waited for its next report.
    bytes_before_report: u64,
    window_bytes: u64,
    /// The write that is being timed: where it begins, and when it was made.
    timed: Option<(u64, Instant)>,
    /// Whether a write has had to wait since the last one was timed.
    has_limited: bool,
    sends_requests: bool,
    /// When requests first had to wait, since the last flush.
    limited_since: Option<Instant>,
    quickest: Option<Duration>,
    /// Of both ends together.
    stalls: Duration,
    last_sample: Instant,
    last_prompt_sample: Instant,
    writer: Option<Waker>,
}

impl Pacing {
    pub fn is_on(&self) -> bool {
        self.read.is_some()
    }

    pub fn written_bytes(&self) -> u64 {
        self.written
    }

    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.is_suspended = is_suspended;
        self.writer.take().inspect(|writer| writer.wake_by_ref());
    }

    /// Paces what follows `offset`, up to which the receiver has yet to be asked for reports.
    pub fn expect_reports(&mut self, offset: u64) {
        (self.read, self.sends_requests) = (Some(offset), true);
    }

    /// The awaited report may be behind megabytes of requests. To send nothing until they have all come
    /// would look like a failure, so pacing stops until it is there.
    pub fn on_received(&mut self, bytes: usize) {
        if self.writer.is_some() {
            self.bytes_before_report += bytes as u64;
            if self.is_report_held_up() {
                self.writer.take().inspect(|writer| writer.wake_by_ref());
            }
        }
    }

    fn is_report_held_up(&self) -> bool {
        self.bytes_before_report >= WINDOW_BYTES_MIN
    }

    pub fn on_report(&mut self, (read, peers_stall): Report, own_stall: &Stall, now: Instant) {
        // A timer that falls into a stall is late by half of it, on average.
        self.stalls = STALLS_MAX.min(2 * (peers_stall.min(STALLS_MAX) + own_stall.get()));
        (self.read, self.bytes_before_report) = (Some(read), 0);
        if let Some((_, sent)) = self.timed.take_if(|(begin, _)| read > *begin) {
            self.on_sample(now - sent, now);
        }
        self.writer.take().inspect(|writer| writer.wake_by_ref());
    }

    fn on_sample(&mut self, took: Duration, now: Instant) {
        let is_fresh = now - self.last_prompt_sample < QUEUE_TIME_MAX;
        let quickest = self.quickest.filter(|_| is_fresh).map_or(took, |it| it.min(took));
        (self.quickest, self.last_sample) = (Some(quickest), now);
        let limit = (quickest + quickest / 4).max(self.stalls) + QUEUEING_MAX;
        if took <= limit {
            self.last_prompt_sample = now;
        }
        // Stalls leave time for few round trips.
        let growth_max = if self.stalls > QUEUEING_MAX { 3.0 } else { 2.0 };
        let growth_max = if std::mem::take(&mut self.has_limited) { growth_max } else { 1.0 };
        // To grow by that blindly would overshoot, and make a queue of twice the limit.
        let factor = limit.div_duration_f64(took).clamp(0.5, growth_max);
        self.window_bytes = WINDOW_BYTES_MAX.min((self.window_bytes as f64 * factor) as u64);
    }

    fn unread_bytes(&self) -> u64 {
        self.read.map_or(0, |read| self.written.saturating_sub(read))
    }

    /// How much may be on its way.
    pub fn window_bytes(&mut self, now: impl FnOnce() -> Instant) -> u64 {
        if self.timed.is_none() && now() - self.last_sample > FORGOTTEN_AFTER {
            // Small writes are not timed, but on a long link many are on their way.
            self.window_bytes = self.window_bytes.min(2 * self.unread_bytes() + WINDOW_BYTES_MIN);
        }
        self.window_bytes = self.window_bytes.max(WINDOW_BYTES_MIN);
        self.window_bytes
    }

    /// How much of `bytes` may be written now. It is all, nothing, or enough to be reported.
    fn room_for(&mut self, bytes: usize, now: impl Fn() -> Instant) -> usize {
        if !self.is_on() || self.is_suspended || self.is_report_held_up() {
            return bytes;
        }
        let room = self.window_bytes(&now).saturating_sub(self.unread_bytes());
        // Pieces are queued only as their replies come, which can be after a report has widened the window.
        self.has_limited |= self.sends_requests && room < bytes as u64 + self.window_bytes / 2;
        if room >= bytes as u64 {
            return bytes;
        }
        self.has_limited = true;
        if self.sends_requests
            && now() - *self.limited_since.get_or_insert_with(&now) > REQUEST_PACED_MAX
        {
            return bytes;
        }
        if room >= REPORT_BYTES { room as usize } else { 0 }
    }

    /// A window beyond what the socket takes would queue requests here, where no report shows them.
    fn on_socket_full(&mut self) {
        if self.sends_requests {
            self.window_bytes = self.window_bytes.min(self.unread_bytes() + WINDOW_BYTES_MIN);
        }
    }

    /// Only a write that is sure to be reported is timed. One on another thread may have been already.
    fn on_written(&mut self, bytes: usize, now: impl Fn() -> Instant) {
        let is_unread = self.read.is_some_and(|read| read <= self.written);
        // Of a burst of pieces, only the last shows the queue that they make.
        let is_due = |(_, began)| self.sends_requests && now() - began < BURST_TIME_MAX;
        if is_unread && self.timed.is_none_or(is_due) && bytes as u64 >= REPORT_BYTES {
            self.timed = Some((self.written, self.timed.map_or_else(&now, |(_, began)| began)));
        }
        self.written += bytes as u64;
    }
}

/// A socket that keeps to its window.
pub(crate) struct Paced<W> {
    pub socket: W,
    pub pacing: Arc<Mutex<Pacing>>,
    pub runtime: Runtime,
}

impl<W: AsyncWrite + Unpin> AsyncWrite for Paced<W> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { socket, pacing, runtime } = self.get_mut();
        let mut state = pacing.lock();
        let room = state.room_for(bytes.len(), || runtime.now());
        if room == 0 && !bytes.is_empty() {
            state.writer = Some(cx.waker().clone());
            drop(state);
            // TLS may be holding back the very bytes whose report is awaited.
            ready!(Pin::new(socket).poll_flush(cx))?;
            return Poll::Pending;
        }
        drop(state);
        let Poll::Ready(written) = Pin::new(socket).poll_write(cx, &bytes[..room])? else {
            pacing.lock().on_socket_full();
            return Poll::Pending;
        };
        pacing.lock().on_written(written, || runtime.now());
        Poll::Ready(Ok(written))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        if self.pacing.lock().is_on() {
            let first = slices.iter().find(|slice| !slice.is_empty());
            return self.poll_write(cx, first.map_or(&[], |slice| slice));
        }
        let Self { socket, pacing, runtime } = self.get_mut();
        let written = ready!(Pin::new(socket).poll_write_vectored(cx, slices))?;
        pacing.lock().on_written(written, || runtime.now());
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.pacing.lock().limited_since = None;
        Pin::new(&mut self.get_mut().socket).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after twenty round trips, of which all but the first wait 90 ms for the receiver.
    fn window_beside(peers_stall: Duration) -> u64 {
        let (mut pacing, mut now) = (Pacing::default(), Instant::default());
        pacing.expect_reports(0);
        for round in 0..20 {
            let room = pacing.room_for(1 << 30, || now);
            pacing.on_written(room, || now);
            pacing.limited_since = None;
            now = now + Duration::from_millis(if round == 0 { 1 } else { 90 });
            pacing.on_report((pacing.written, peers_stall), &Stall::default(), now);
        }
        pacing.window_bytes(|| now)
    }

    #[test]
    fn late_reports_shrink_the_window_unless_stalls_explain_them() {
        assert_eq!(window_beside(Duration::ZERO), WINDOW_BYTES_MIN);
        assert_eq!(window_beside(Duration::from_millis(80)), WINDOW_BYTES_MAX);
        assert_eq!(window_beside(Duration::MAX), WINDOW_BYTES_MAX);
    }

    /// Each is read a tenth of a second later.
    #[test]
    fn a_window_that_small_writes_use_is_not_forgotten() {
        let mut pacing = Pacing { window_bytes: 1 << 20, ..Pacing::default() };
        let stall = Stall::default();
        for step in 0..300 {
            let now = Instant::default() + Duration::from_millis(10 * step);
            pacing.on_report((pacing.written.saturating_sub(200_000), Duration::ZERO), &stall, now);
            assert_eq!(pacing.room_for(20_000, || now), 20_000);
            pacing.on_written(20_000, || now);
        }
        pacing.on_report((pacing.written, Duration::ZERO), &stall, Instant::default());
        let later = Instant::default() + Duration::from_secs(9);
        assert_eq!(pacing.room_for(1 << 20, || later) as u64, WINDOW_BYTES_MIN);
    }
}

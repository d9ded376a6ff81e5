//! A TCP forwarder that gives a local cluster the round trip of a real network.
//!
//! It listens at the nodes' public addresses, and passes every byte on, in either direction, half a
//! round trip after it came. Every connection ends at some node, so this delays clients and other
//! nodes alike. It runs in processes of its own, so that its work is not counted as the nodes'.
//!
//! Where it differs from a network: TCP itself sees a short round trip, so its windows open sooner,
//! and whoever dials a dead node is accepted and then closed, one round trip later, not refused.

mod connection;
pub mod loss;

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io::{self, ErrorKind},
    net::SocketAddr,
    os::fd::{AsRawFd, OwnedFd},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use connection::Connection;
use loss::Losses;
use mio::{Events, Interest, Poll, Token, Waker, event::Event, net::TcpListener, unix::SourceFd};
use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::Plan;

/// The detour itself takes time, which comes off the delay: that of the extra send, and of waking
/// twice, for the bytes and for the timer. Waking depends on the machine, so it is measured.
const SEND_TIME: Duration = Duration::from_micros(15);
const WAKE_TIME_MAX: Duration = Duration::from_micros(60);
const WAKE_TIME_STEP: Duration = Duration::from_nanos(500);
/// Bytes that are due this soon go now, which saves a sleep.
const TOLERANCE: Duration = Duration::from_micros(15);
const BACKLOG: i32 = 4096;
const READ_BYTES_MAX: usize = 256 << 10;

/// Below the listeners' tokens are those of connections, two for each.
const FIRST_LISTENER: usize = usize::MAX / 2;
const WAKE_UP: Token = Token(usize::MAX);

/// How much later than planned a forwarder has passed bytes on, since it started. A busy one is
/// late, and then the round trip is longer than it should be.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Lateness {
    pub chunks: u64,
    pub total: Duration,
}

/// One node's two addresses.
struct Route {
    listener: TcpListener,
    node: SocketAddr,
}

pub struct Forwarder {
    poll: Poll,
    timer: OwnedFd,
    timer_due: Option<Instant>,
    one_way: Duration,
    /// How long the forwarder takes to wake. It moves slowly toward the median lateness of
    /// deadlines.
    wake_time: Duration,
    routes: Vec<Route>,
    connections: Slab<Connection>,
    /// When to look at which connection. An entry that has outlived its connection is harmless.
    deadlines: BinaryHeap<Reverse<(Instant, usize)>>,
    losses: Losses,
    lateness: Arc<Mutex<Lateness>>,
    buffer: Vec<u8>,
}

impl Forwarder {
    /// Each route is the address to listen at, and that of the node behind it.
    pub fn bind(round_trip: Duration, routes: &[(SocketAddr, SocketAddr)]) -> Result<Self> {
        let poll = Poll::new()?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), WAKE_UP, Interest::READABLE)?;
        let bind = |(index, &(public, node)): (usize, &(SocketAddr, SocketAddr))| {
            let listener = TcpListener::bind(public);
            let mut listener = listener.with_context(|| format!("cannot listen on {public}"))?;
            socket2::SockRef::from(&listener).listen(BACKLOG)?;
            let token = Token(FIRST_LISTENER + index);
            poll.registry().register(&mut listener, token, Interest::READABLE)?;
            Ok(Route { listener, node })
        };
        Ok(Self {
            routes: routes.iter().enumerate().map(bind).collect::<Result<_>>()?,
            poll,
            timer,
            timer_due: None,
            one_way: (round_trip / 2).saturating_sub(SEND_TIME),
            wake_time: Duration::ZERO,
            connections: Slab::new(),
            deadlines: BinaryHeap::new(),
            losses: Losses::default(),
            lateness: Arc::default(),
            buffer: vec![0; READ_BYTES_MAX],
        })
    }

    pub fn lateness(&self) -> Arc<Mutex<Lateness>> {
        self.lateness.clone()
    }

    /// Forwards for ever, and loses packets as [`loss::set`] says for the cluster of `plan`.
    pub fn run(mut self, plan: Plan) -> Result<()> {
        let (sender, news) = mpsc::sync_channel(1);
        let waker = Waker::new(self.poll.registry(), WAKE_UP)?;
        let tell = move |losses| _ = sender.send(losses).map(|()| waker.wake());
        std::thread::spawn(move || loss::follow(&plan, tell));
        let mut events = Events::with_capacity(1024);
        loop {
            self.turn(&mut events)?;
            if let Ok(losses) = news.try_recv() {
                self.losses = losses;
                self.connections.iter_mut().try_for_each(|(_, it)| it.set_loss(&self.losses))?;
            }
        }
    }

    fn turn(&mut self, events: &mut Events) -> Result<()> {
        let timeout = self.set_timer()?;
        match self.poll.poll(events, timeout) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            outcome => outcome?,
        }
        let now = Instant::now();
        for event in events.iter().filter(|event| event.token() != WAKE_UP) {
            match event.token().0.checked_sub(FIRST_LISTENER) {
                Some(route) => self.accept(route, now).context("cannot accept a connection")?,
                None => self.on_ready(event, now),
            }
        }
        let now = Instant::now();
        while let Some(&Reverse((due, key))) = self.deadlines.peek()
            && due <= now + TOLERANCE
        {
            self.deadlines.pop();
            self.wake_time = match due + self.wake_time < now {
                true => WAKE_TIME_MAX.min(self.wake_time + WAKE_TIME_STEP),
                false => self.wake_time.saturating_sub(WAKE_TIME_STEP),
            };
            self.advance(key, now);
            let mut lateness = self.lateness.lock();
            lateness.chunks += 1;
            lateness.total += Instant::now().saturating_duration_since(due + self.wake_time);
        }
        Ok(())
    }

    /// Returns the timeout for the poll, whose own is in whole milliseconds.
    fn set_timer(&mut self) -> io::Result<Option<Duration>> {
        let Some(&Reverse((due, _))) = self.deadlines.peek() else { return Ok(None) };
        let wait = due.saturating_duration_since(Instant::now());
        if wait <= TOLERANCE {
            return Ok(Some(Duration::ZERO));
        }
        if self.timer_due.replace(due) != Some(due) {
            let it_value = wait.try_into().map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        }
        Ok(None)
    }

    fn accept(&mut self, route: usize, now: Instant) -> io::Result<()> {
        let Route { listener, node } = &self.routes[route];
        loop {
            let (caller, from) = match listener.accept() {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) => return Err(error),
            };
            let ends = (from, listener.local_addr()?);
            // The node would take any caller for the forwarder's user.
            if from.ip().is_loopback() && !ledgerline_runtime::real::is_own_users(from, ends.1)? {
                continue;
            }
            let mut connection = Connection::open(caller, ends, *node, now, self.one_way)?;
            connection.set_loss(&self.losses)?;
            let entry = self.connections.vacant_entry();
            connection
                .register(self.poll.registry(), [0, 1].map(|n| Token(2 * entry.key() + n)))?;
            entry.insert(connection);
        }
    }

    fn on_ready(&mut self, event: &Event, now: Instant) {
        let (key, side) = (event.token().0 / 2, event.token().0 % 2);
        if let Some(connection) = self.connections.get_mut(key) {
            connection.on_ready(side, event);
            self.advance(key, now);
        }
    }

    fn advance(&mut self, key: usize, now: Instant) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        connection.send_due(now + TOLERANCE);
        let remind = |due| self.deadlines.push(Reverse((due, key)));
        let due = now + self.one_way.saturating_sub(2 * self.wake_time);
        connection.receive(due, &mut self.buffer, remind);
        if connection.is_over() {
            self.connections.remove(key);
        }
    }
}

#[cfg(test)]
mod tests;

//! One forwarded connection: two sockets, and the bytes on their way between them.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice, Read, Write},
    net::{Shutdown, SocketAddr},
    time::{Duration, Instant},
};

use bytes::{Buf, Bytes};
use mio::{Interest, Registry, Token, event::Event, net::TcpStream};

use super::loss::{self, Ends, Losses};

/// The most bytes in flight, beyond which the sender is made to wait. It is about the largest
/// window of Linux's TCP.
const IN_FLIGHT_BYTES_MAX: usize = 4 << 20;
const CHUNKS_IN_ONE_WRITE_MAX: usize = 32;

pub struct Connection {
    /// The caller's side, then the node's.
    sides: [Side; 2],
    ends: Ends,
    loss_percent: f64,
}

/// A socket, and what is on its way to it. Readiness is edge-triggered, and so is remembered.
struct Side {
    socket: TcpStream,
    is_readable: bool,
    is_writable: bool,
    /// The peer has closed, so a short read does not prove that there is nothing more to learn.
    is_closing: bool,
    has_read_end: bool,
    has_written_end: bool,
    /// The chunks on their way, in order of arrival time. An empty chunk is the end of the stream.
    in_flight: VecDeque<(Instant, Bytes)>,
    in_flight_bytes: usize,
    /// When the first bytes could arrive, had TCP's handshake crossed the network.
    earliest: Instant,
}

impl Connection {
    pub fn open(
        caller: TcpStream,
        ends: Ends,
        node: SocketAddr,
        now: Instant,
        one_way: Duration,
    ) -> io::Result<Self> {
        let node = TcpStream::connect(node)?;
        let sides = [Side::new(caller, now + 4 * one_way), Side::new(node, now + 3 * one_way)];
        Ok(Self { sides, ends, loss_percent: 0.0 })
    }

    pub fn register(&mut self, registry: &Registry, tokens: [Token; 2]) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        let mut sides = self.sides.iter_mut().zip(tokens);
        sides.try_for_each(|(side, token)| registry.register(&mut side.socket, token, interest))
    }

    pub fn set_loss(&mut self, losses: &Losses) -> io::Result<()> {
        let percent = losses.percent_on(self.ends);
        if std::mem::replace(&mut self.loss_percent, percent) == percent {
            return Ok(());
        }
        self.sides.iter().try_for_each(|side| loss::drop_incoming(&side.socket, percent))
    }

    pub fn on_ready(&mut self, side: usize, event: &Event) {
        let side = &mut self.sides[side];
        side.is_closing |= event.is_read_closed() || event.is_error();
        side.is_readable |= event.is_readable() || side.is_closing;
        side.is_writable |= event.is_writable() || event.is_error();
    }

    pub fn send_due(&mut self, now: Instant) {
        self.sides.iter_mut().for_each(|side| side.send_due(now));
    }

    /// Takes what has arrived, to be sent at `due` or later. Tells `remind` each such time.
    pub fn receive(&mut self, due: Instant, buffer: &mut [u8], mut remind: impl FnMut(Instant)) {
        for _ in 0..2 {
            let [from, to] = &mut self.sides;
            while to.in_flight_bytes < IN_FLIGHT_BYTES_MAX
                && let Some(chunk) = from.read(buffer)
            {
                let due = due.max(to.earliest);
                to.in_flight_bytes += chunk.len();
                to.in_flight.push_back((due, chunk));
                remind(due);
            }
            self.sides.swap(0, 1);
        }
    }

    /// A side that has closed is taken to have stopped listening too, as our programs have. So a
    /// connection is over once one side's end has reached the other.
    pub fn is_over(&self) -> bool {
        self.sides.iter().any(|side| side.has_written_end)
    }
}

impl Side {
    fn new(socket: TcpStream, earliest: Instant) -> Self {
        // This fails only if the connection has, which the first read will show.
        _ = socket.set_nodelay(true);
        Self {
            socket,
            is_readable: false,
            is_writable: false,
            is_closing: false,
            has_read_end: false,
            has_written_end: false,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            earliest,
        }
    }

    /// An error counts as the end of the stream.
    fn read(&mut self, buffer: &mut [u8]) -> Option<Bytes> {
        if !self.is_readable || self.has_read_end {
            return None;
        }
        let count = match self.socket.read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_readable = false;
                return None;
            }
            outcome => outcome.unwrap_or(0),
        };
        self.has_read_end = count == 0;
        self.is_readable = count == buffer.len() || self.is_closing;
        Some(Bytes::copy_from_slice(&buffer[..count]))
    }

    fn send_due(&mut self, now: Instant) {
        while let Some((due, first)) = self.in_flight.front()
            && *due <= now
            && self.is_writable
        {
            if first.is_empty() {
                _ = self.socket.shutdown(Shutdown::Write);
                self.has_written_end = true;
                return;
            }
            let mut slices = [IoSlice::new(&[]); CHUNKS_IN_ONE_WRITE_MAX];
            let chunks = self.in_flight.iter().take_while(|(due, _)| *due <= now);
            let count = slices.iter_mut().zip(chunks).map(|(to, it)| *to = IoSlice::new(&it.1));
            let count = count.count();
            match self.socket.write_vectored(&slices[..count]) {
                Ok(written) => self.forget(written),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                // The peer has gone. The sender learns of it from the end of the opposite stream.
                Err(_) => self.forget(first.len()),
            }
        }
    }

    fn forget(&mut self, mut count: usize) {
        self.in_flight_bytes -= count;
        while count > 0 {
            let (_, first) = self.in_flight.front_mut().expect("only these bytes were written");
            let part = count.min(first.len());
            first.advance(part);
            count -= part;
            if first.is_empty() {
                self.in_flight.pop_front();
            }
        }
    }
}

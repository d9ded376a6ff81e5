//! The output of `ledgerline changes`, and how far its reader has got.
//!
//! A pipe takes many minutes of a quiet feed, so what is printed may be far ahead of what is read.
//! And what a reader has just taken from the pipe may still be in its buffer. So a position counts as
//! handled only once the reader has taken it, and has then come back for more.

use std::{
    collections::VecDeque,
    io::{self, BufWriter, Stdout, Write},
};

use ledgerline_client::Position;
use rustix::fs::{FileType, fstat};
use serde_json::Value;

pub struct FeedOutput {
    out: BufWriter<Stdout>,
    bytes_printed: u64,
    /// What the reader had taken at the last checkpoint.
    bytes_taken: u64,
    /// The checkpoints that are not yet handled, each after so many bytes. A full pipe bounds them.
    checkpoints: VecDeque<(u64, Position)>,
    handled: Position,
}

impl FeedOutput {
    pub fn new(start: Position) -> Self {
        let (out, checkpoints) = (BufWriter::new(io::stdout()), VecDeque::new());
        Self { out, bytes_printed: 0, bytes_taken: 0, checkpoints, handled: start }
    }

    pub fn print(&mut self, line: Value) -> io::Result<()> {
        let line = format!("{line}\n");
        self.bytes_printed += line.len() as u64;
        self.out.write_all(line.as_bytes())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }

    /// Notes that all up to `position` is printed. Returns the last position that the reader has handled.
    pub fn checkpoint(&mut self, position: Position) -> io::Result<Position> {
        self.flush()?;
        self.checkpoints.push_back((self.bytes_printed, position));
        let bytes_taken = self.bytes_printed.saturating_sub(bytes_unread()?);
        if bytes_taken > self.bytes_taken {
            let count = self.checkpoints.partition_point(|(end, _)| *end <= self.bytes_taken);
            self.handled =
                self.checkpoints.drain(..count).next_back().map_or(self.handled, |it| it.1);
            self.bytes_taken = bytes_taken;
        }
        Ok(self.handled)
    }
}

/// What standard output's reader has yet to take. A socket may report more than that.
#[allow(unsafe_code, reason = "rustix has no call for a socket's outgoing queue")]
fn bytes_unread() -> io::Result<u64> {
    let request = match FileType::from_raw_mode(fstat(io::stdout())?.st_mode) {
        FileType::Fifo => libc::FIONREAD,
        FileType::Socket => libc::TIOCOUTQ,
        _ => return Ok(0),
    };
    let mut bytes: libc::c_int = 0;
    // SAFETY: both requests write one `c_int`.
    match unsafe { libc::ioctl(libc::STDOUT_FILENO, request, &mut bytes) } {
        0 => Ok(bytes.unsigned_abs().into()),
        _ => Err(io::Error::last_os_error()),
    }
}

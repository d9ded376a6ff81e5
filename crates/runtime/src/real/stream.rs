//! The TCP stream under every connection, with or without TLS. It moves to the event loop of
//! whichever thread uses it, so one task must do both its reading and its writing.

use std::{
    cell::Cell,
    io,
    ops::Range,
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::{Handle, Id},
};

/// Four records of TLS. More gains little, and leaves the processor's cache.
const READ_AHEAD_BYTES: usize = 64 << 10;

thread_local! {
    /// A connection has a buffer only while unread bytes are in it, so quiet ones share this.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(super) struct Stream {
    /// `None` after a move has failed.
    tcp: Option<TcpStream>,
    event_loop: Id,
    /// How much may be read until the peer has proved who it is. One read may pass the limit.
    pub bytes_left: Option<usize>,
    /// rustls asks for at most one record at a time, and 4 kB at first. Leave this off for a client's
    /// connection: thousands may be kept waiting, and their unread bytes are in no budget.
    pub reads_ahead: bool,
    /// What has been read ahead, and where the rest of it lies.
    ahead: Option<(Vec<u8>, Range<usize>)>,
}

impl Stream {
    pub fn new(tcp: TcpStream) -> Self {
        let event_loop = Handle::current().id();
        Self { tcp: Some(tcp), event_loop, bytes_left: None, reads_ahead: false, ahead: None }
    }

    fn poll_read_ahead(&mut self, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (mut bytes, mut unread) = self.ahead.take().unwrap_or_else(|| (SPARE.take(), 0..0));
        let mut outcome = Poll::Ready(Ok(()));
        if unread.is_empty() {
            bytes.resize(READ_AHEAD_BYTES, 0);
            let mut room = ReadBuf::new(&mut bytes);
            outcome = self.tcp()?.poll_read(cx, &mut room);
            unread = 0..room.filled().len();
        }
        let taken = unread.len().min(buffer.remaining());
        buffer.put_slice(&bytes[unread.start..][..taken]);
        unread.start += taken;
        match unread.is_empty() {
            true => SPARE.set(bytes),
            false => self.ahead = Some((bytes, unread)),
        }
        outcome
    }

    fn tcp(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Ok(current) = Handle::try_current()
            && std::mem::replace(&mut self.event_loop, current.id()) != current.id()
        {
            self.tcp =
                self.tcp.take().and_then(|tcp| tcp.into_std().and_then(TcpStream::from_std).ok());
        }
        self.tcp.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::ConnectionAborted.into())
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.reads_ahead {
            return self.poll_read_ahead(cx, buffer);
        }
        if self.bytes_left == Some(0) {
            return Poll::Ready(Err(io::Error::other("its handshake is too long")));
        }
        let before = buffer.filled().len();
        ready!(self.tcp()?.poll_read(cx, buffer))?;
        let read = buffer.filled().len() - before;
        self.bytes_left = self.bytes_left.map(|left| left.saturating_sub(read));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.tcp()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.tcp()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.tcp()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.tcp()?.poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;

    #[test]
    fn streams_that_read_ahead_in_turn_get_their_own_bytes_in_order() {
        let tokio = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let sent_by =
            |writer: usize| Vec::from_iter((0..1 << 20).map(|at| (at % 251 + writer) as u8));
        tokio.block_on(async {
            let (listener, mut readers) =
                (TcpListener::bind("127.0.0.1:0").await.unwrap(), Vec::new());
            for bytes in (0..3).map(sent_by) {
                let mut writer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
                tokio::spawn(async move { writer.write_all(&bytes).await.unwrap() });
                let stream = Stream::new(listener.accept().await.unwrap().0);
                readers.push((Stream { reads_ahead: true, ..stream }, Vec::<u8>::new()));
            }
            let mut piece = vec![0; 2 * READ_AHEAD_BYTES];
            for size in [1, 4096, piece.len(), 16_389].into_iter().cycle() {
                let mut has_ended = true;
                for (stream, got) in &mut readers {
                    let count = stream.read(&mut piece[..size]).await.unwrap();
                    got.extend(&piece[..count]);
                    has_ended &= count == 0;
                }
                if has_ended {
                    break;
                }
            }
            for (writer, (stream, got)) in readers.iter().enumerate() {
                assert!(*got == sent_by(writer) && stream.ahead.is_none());
            }
        });
    }
}

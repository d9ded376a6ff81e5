//! The TCP stream under every connection, with or without TLS. It moves to the event loop of
//! whichever thread uses it, so one task must do both its reading and its writing.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    runtime::{Handle, Id},
};

pub(super) struct Stream {
    /// `None` after a move has failed.
    tcp: Option<TcpStream>,
    event_loop: Id,
    /// How much may be read until the peer has proved who it is. One read may pass the limit.
    pub bytes_left: Option<usize>,
}

impl Stream {
    pub fn new(tcp: TcpStream) -> Self {
        Self { tcp: Some(tcp), event_loop: Handle::current().id(), bytes_left: None }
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

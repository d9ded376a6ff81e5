//! TCP connections. Each side begins with eight bytes that say whether it goes on with TLS, so that
//! a mismatch is explained instead of looking like garbage. They grant nothing: a side that has a
//! certificate always insists on TLS.
//!
//! Until its handshake is over, a connection is a stranger's. Strangers get a few seconds and a
//! place in a bounded line, from which newcomers push the oldest, so no number of them can use up
//! a node's memory or keep others out.

use std::{collections::VecDeque, io, net::SocketAddr, task::Poll, time::Duration};

use futures::future::{BoxFuture, poll_fn};
use ledgerline_protocol::{Address, Trust};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    task::{AbortHandle, JoinSet},
};

use super::tls::{Tls, refused};
use crate::{Accepted, Listener, Socket};

const OPENING_PLAIN: [u8; 8] = *b"ledger:p";
const OPENING_TLS: [u8; 8] = *b"ledger:t";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const STRANGERS_MAX: usize = 2048;
const BACKLOG: u32 = 4096;
/// When accepting fails, as it does without file descriptors, trying again at once would spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(20);

/// Connects to a node. A failed handshake is [`io::ErrorKind::PermissionDenied`].
pub async fn connect(address: &Address, tls: Option<&Tls>) -> io::Result<Box<dyn Socket>> {
    let mut stream = TcpStream::connect(address.as_str()).await?;
    // Dialling a closed port on this machine can, rarely, connect a socket to itself.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    exchange_openings(&mut stream, tls).await?;
    match tls {
        Some(tls) => tls.connect(stream).await,
        None => Ok(Box::new(stream)),
    }
}

async fn handshake(mut stream: TcpStream, tls: Option<Tls>) -> io::Result<Accepted> {
    exchange_openings(&mut stream, tls.as_ref()).await?;
    match tls {
        Some(tls) => tls.accept(stream).await,
        None => Ok(Accepted { socket: Box::new(stream), trust: Trust::Node }),
    }
}

async fn exchange_openings(stream: &mut TcpStream, tls: Option<&Tls>) -> io::Result<()> {
    let ours = if tls.is_some() { OPENING_TLS } else { OPENING_PLAIN };
    let mut theirs = [0; 8];
    stream.set_nodelay(true)?;
    stream.write_all(&ours).await?;
    stream.read_exact(&mut theirs).await?;
    match theirs {
        _ if theirs == ours => Ok(()),
        OPENING_TLS => Err(refused(format!(
            "it requires TLS: put a certificate beside the cluster file as {}, or name one in {}",
            super::CERTIFICATE_FILE,
            super::CERTIFICATE_VARIABLE,
        ))),
        OPENING_PLAIN => Err(refused("it has no certificate, and this process requires TLS")),
        _ => Err(refused("it does not speak Ledgerline's protocol: check the cluster file")),
    }
}

/// A node's port. Without TLS, whoever can reach it is trusted as a node.
pub struct TcpListener {
    socket: tokio::net::TcpListener,
    tls: Option<Tls>,
    handshakes: JoinSet<Option<Accepted>>,
    /// The latest handshakes, finished or not, oldest first.
    line: VecDeque<AbortHandle>,
}

impl TcpListener {
    pub fn bind(address: SocketAddr, tls: Option<Tls>) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let socket = socket.listen(BACKLOG)?;
        Ok(Self { socket, tls, handshakes: JoinSet::new(), line: VecDeque::new() })
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn start_handshake(&mut self, stream: TcpStream, peer: SocketAddr) {
        let handshake =
            tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake(stream, self.tls.clone()));
        self.line.push_back(self.handshakes.spawn(async move {
            let outcome = handshake.await.unwrap_or_else(|late| Err(late.into()));
            outcome.inspect_err(|error| tracing::debug!(%peer, %error, "handshake failed")).ok()
        }));
        if self.line.len() > STRANGERS_MAX {
            self.line.pop_front().inspect(AbortHandle::abort);
        }
    }

    async fn next(&mut self) -> io::Result<Accepted> {
        poll_fn(|cx| {
            loop {
                while let Poll::Ready(Some(finished)) = self.handshakes.poll_join_next(cx) {
                    // A handle keeps all its task's memory.
                    while self.line.pop_front_if(|oldest| oldest.is_finished()).is_some() {}
                    if let Ok(Some(accepted)) = finished {
                        return Poll::Ready(Ok(accepted));
                    }
                }
                let (stream, peer) = std::task::ready!(self.socket.poll_accept(cx))?;
                self.start_handshake(stream, peer);
            }
        })
        .await
    }
}

impl Listener for TcpListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Accepted>> {
        Box::pin(async {
            loop {
                match self.next().await {
                    Ok(accepted) => return Ok(accepted),
                    Err(error) => tracing::warn!(%error, "cannot accept a connection"),
                }
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        })
    }
}

//! TCP connections. Each side begins with eight bytes that say whether it goes on with TLS, so that
//! a mismatch is explained instead of looking like garbage. They grant nothing: a side that has a
//! certificate always insists on TLS.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd, RawFd},
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, join_all},
    stream::FuturesUnordered,
};
use ledgerline_protocol::Address;
use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    time::timeout,
};

use super::{
    names::NAMES,
    packets::tcp_info,
    stream::Stream,
    tls::{Tls, refused},
};
use crate::Socket;

const OPENING_PLAIN: [u8; 8] = *b"ledger:p";
const OPENING_TLS: [u8; 8] = *b"ledger:t";
const OPENING_OTHER_USER: [u8; 8] = *b"ledger:u";
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(100);
/// For one address, they begin after 0, 100 and 300 ms.
const TRIES_MAX: u32 = 3;
/// Linux would take 4 MB of requests beyond what is on its way. Callers cannot see that queue, so they would add
/// to it, and a seal or a probe would wait behind it. This is 4 ms at 1 Gbit/s. Less costs more system calls.
const UNSENT_BYTES_MAX: u32 = 512 << 10;

/// Connects to a node. A failed handshake is [`io::ErrorKind::PermissionDenied`].
pub async fn connect(address: &Address, tls: Option<&Tls>) -> io::Result<Box<dyn Socket>> {
    Ok(dial(address).await?.shake_hands(tls).await?.socket)
}

pub(super) struct Connected {
    pub socket: Box<dyn Socket>,
    /// The one that the socket owns.
    pub descriptor: RawFd,
    /// Tells, perhaps seconds later, whether its name no longer has the address that was dialled.
    pub has_moved: BoxFuture<'static, bool>,
}

/// Waits only for the other machine's kernel, and not for its process.
pub(super) async fn is_listening(address: &Address) -> bool {
    let Ok(addresses) = NAMES.look_up(address).addresses().await else { return false };
    connect_to_any(addresses, TcpStream::connect).await.is_ok()
}

/// Whether each address at which a node of that name would listen is a free port of this machine.
pub(super) async fn is_closed(address: &Address) -> bool {
    let Ok(mut addresses) = NAMES.look_up(address).addresses().await else { return false };
    let is_ipv4 = addresses.iter().any(SocketAddr::is_ipv4);
    addresses.retain(|it| it.is_ipv4() == is_ipv4);
    let resets = join_all(addresses.iter().copied().map(is_reset)).await;
    let mut signs = resets.into_iter().chain(addresses.into_iter().map(is_free_here));
    signs.all(|it| matches!(it, Ok(true)))
}

/// A firewall can forge a reset, but not the outcome of a bind. A machine may be set to let any address be bound, so
/// the route must lead to this machine too.
fn is_free_here(address: SocketAddr) -> io::Result<bool> {
    let any = if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" };
    let route = std::net::UdpSocket::bind(any)?;
    route.connect(address)?;
    let socket = socket_for(address)?;
    // With this only a listener is in the way, and a node that starts meanwhile can bind.
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(address.ip().is_loopback() || route.local_addr()?.ip() == address.ip())
}

fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// A firewall's "port unreachable" gives the same error as a kernel's reset, but is no TCP segment.
async fn is_reset(address: SocketAddr) -> io::Result<bool> {
    let socket = socket_for(address)?;
    let kept_open = socket.as_fd().try_clone_to_owned()?;
    let outcome = socket.connect(address).await;
    Ok(outcome.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
        && tcp_info(kept_open.as_raw_fd()).tcpi_segs_in > 0)
}

/// A connection that the other machine's kernel has accepted.
pub(super) struct Established {
    stream: TcpStream,
    has_moved: BoxFuture<'static, bool>,
}

pub(super) async fn dial(address: &Address) -> io::Result<Established> {
    let mut look_up = NAMES.look_up(address);
    let (stream, dialled) = connect_to_any(look_up.addresses().await?, TcpStream::connect).await?;
    // Dialling a closed port on this machine can, rarely, connect a socket to itself.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    // Some sandboxes lack the option, and work without it.
    _ = SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX);
    Ok(Established { stream, has_moved: Box::pin(look_up.has_left(dialled)) })
}

impl Established {
    pub async fn shake_hands(self, tls: Option<&Tls>) -> io::Result<Connected> {
        let Self { mut stream, has_moved } = self;
        exchange_openings(&mut stream, tls).await?;
        let descriptor = stream.as_raw_fd();
        let socket = match tls {
            Some(tls) => tls.connect(stream).await?,
            None => Box::new(Stream::new(stream)),
        };
        Ok(Connected { socket, descriptor, has_moved })
    }
}

/// Tries each address once the one before has failed, or has been silent for a moment.
///
/// Linux repeats a lost first packet only after a second, by when the peer has been taken for
/// unreachable. So an address that stays silent is tried again, beside the earlier attempts.
async fn connect_to_any<S, F: Future<Output = io::Result<S>>>(
    addresses: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<(S, SocketAddr)> {
    let attempt = |(address, _)| connect(address).map(move |outcome| (address, outcome));
    let mut due = VecDeque::from_iter(addresses.into_iter().map(|address| (address, 0)));
    let mut attempts = FuturesUnordered::new();
    loop {
        let next = due.pop_front();
        attempts.extend(next.map(attempt));
        due.extend(next.map(|(address, tries)| (address, tries + 1)).filter(|it| it.1 < TRIES_MAX));
        let outcome = match due.front() {
            None => attempts.next().await,
            Some(&(_, tries)) => {
                let pause = NEXT_ADDRESS_AFTER * tries.max(1);
                timeout(pause, attempts.next()).await.unwrap_or(None)
            }
        };
        match outcome {
            Some((address, Ok(stream))) => return Ok((stream, address)),
            Some((failed, Err(error))) => {
                due.retain(|(address, _)| *address != failed);
                if attempts.is_empty() && due.is_empty() {
                    return Err(error);
                }
            }
            None => assert!(attempts.len() + due.len() > 0, "there was no address to dial"),
        }
    }
}

pub(super) async fn exchange_openings(stream: &mut TcpStream, tls: Option<&Tls>) -> io::Result<()> {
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
        OPENING_OTHER_USER => Err(refused(
            "without TLS it admits only its own user and root: use TLS, or start it with --insecure",
        )),
        _ => Err(refused("it does not speak Ledgerline's protocol: check the cluster file")),
    }
}

pub(super) async fn refuse_user(mut stream: TcpStream) -> io::Error {
    _ = stream.write_all(&OPENING_OTHER_USER).await;
    // To close with the caller's opening unread would reset the connection.
    _ = stream.read_exact(&mut [0; 8]).await;
    refused("the caller is another user")
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[test]
    fn an_address_that_is_silent_does_not_keep_the_next_from_being_tried() {
        let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        tokio.block_on(async {
            // The kernel ignores callers of a port whose backlog is full.
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            let (silent, good) =
                (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
            let addresses = [&silent, &good].map(|it| it.local_addr().unwrap());
            let mut backlog = Vec::new();
            while let Ok(stream) =
                timeout(NEXT_ADDRESS_AFTER, TcpStream::connect(addresses[0])).await
            {
                backlog.push(stream);
            }
            let connected = connect_to_any(addresses.into(), TcpStream::connect);
            timeout(Duration::from_secs(60), connected).await.unwrap().unwrap();
        });
    }

    #[test]
    fn the_kernel_takes_little_that_a_peer_does_not_read() {
        let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        tokio.block_on(async {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_recv_buffer_size(64 << 10).unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            let deaf = socket.listen(1).unwrap();
            let address = Address::new(deaf.local_addr().unwrap().to_string());
            let stream = dial(&address).await.unwrap().stream;
            let (socket, block) = (SockRef::from(&stream), [0; 16 << 10]);
            let taken: usize = std::iter::from_fn(|| socket.send(&block).ok()).sum();
            assert!((1..1 << 20).contains(&taken), "it took {taken} bytes");
        });
    }

    #[test]
    fn an_address_is_tried_again_if_it_is_silent_and_not_if_it_refuses() {
        let (addresses, tries) = (vec![([127, 0, 0, 1], 1).into()], &std::cell::Cell::new(0));
        let lose_two = async |_| match tries.replace(tries.get() + 1) {
            0 | 1 => std::future::pending().await,
            _ => Ok(()),
        };
        let refuse = async |_| {
            tries.update(|it| it + 1);
            Err::<(), _>(io::ErrorKind::ConnectionRefused.into())
        };
        let tokio = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        tokio.block_on(async {
            let connected = connect_to_any(addresses.clone(), lose_two);
            timeout(Duration::from_secs(30), connected).await.unwrap().unwrap();
            connect_to_any(addresses, refuse).await.unwrap_err();
        });
        assert_eq!(tries.get(), 4);
    }
}

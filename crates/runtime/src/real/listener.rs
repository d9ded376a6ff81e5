//! A node's port.
//!
//! Until its handshake is over, a connection is a stranger's, and a stranger can make us sign an
//! answer for the price of sending a few hundred bytes. So handshakes have a thread of their own,
//! which yields to the node's, and connections that are already open never notice them.
//!
//! Strangers get a few seconds, a few kilobytes, and a place in their own address's line. The lines take [`Turns`] to
//! begin a handshake. When they are full, a newcomer pushes out the oldest of the longest. So no
//! number of strangers can use up a node's memory or descriptors, and those at one address keep out
//! no other.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use futures::future::BoxFuture;
use ledgerline_protocol::{Trust, metrics::ClientName};
use rustix::process::{Resource, getrlimit};
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::mpsc,
    task::AbortHandle,
};
use tokio_rustls::TlsStream;

use super::{
    handshake_turns::Turns,
    local_user::is_own_users,
    stream::Stream,
    tcp::{exchange_openings, refuse_user},
    tls::{Tls, public_key, tenant_of},
};
use crate::{Accepted, ClientId, Listener, Socket, race};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const UNIDENTIFIED_MAX: usize = 2048;
/// Strangers get no more than this part of the limit on descriptors.
const DESCRIPTORS_DIVISOR: u64 = 8;
const BACKLOG: u32 = 4096;
/// When accepting fails, as it does without file descriptors, trying again at once would spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(20);
/// The handshake thread's niceness. On a core that it shares with the node's thread, this leaves
/// the node three quarters.
const NICENESS: i32 = 5;

/// A node's listening socket. Without TLS, whoever it admits is trusted as a node.
pub struct TcpListener {
    address: SocketAddr,
    admitted: mpsc::Receiver<(Admitted, IpAddr)>,
    /// The handshake thread, which ends once `admitted` is closed.
    thread: Option<JoinHandle<()>>,
}

/// Who gets past the handshake.
#[derive(Clone)]
enum Callers {
    Anybody,
    OwnUser,
    Certified(Tls),
}

/// A connection after its handshake.
enum Admitted {
    Plain(Stream),
    Tls(Box<TlsStream<Stream>>, Trust),
}

struct Unidentified {
    lines: BTreeMap<IpAddr, Line>,
    count: usize,
    count_max: usize,
}

#[derive(Default)]
struct Line {
    /// The latest handshakes, finished or not, oldest first.
    handshakes: VecDeque<AbortHandle>,
    turns: Arc<Turns>,
}

impl TcpListener {
    pub fn bind(address: SocketAddr, tls: Option<Tls>) -> io::Result<Self> {
        Self::bind_for(address, tls.map_or(Callers::Anybody, Callers::Certified))
    }

    /// Without TLS, for only the processes on this machine of this one's user, or of root.
    pub fn bind_for_own_user(address: SocketAddr) -> io::Result<Self> {
        Self::bind_for(address, Callers::OwnUser)
    }

    fn bind_for(address: SocketAddr, callers: Callers) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let socket = socket.listen(BACKLOG)?.into_std()?;
        let address = socket.local_addr()?;
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let count_max = ((descriptors / DESCRIPTORS_DIVISOR) as usize).clamp(2, UNIDENTIFIED_MAX);
        let unidentified = Unidentified { lines: BTreeMap::new(), count: 0, count_max };
        let (sender, admitted) = mpsc::channel(count_max / 2);
        let thread = thread::Builder::new().name("handshakes".into()).spawn(move || {
            // On Linux, `nice` changes this thread alone.
            _ = rustix::process::nice(NICENESS);
            let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let served = tokio.and_then(|tokio| {
                tokio.block_on(race(admit(socket, callers, unidentified, &sender), async {
                    sender.closed().await;
                    Ok(())
                }))
            });
            if let Err(error) = served {
                tracing::error!(%error, "cannot accept connections");
            }
        })?;
        Ok(Self { address, admitted, thread: Some(thread) })
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }
}

impl Listener for TcpListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Accepted>> {
        Box::pin(async {
            let ended = || io::Error::other("the thread for handshakes has ended");
            let (admitted, host) = self.admitted.recv().await.ok_or_else(ended)?;
            let mut tenant = None;
            let (socket, trust, client): (Box<dyn Socket>, _, _) = match admitted {
                Admitted::Plain(stream) => (Box::new(stream), Trust::Node, identify(&[], host)),
                Admitted::Tls(socket, trust) => {
                    let client = match (trust, socket.get_ref().1.peer_certificates()) {
                        (Trust::Node, _) | (_, None | Some([])) => ClientId::NODES,
                        (_, Some([certificate, ..])) => {
                            tenant = tenant_of(certificate)?;
                            identify(&public_key(certificate)?, host)
                        }
                    };
                    (socket, trust, client)
                }
            };
            let client = tenant.as_deref().map_or(client, ClientId::of_tenant);
            Ok(Accepted {
                socket,
                trust,
                client,
                name: ClientName { tenant, host: host.to_string(), tag: None },
            })
        })
    }
}

/// The port is free when this returns.
impl Drop for TcpListener {
    fn drop(&mut self) {
        self.admitted.close();
        self.thread.take().map(JoinHandle::join);
    }
}

fn identify(public_key: &[u8], host: IpAddr) -> ClientId {
    ClientId(BuildHasherDefault::<DefaultHasher>::new().hash_one((public_key, host)))
}

async fn admit(
    socket: std::net::TcpListener,
    callers: Callers,
    mut unidentified: Unidentified,
    admitted: &mpsc::Sender<(Admitted, IpAddr)>,
) -> io::Result<()> {
    let socket = tokio::net::TcpListener::from_std(socket)?;
    loop {
        let (stream, peer) = match socket.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        let (line, admitted) = (unidentified.make_room(peer.ip()), admitted.clone());
        let handshake = handshake(stream, callers.clone(), line.turns.clone());
        let task = tokio::spawn(async move {
            let outcome = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
            match outcome.unwrap_or_else(|late| Err(late.into())) {
                Ok(connection) => _ = admitted.send((connection, peer.ip())).await,
                Err(error) => tracing::debug!(%peer, %error, "handshake failed"),
            }
        });
        line.handshakes.push_back(task.abort_handle());
    }
}

async fn handshake(
    mut stream: TcpStream,
    callers: Callers,
    turns: Arc<Turns>,
) -> io::Result<Admitted> {
    let tls = match callers {
        Callers::Certified(tls) => Some(tls),
        Callers::OwnUser if !is_from_own_user(&stream)? => return Err(refuse_user(stream).await),
        Callers::OwnUser | Callers::Anybody => None,
    };
    exchange_openings(&mut stream, tls.as_ref()).await?;
    let Some(tls) = tls else { return Ok(Admitted::Plain(Stream::new(stream))) };
    turns.take(&stream).await?;
    let (stream, trust) = tls.accept(stream).await?;
    Ok(Admitted::Tls(Box::new(stream), trust))
}

fn is_from_own_user(stream: &TcpStream) -> io::Result<bool> {
    is_own_users(stream.peer_addr()?, stream.local_addr()?).inspect_err(|error| {
        tracing::warn!(%error, "cannot tell which user has called: use TLS, or --insecure");
    })
}

impl Unidentified {
    /// Makes room for one more handshake, and returns the queue of its address.
    fn make_room(&mut self, address: IpAddr) -> &mut Line {
        // Drop the handles of finished handshakes, since a handle keeps all its task's memory.
        self.lines.retain(|_, line| {
            while line.handshakes.pop_front_if(|oldest| oldest.is_finished()).is_some() {
                self.count -= 1;
            }
            !line.handshakes.is_empty()
        });
        let longest = self.lines.values_mut().max_by_key(|line| line.handshakes.len());
        match longest.filter(|_| self.count == self.count_max) {
            Some(line) => _ = line.handshakes.pop_front().inspect(AbortHandle::abort),
            None => self.count += 1,
        }
        self.lines.entry(address).or_default()
    }
}

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    io,
};

use futures::future::BoxFuture;
use ledgerline_protocol::{Trust, metrics::ClientName};
use tokio::io::{AsyncRead, AsyncWrite};

/// An ordered byte stream, which may end at any point. Dropping it closes it.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// The half of a new connection that needs the peer's process.
pub type Handshake = BoxFuture<'static, io::Result<Box<dyn Socket>>>;

/// Tells one client from another, however many connections each opens: a hash of its certificate's
/// key, if any, and of its host. All of a tenant's certificates and hosts are one client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    /// All who have a node's certificate, and so every request that a node relays.
    pub const NODES: Self = Self(0);

    pub fn of_tenant(name: &str) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::new().hash_one(name))
    }
}

pub struct Accepted {
    pub socket: Box<dyn Socket>,
    pub trust: Trust,
    pub client: ClientId,
    pub name: ClientName,
}

pub trait Listener: Send {
    /// The next connection whose handshake has succeeded. Safe to cancel.
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Accepted>>;
}

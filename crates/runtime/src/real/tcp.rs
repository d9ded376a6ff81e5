//! TCP connections. Each side begins with eight bytes that say whether it goes on with TLS, so that
//! a mismatch is explained instead of looking like garbage. They grant nothing: a side that has a
//! certificate always insists on TLS.

use std::{
    io,
    os::fd::{AsRawFd, RawFd},
};

use ledgerline_protocol::Address;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::tls::{Tls, refused};
use crate::Socket;

const OPENING_PLAIN: [u8; 8] = *b"ledger:p";
const OPENING_TLS: [u8; 8] = *b"ledger:t";

/// Connects to a node. A failed handshake is [`io::ErrorKind::PermissionDenied`].
pub async fn connect(address: &Address, tls: Option<&Tls>) -> io::Result<Box<dyn Socket>> {
    Ok(dial(address, tls).await?.1)
}

/// As [`connect`], with the descriptor that the socket owns.
pub(super) async fn dial(
    address: &Address,
    tls: Option<&Tls>,
) -> io::Result<(RawFd, Box<dyn Socket>)> {
    let mut stream = TcpStream::connect(address.as_str()).await?;
    // Dialling a closed port on this machine can, rarely, connect a socket to itself.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(io::ErrorKind::ConnectionRefused.into());
    }
    exchange_openings(&mut stream, tls).await?;
    let descriptor = stream.as_raw_fd();
    match tls {
        Some(tls) => Ok((descriptor, tls.connect(stream).await?)),
        None => Ok((descriptor, Box::new(stream))),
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
        _ => Err(refused("it does not speak Ledgerline's protocol: check the cluster file")),
    }
}

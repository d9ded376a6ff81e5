//! Whose socket is at the other end of a connection within this machine. The kernel tells: see `sock_diag(7)`.

use std::{
    io::{self, Read},
    net::{IpAddr, SocketAddr},
};

use socket2::{Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const TCP_ESTABLISHED: u8 = 1;
/// A `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// Offsets in the reply, which is a `nlmsghdr` and an `inet_diag_msg`.
const KIND_AT: usize = 4;
const STATE_AT: usize = 17;
const USER_AT: usize = 80;

/// Whether the socket that has called `own` from `peer` is open, and belongs to this process's user or to root.
pub fn is_own_users(peer: SocketAddr, own: SocketAddr) -> io::Result<bool> {
    let protocol = Some(libc::NETLINK_SOCK_DIAG.into());
    let mut kernel = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM, protocol)?;
    kernel.send(&request(peer, own))?;
    let mut reply = [0; 256];
    let length = kernel.read(&mut reply)?;
    let users = [0, rustix::process::geteuid().as_raw()].map(u32::to_ne_bytes);
    // The kernel gives root as the owner of a socket that has been closed.
    Ok(length >= USER_AT + 4
        && reply[KIND_AT..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes())
        && reply[STATE_AT] == TCP_ESTABLISHED
        && users.iter().any(|user| reply[USER_AT..].starts_with(user)))
}

fn request(source: SocketAddr, destination: SocketAddr) -> Vec<u8> {
    let family = if source.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let host = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().into(),
    };
    let (sequence_and_port, any_state, any_interface, no_cookie) =
        ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &sequence_and_port,
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &any_state,
        &source.port().to_be_bytes(),
        &destination.port().to_be_bytes(),
        &host(source),
        &host(destination),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_socket_counts_as_its_users_only_while_it_is_open() {
        // A machine may lack IPv6.
        let listeners = ["127.0.0.1:0", "[::1]:0"].map(TcpListener::bind);
        assert!(listeners[0].is_ok());
        for listener in listeners.into_iter().flatten() {
            let own = listener.local_addr().unwrap();
            let caller = TcpStream::connect(own).unwrap();
            let (_accepted, peer) = listener.accept().unwrap();
            assert!(is_own_users(peer, own).unwrap());
            caller.shutdown(std::net::Shutdown::Both).unwrap();
            drop(caller);
            assert!(!is_own_users(peer, own).unwrap());
        }
    }
}

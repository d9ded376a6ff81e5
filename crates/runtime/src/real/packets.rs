//! The kernel's count of the packets that a dialled connection has sent and lost.

use std::{
    collections::BTreeMap,
    io,
    os::fd::RawFd,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use futures::{
    FutureExt,
    future::{BoxFuture, Fuse},
};
use ledgerline_protocol::{Address, status::Packets};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::tcp::Connected;
use crate::Socket;

/// The open connections to each address.
#[derive(Clone, Default)]
pub struct Dialled(Arc<Mutex<BTreeMap<Address, Vec<RawFd>>>>);

impl Dialled {
    pub(super) fn list(&self, address: Address, connected: Connected) -> Box<dyn Socket> {
        let Connected { socket, descriptor, has_moved } = connected;
        self.0.lock().entry(address.clone()).or_default().push(descriptor);
        let has_moved = has_moved.fuse();
        Box::new(Listed { dialled: self.clone(), address, descriptor, socket, has_moved })
    }

    pub fn packets_to(&self, address: &Address) -> Packets {
        // The lock is held meanwhile, which keeps the descriptors open.
        let dialled = self.0.lock();
        let counts =
            dialled.get(address).into_iter().flatten().map(|&descriptor| count(descriptor));
        counts.fold(Packets::default(), |sum, it| Packets {
            sent: sum.sent.wrapping_add(it.sent),
            lost: sum.lost.wrapping_add(it.lost),
        })
    }

    pub fn packet_bytes_to(&self, address: &Address) -> usize {
        let size = |&descriptor| tcp_info(descriptor).tcpi_snd_mss as usize;
        self.0.lock().get(address).and_then(|open| open.iter().map(size).max()).unwrap_or(0)
    }
}

#[allow(unsafe_code, reason = "no safe wrapper offers TCP_INFO")]
pub(super) fn tcp_info(descriptor: RawFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the kernel writes at most `length` bytes of it.
    // What an old kernel or a failure leaves unwritten stays zero.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length);
        info
    }
}

fn count(descriptor: RawFd) -> Packets {
    let info = tcp_info(descriptor);
    // A packet that the receiver reports as a duplicate was only late.
    Packets {
        sent: info.tcpi_data_segs_out,
        lost: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups),
    }
}

/// A socket that takes itself off the list before it closes.
struct Listed {
    dialled: Dialled,
    address: Address,
    descriptor: RawFd,
    socket: Box<dyn Socket>,
    has_moved: Fuse<BoxFuture<'static, bool>>,
}

impl Drop for Listed {
    fn drop(&mut self) {
        let mut dialled = self.dialled.0.lock();
        let open = dialled.get_mut(&self.address).expect("it is listed while it is open");
        // A failed move between threads closes a socket early, so its number may be listed twice.
        let place = open.iter().position(|&descriptor| descriptor == self.descriptor);
        open.swap_remove(place.expect("it is listed until it is dropped"));
        if open.is_empty() {
            dialled.remove(&self.address);
        }
    }
}

impl AsyncRead for Listed {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.has_moved.poll_unpin(cx) == Poll::Ready(true) {
            return Poll::Ready(Err(io::Error::other("its name has another address by now")));
        }
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Listed {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

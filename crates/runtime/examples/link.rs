//! Measures one connection by itself, between two processes. `journal/sockets.md` has figures.
//!
//!     link receive ADDRESS [CERTIFICATE]
//!     link flood|burst ADDRESS [CERTIFICATE]
//!
//! `flood` writes whenever the socket has room, as a stream does. `burst` queues 4 MB five times a second, as a
//! proxy may. Both sides must have the same clock.
#![allow(clippy::disallowed_methods, reason = "it measures real sockets")]

use std::{env, io, path::Path, time::Duration};

use ledgerline_protocol::Address;
use ledgerline_runtime::{
    Listener, Runtime, Socket,
    real::{self, TcpListener, Tls},
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Each block begins with the time at which it was queued, and so serves as a probe.
const BLOCK_BYTES: usize = 64 << 10;
const BURST_BLOCKS: usize = 64;
const BURST_INTERVAL: Duration = Duration::from_millis(200);
const LENGTH: Duration = Duration::from_secs(2);

fn main() -> io::Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [mode, address, certificate @ ..] = &arguments[..] else {
        return Err(io::Error::other("expected receive, flood or burst, and an address"));
    };
    let tls = certificate.first().map(|path| Tls::load(Path::new(path))).transpose()?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let runtime = real::runtime(tls.clone());
        let bytes = if mode == "receive" {
            let mut listener = TcpListener::bind(address.parse().map_err(io::Error::other)?, tls)?;
            receive(&runtime, listener.accept().await?.socket).await
        } else {
            let socket = real::connect(&Address::new(address), tls.as_ref()).await?;
            send(&runtime, socket, mode == "burst").await?
        };
        let (megabytes, cpu) = (bytes as f64 / 1e6, runtime.usage().cpu.as_secs_f64());
        println!("{mode}: {megabytes:.0} MB, each for {:.0} µs of CPU", 1e6 * cpu / megabytes);
        Ok(())
    })
}

async fn send(runtime: &Runtime, mut socket: Box<dyn Socket>, bursts: bool) -> io::Result<usize> {
    let (mut block, mut sent, end) = (vec![0; BLOCK_BYTES], 0, runtime.now() + LENGTH);
    while runtime.now() < end {
        let next_burst = runtime.sleep(BURST_INTERVAL * bursts.into());
        block[..8].copy_from_slice(&(runtime.unix_time().as_micros() as u64).to_le_bytes());
        for _ in 0..if bursts { BURST_BLOCKS } else { 1 } {
            socket.write_all(&block).await?;
            sent += BLOCK_BYTES;
        }
        socket.flush().await?;
        if bursts {
            next_burst.await;
        }
    }
    socket.shutdown().await?;
    Ok(sent)
}

async fn receive(runtime: &Runtime, mut socket: Box<dyn Socket>) -> usize {
    let (mut block, mut delays) = (vec![0; BLOCK_BYTES], Vec::new());
    while socket.read_exact(&mut block).await.is_ok() {
        let queued = u64::from_le_bytes(*block.first_chunk().expect("a block has a time"));
        delays.push(runtime.unix_time().saturating_sub(Duration::from_micros(queued)));
    }
    delays.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| delays[delays.len() * percent / 100]);
    println!("a probe took {median:.1?} at the median, and {p99:.1?} at p99");
    delays.len() * BLOCK_BYTES
}

//! Either end of a connection, with the input as all that the other end sends.

use std::{
    io::{self, Cursor},
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, pending, ready},
};
use ledgerline_protocol::{
    Address, ClusterId, Trust, codec,
    messages::{
        Request,
        control::{FollowView, GetStatus, Learn},
        proxy::Commit,
        storage::Watch,
    },
};
use ledgerline_rpc::{ClusterIdentity, Incoming, Intake, Rpc};
use ledgerline_runtime::{Accepted, Environment, Instant, Runtime, Socket, Usage};
use parking_lot::Mutex;

const CLUSTER: ClusterId = ClusterId(1);
/// A connection whose input has ended must end too, having yielded at most this often.
const POLLS_MAX: usize = 10_000;

pub fn callee(input: &[u8]) {
    let hello = [&[0; 10][..], &codec::encode(&(codec::PROTOCOL_VERSION, CLUSTER))].concat();
    for bytes in
        [input.to_vec(), framed(input), [frame(&hello), framed(input), input.into()].concat()]
    {
        let world = Scripted::default();
        let (tasks, runtime) = (world.tasks.clone(), Runtime::new(world));
        let accepted = Accepted {
            socket: socket(bytes),
            trust: Trust::Client,
            client: Default::default(),
            name: Default::default(),
        };
        let (intake, mut feeds) = (Intake::new(0), Vec::new());
        let handle = |incoming: Incoming| match incoming.tag() {
            Watch::TAG => feeds.extend(incoming.stream::<Watch>()),
            Commit::TAG => drop(incoming.call::<Commit>()),
            Learn::TAG => assert!(incoming.call::<Learn>().is_none(), "a client is no operator"),
            _ => {}
        };
        let identity = ClusterIdentity::of_node(CLUSTER, Address::new("node:1"));
        let serve = ledgerline_rpc::serve(&runtime, &identity, &intake, accepted, handle);
        let run_tasks = std::future::poll_fn(|_| {
            std::mem::take(&mut *tasks.lock()).into_iter().for_each(run_to_end);
            std::task::Poll::Pending
        });
        run_to_end(ledgerline_runtime::race(serve, run_tasks));
    }
}

pub fn caller(input: &[u8]) {
    for bytes in [input.to_vec(), framed(input)] {
        let world = Scripted { replies: bytes, tasks: Arc::default() };
        let tasks = world.tasks.clone();
        let peer = Rpc::new(Runtime::new(world), CLUSTER).peer(&Address::new("node:1"));
        let (status, mut views) =
            (peer.call(&GetStatus { forwarded: false }), peer.stream(&FollowView));
        std::mem::take(&mut *tasks.lock()).into_iter().for_each(run_to_end);
        run_to_end(async {
            _ = status.await;
            while views.next().await.is_ok() {}
        });
    }
}

/// Takes `input` as contents, each after a byte of length, and makes a good frame of each.
fn framed(mut input: &[u8]) -> Vec<u8> {
    let mut frames = Vec::new();
    while let Some((&len, rest)) = input.split_first() {
        let content;
        (content, input) = rest.split_at(rest.len().min(len.into()));
        frames.extend(frame(content));
    }
    frames
}

fn frame(content: &[u8]) -> Vec<u8> {
    let prefix = [content.len() as u32, codec::checksum(content) as u32].map(u32::to_le_bytes);
    [prefix.as_flattened(), content].concat()
}

fn socket(incoming: Vec<u8>) -> Box<dyn Socket> {
    Box::new(tokio::io::join(Cursor::new(incoming), tokio::io::sink()))
}

fn run_to_end(work: impl Future<Output = ()>) {
    let mut work = std::pin::pin!(work);
    assert!((0..POLLS_MAX).any(|_| work.as_mut().now_or_never().is_some()), "it hangs");
}

/// A world with one peer, whose answers are fixed.
#[derive(Default)]
struct Scripted {
    replies: Vec<u8>,
    tasks: Arc<Mutex<Vec<BoxFuture<'static, ()>>>>,
}

impl Environment for Scripted {
    fn now(&self) -> Instant {
        Instant::default()
    }

    /// Long enough to linger after a refusal, but not to excuse a hang as a silent peer.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        match duration <= Duration::from_secs(1) && self.replies.is_empty() {
            true => Box::pin(ready(())),
            false => Box::pin(pending()),
        }
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.tasks.lock().push(task);
    }

    fn random(&self) -> u64 {
        0
    }

    fn connect(&self, _: &Address) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        Box::pin(ready(Ok(socket(self.replies.clone()))))
    }

    fn usage(&self) -> Usage {
        Usage::default()
    }
}

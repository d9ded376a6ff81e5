//! A node may have thousands of connections, so none keeps large buffers for long. Growing them
//! again a few times a second costs a busy one less than a timer for each wait would.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use ledgerline_protocol::Trust;
use ledgerline_runtime::{Runtime, Seldom, race, seldom};

const FREE_BYTES_MAX: usize = 8 << 10;
const LENGTH: Duration = Duration::from_millis(250);

/// The time for which one direction of a connection may keep its buffers.
#[derive(Default)]
pub(crate) struct Lease {
    end: Option<Seldom<BoxFuture<'static, ()>>>,
    is_brief: bool,
}

impl Lease {
    /// A client's lasts only until its connection has to wait, or many could each keep a megabyte.
    pub fn for_caller(trust: Trust) -> Self {
        Self { end: None, is_brief: trust == Trust::Client }
    }

    /// Begins the lease, unless it is running or a buffer of this size needs none.
    pub fn cover(&mut self, runtime: &Runtime, bytes: usize) {
        if bytes > FREE_BYTES_MAX && self.end.is_none() {
            let end = if self.is_brief { Box::pin(async {}) } else { runtime.sleep(LENGTH) };
            self.end = Some(seldom(end));
        }
    }

    /// `None` if the lease ends while `work` waits.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        let Some(end) = &mut self.end else { return Some(work.await) };
        let outcome = race(work.map(Some), end.map(|()| None)).await;
        self.end.take_if(|_| outcome.is_none());
        outcome
    }
}

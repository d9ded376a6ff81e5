//! A node may have thousands of connections, so none keeps large buffers for long. Growing them
//! again a few times a second costs a busy one less than a timer for each wait would.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use ledgerline_runtime::{Runtime, Seldom, race, seldom};

const FREE_BYTES_MAX: usize = 8 << 10;
const LENGTH: Duration = Duration::from_millis(250);

/// The time for which one direction of a connection may keep its buffers.
#[derive(Default)]
pub(crate) struct Lease(Option<Seldom<BoxFuture<'static, ()>>>);

impl Lease {
    /// Begins, unless it is running or a buffer of this size needs none.
    pub fn cover(&mut self, runtime: &Runtime, bytes: usize) {
        if bytes > FREE_BYTES_MAX && self.0.is_none() {
            self.0 = Some(seldom(runtime.sleep(LENGTH)));
        }
    }

    /// `None` if the lease ends while `work` waits.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        let Some(end) = &mut self.0 else { return Some(work.await) };
        let outcome = race(work.map(Some), end.map(|()| None)).await;
        self.0.take_if(|_| outcome.is_none());
        outcome
    }
}

//! What a pending future is waiting for.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    task::{Context, Poll, Waker},
};

use futures::{
    FutureExt,
    future::BoxFuture,
    task::{ArcWake, waker_ref},
};
use ledgerline_client::{
    Page, Pending, Value, Version,
    handover::{self, Receipt},
};
use ledgerline_runtime::Instant;

use crate::{
    answer::Answer,
    attempt::{Deadline, Membership},
    error::{Code, Result},
    tasks::Task,
};

/// The common reads have variants of their own, since the network thread can [hand them over](handover).
pub enum Operation {
    Get(Pending<Option<Value>>),
    /// Both selectors have the offset 1.
    GetRange(Pending<Page>),
    ReadVersion(Pending<Version>),
    Other(BoxFuture<'static, Result<Answer>>),
}

pub struct Work {
    operation: Operation,
    pub membership: Membership,
    /// For the attempt's deadline.
    timer: Option<Box<(Instant, BoxFuture<'static, ()>)>>,
}

impl Operation {
    pub fn other(work: impl Future<Output = Result<Answer>> + Send + 'static) -> Self {
        Self::Other(work.boxed())
    }

    fn poll(
        &mut self,
        receipt: &mut Option<Receipt>,
        cx: &mut Context<'_>,
    ) -> Poll<Result<Answer>> {
        let poll = || {
            let read = match self {
                Self::Get(get) => handover::poll(get, receipt, cx).map_ok(Answer::Value),
                Self::GetRange(scan) => {
                    handover::poll(scan, receipt, cx).map_ok(|it| Answer::rows(it.rows, it.more))
                }
                Self::ReadVersion(ask) => {
                    handover::poll(ask, receipt, cx).map_ok(|it| Answer::Integer(it.0 as i64))
                }
                Self::Other(work) => return work.poll_unpin(cx),
            };
            read.map_err(Code::from)
        };
        catch_unwind(AssertUnwindSafe(poll)).unwrap_or(Poll::Ready(Err(Code::INTERNAL)))
    }
}

impl Work {
    pub fn new(operation: Operation, membership: Membership) -> Self {
        Self { operation, membership, timer: None }
    }

    /// Drops the operation, and with it all that it holds.
    pub fn into_membership(self) -> Membership {
        self.membership
    }

    /// Finishes a read whose receipt says that it is answered.
    pub fn take_answer(&mut self) -> Result<Answer> {
        match self.operation.poll(&mut None, &mut Context::from_waker(Waker::noop()))? {
            Poll::Ready(answer) => Ok(answer),
            Poll::Pending => {
                eprintln!("libfdb_c: a bug: a read had to wait after its last reply");
                Err(Code::INTERNAL)
            }
        }
    }

    /// Ends with the operation, or else with its attempt.
    pub fn poll(
        &mut self,
        receipt: &mut Option<Receipt>,
        future: &Arc<impl Task + ArcWake + 'static>,
    ) -> Poll<Result<Answer>> {
        let waker = waker_ref(future);
        let cx = &mut Context::from_waker(&waker);
        if let Poll::Ready(outcome) = self.operation.poll(receipt, cx) {
            return Poll::Ready(outcome);
        }
        while let Some(Deadline { runtime, at }) = self.membership.wait(future)? {
            self.timer.take_if(|timer| timer.0 != at);
            let start = || Box::new((at, runtime.sleep(at - runtime.now())));
            if self.timer.get_or_insert_with(start).1.poll_unpin(cx).is_pending() {
                break;
            }
            self.timer = None;
        }
        Poll::Pending
    }
}

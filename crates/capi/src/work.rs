//! What a pending future is waiting for.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    task::{Context, Poll},
};

use futures::{
    FutureExt,
    future::BoxFuture,
    task::{ArcWake, waker_ref},
};
use ledgerline_client::{Page, Pending, Value, Version};
use ledgerline_runtime::Instant;

use crate::{
    answer::Answer,
    attempt::{Deadline, Membership},
    error::{Code, Result},
    tasks::Task,
};

/// The common operations have variants of their own, which saves boxing the client's future again.
pub enum Operation {
    Get(Pending<Option<Value>>),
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

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<Answer>> {
        let answered = match self {
            Self::Get(get) => get.poll_unpin(cx).map_ok(Answer::Value),
            Self::GetRange(scan) => scan.poll_unpin(cx).map_ok(|it| Answer::rows(it.rows, it.more)),
            Self::ReadVersion(ask) => ask.poll_unpin(cx).map_ok(|it| Answer::Integer(it.0 as i64)),
            Self::Other(work) => return work.poll_unpin(cx),
        };
        answered.map_err(Code::from)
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

    /// Ends with the operation, or else with its attempt.
    pub fn poll(&mut self, future: &Arc<impl Task + ArcWake + 'static>) -> Poll<Result<Answer>> {
        let waker = waker_ref(future);
        let cx = &mut Context::from_waker(&waker);
        let polled = catch_unwind(AssertUnwindSafe(|| self.operation.poll(cx)));
        if let Poll::Ready(outcome) = polled.unwrap_or(Poll::Ready(Err(Code::INTERNAL))) {
            return Poll::Ready(outcome.map_err(|error| self.membership.reported(error)));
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

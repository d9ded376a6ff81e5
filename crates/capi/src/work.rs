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
use ledgerline_client::{Page, Pending, Value, Version, handover};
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

/// How far a poll takes a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Until {
    /// It gives `None` for an answer that only needs [`Work::take_answer`].
    Answered,
    Finished,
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

    fn poll(&mut self, until: Until, cx: &mut Context<'_>) -> Poll<Result<Option<Answer>>> {
        let poll = || match self {
            Self::Get(get) => until.poll(get, cx, Answer::Value),
            Self::GetRange(scan) => until.poll(scan, cx, |it| Answer::rows(it.rows, it.more)),
            Self::ReadVersion(ask) => until.poll(ask, cx, |it| Answer::Integer(it.0 as i64)),
            Self::Other(work) => work.poll_unpin(cx).map_ok(Some),
        };
        catch_unwind(AssertUnwindSafe(poll)).unwrap_or(Poll::Ready(Err(Code::INTERNAL)))
    }
}

impl Until {
    fn poll<T>(
        self,
        read: &mut Pending<T>,
        cx: &mut Context<'_>,
        answer: impl FnOnce(T) -> Answer,
    ) -> Poll<Result<Option<Answer>>> {
        let polled = match self {
            Self::Answered => handover::poll_until_answered(read, cx),
            Self::Finished => read.poll_unpin(cx).map(Some),
        };
        polled.map(|result| Ok(result.transpose()?.map(answer)))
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

    /// Finishes a read that has been polled until it was answered.
    pub fn take_answer(&mut self) -> Result<Answer> {
        match self.operation.poll(Until::Finished, &mut Context::from_waker(Waker::noop()))? {
            Poll::Ready(Some(answer)) => Ok(answer),
            _ => {
                eprintln!("libfdb_c: a bug: a read had to wait after its last reply");
                Err(Code::INTERNAL)
            }
        }
    }

    /// Ends with the operation, or else with its attempt.
    pub fn poll(
        &mut self,
        until: Until,
        future: &Arc<impl Task + ArcWake + 'static>,
    ) -> Poll<Result<Option<Answer>>> {
        let waker = waker_ref(future);
        let cx = &mut Context::from_waker(&waker);
        if let Poll::Ready(outcome) = self.operation.poll(until, cx) {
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

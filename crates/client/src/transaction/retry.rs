//! When to run a transaction again.

use std::{pin::pin, time::Duration};

use futures::FutureExt;
use ledgerline_runtime::Runtime;

use super::{State, Transaction, attempt::Attempt};
use crate::{Error, ErrorKind, Pending, Result, backoff::Backoff, error::Setback};

/// A recovery fails all transactions in flight, through no fault of theirs. Getting the next read
/// version takes until it is over, so more waiting would only lengthen the pause. This bounds the
/// harm where that reasoning is wrong.
const PROMPT_RETRIES_MAX: u32 = 3;

pub(super) struct Retries {
    count: u32,
    prompt: u32,
    backoff: Backoff,
}

impl Retries {
    pub const NONE: Self = Self { count: 0, prompt: 0, backoff: Backoff::from_millis(4, 1000) };

    fn next_delay(&mut self, setback: &Setback, runtime: &Runtime) -> Duration {
        self.count = self.count.saturating_add(1);
        match (&setback.error, setback.retry_after) {
            // A turn is ours alone, and going late wastes it.
            (Error::Conflict(_), Some(turn)) => turn,
            // Many were told the same time, and must not all come back at it.
            (_, Some(least)) => least + self.backoff.draw(runtime),
            (Error::Interrupted | Error::TooOld, None) if self.prompt < PROMPT_RETRIES_MAX => {
                self.prompt += 1;
                Duration::ZERO
            }
            _ => self.backoff.draw(runtime),
        }
    }
}

impl Transaction {
    /// The step between two attempts of a hand-written retry loop. If another attempt is allowed
    /// and may help, it discards all reads and writes, keeps the options, and waits until it is
    /// time. Otherwise it returns the error.
    ///
    /// Like FoundationDB, and unlike [`Database::run`](crate::Database::run), it retries after
    /// [`Error::CommitForgotten`].
    pub fn on_error(&self, error: Error) -> Pending<()> {
        let state = &mut *self.state();
        state.attempt.fail_waiters(&error);
        let prepared =
            self.next_attempt(state, error).and_then(|delay| Ok((self.ticket(state)?, delay)));
        Box::pin(async move {
            let (ticket, delay) = prepared?;
            if delay.is_zero() {
                return Ok(());
            }
            ticket.in_time(pin!(ticket.cluster().runtime().sleep(delay).map(Ok))).await
        })
    }

    fn next_attempt(&self, state: &mut State, error: Error) -> Result<Duration> {
        let may_help = error.kind() == ErrorKind::NotCommitted || error == Error::CommitForgotten;
        if !may_help || state.options.retry_limit.is_some_and(|max| state.retries.count >= max) {
            return Err(error);
        }
        // The caller may have rebuilt the error from its code, and lost the details.
        let known = state.attempt.setback().filter(|known| known.error.code() == error.code());
        let setback = known.unwrap_or_else(|| error.into());
        let delay = state.retries.next_delay(&setback, self.database().runtime());
        state.attempt = Attempt::default();
        state.attempt_number += 1;
        Ok(delay.min(state.options.retry_delay_max.unwrap_or(Duration::MAX)))
    }

    /// Makes this like a transaction that has just begun, with the database's options.
    pub fn reset(&self) {
        let mut state = self.state();
        *state = State::new(self.database(), state.attempt_number + 1);
    }

    /// How many attempts came before this one.
    pub fn retries(&self) -> u32 {
        self.state().retries.count
    }
}

//! When to run a transaction again.

use std::{pin::pin, time::Duration};

use futures::FutureExt;
use ledgerline_protocol::messages::resolver::AwaitTurn;

use super::{Transaction, state::State};
use crate::{Error, ErrorKind, Pending, Result, cluster::TurnWait};

/// After this long in a line, a transaction tries without a turn, and then takes its place again.
const TURN_WAIT_MAX: Duration = Duration::from_secs(4);
/// A turn, and the wait for the commit before it, are each expected to take at most this and twice the last attempt.
const TURN_MARGIN: Duration = Duration::from_millis(10);
/// Older losses no longer decide at which resolvers a transaction takes its turn.
const LOSSES_REMEMBERED: usize = 16;

impl Transaction {
    /// The step between two attempts of a hand-written retry loop. If another attempt is allowed
    /// and may help, it discards all reads and writes, keeps the options, and waits until it is
    /// time. Otherwise it returns the error. A wait for a turn at a hot range comes later, with the
    /// next attempt's first read.
    ///
    /// Unlike FoundationDB's, it never retries a commit whose outcome is unknown.
    pub fn on_error(&self, error: Error) -> Pending<()> {
        let claims = &mut self.shared.claims.lock();
        let state = &mut *self.state();
        state.attempt.fail_waiters(&error);
        self.shared.tally_attempt(state, Some(&error));
        let prepared = self.next_attempt(state, error).and_then(|delay| {
            claims.on_new_attempt();
            Ok((self.context(state)?, delay))
        });
        Box::pin(async move {
            let (context, delay) = prepared?;
            if delay.is_zero() {
                return Ok(());
            }
            context.in_time("backoff", pin!(context.shared.runtime().sleep(delay).map(Ok))).await
        })
    }

    fn next_attempt(&self, state: &mut State, error: Error) -> Result<Duration> {
        let may_help = error.kind() == ErrorKind::NotCommitted;
        if !may_help || state.options.retry_limit.is_some_and(|max| state.retries.count >= max) {
            return Err(error);
        }
        // The caller may have rebuilt the error from its code, and lost the details.
        let known = state.attempt.rejection().filter(|known| known.error.code() == error.code());
        let rejection = known.unwrap_or_else(|| error.into());
        let delay = state.retries.next_delay(&rejection, self.shared.runtime());
        let delay_max = state.options.retry_delay_max.unwrap_or(Duration::MAX);
        let (failed, delay) = (std::mem::take(&mut state.attempt), delay.min(delay_max));
        state.attempt.is_retry = true;
        state.attempt.stay_at(failed.source.clone());
        state.attempt_number += 1;
        let Some((ranges, version)) = failed.contested(state.retries.count) else {
            state.attempt.turn_wait =
                failed.turn_wait.filter(|_| !matches!(rejection.error, Error::Conflict(_)));
            return Ok(delay);
        };
        let is_exclusive = failed.turn_wait.is_some();
        // Some, such as a queue's consumers, want another range each time. No line holds those apart.
        let has_moved_on = failed.turn_wait.as_ref().is_some_and(|turn_wait| {
            !turn_wait.request.ranges.iter().any(|old| old.intersects(&ranges[0]))
        });
        let earlier = failed.turn_wait.iter().flat_map(|turn_wait| &turn_wait.lost_at);
        let lost_at = [&ranges[0].begin].into_iter().chain(earlier);
        let lost_at = lost_at.take(LOSSES_REMEMBERED).cloned().collect();
        let seniority = failed.turn_wait.map_or(version, |turn_wait| turn_wait.request.seniority);
        let patience = TURN_WAIT_MAX.min(delay_max);
        let request =
            AwaitTurn { ordinal: 0, ranges, seniority, is_exclusive, lost_with: version, patience };
        let margin = TURN_MARGIN + 2 * self.shared.cluster().read_versions.age_of(version);
        let timeout = state.options.timeout.or(state.callers_deadline.map(|it| it - state.begun));
        let useful_until = timeout.map(|it| state.begun + it.saturating_sub(margin));
        if useful_until.is_some_and(|it| it <= self.shared.runtime().now()) {
            return Ok(delay);
        }
        let is_capped = state.options.retry_delay_max.is_some();
        state.attempt.turn_wait =
            Some(TurnWait { request, lost_at, backoff: delay, margin, is_capped, useful_until });
        Ok(if has_moved_on { delay } else { Duration::ZERO })
    }

    /// Makes this like a transaction that has just begun, with the database's options. One that reads a
    /// [`Snapshot`](crate::Snapshot) stays there.
    pub fn reset(&self) {
        let claims = &mut self.shared.claims.lock();
        claims.on_new_attempt();
        let mut state = self.state();
        let source = state.attempt.source.take();
        *state = State::new(self.shared.runtime(), self.shared.defaults, state.attempt_number + 1);
        state.attempt.stay_at(source);
        self.shared.listeners.timesheet.reset();
    }

    /// How many attempts came before this one.
    pub fn retries(&self) -> u32 {
        self.state().retries.count
    }
}

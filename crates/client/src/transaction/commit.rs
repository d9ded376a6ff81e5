//! The commit, and the futures that wait for it.

use std::pin::pin;

use futures::{channel::oneshot, future::ready};
use ledgerline_protocol::{
    ConflictRanges, Mutations, limits::TRANSACTION_BYTES_MAX, messages::proxy::Commit,
};

use super::{
    Transaction,
    attempt::{Attempt, Phase, UnarmedWatch, UnresolvedReads},
    bounds::Bounds,
    overlay::Effect,
    reads::{exact_reads, stored_values},
    retry_delay,
    state::CallContext,
    writes::check_key,
};
use crate::{
    Error, Key, KeyRange, Options, Pending, Priority, Result, Value, Versionstamp,
    cluster::ReadVersion, error::Rejection,
};

type Outcome = Result<Option<Versionstamp>, Rejection>;

/// An attempt on its way to being committed.
struct Sealed {
    context: CallContext,
    priority: Priority,
    tag: Option<crate::Tag>,
    version: ReadVersion,
    reads: ConflictRanges,
    writes: ConflictRanges,
    mutations: Mutations,
    bounds: Bounds,
    selectors: Option<Box<UnresolvedReads>>,
    watches: Vec<UnarmedWatch>,
}

impl Transaction {
    /// Commits, and returns the versionstamp, or `None` if there was nothing to write.
    ///
    /// If the answer is lost, it finds out what happened, so short of a timeout the outcome is
    /// definite. Dropping the future leaves the outcome unknown.
    pub fn commit(&self) -> Pending<Option<Versionstamp>> {
        let claims = &mut self.shared.claims.lock();
        claims.on_commit();
        match self.prepare(seal) {
            Ok(Some(sealed)) => Box::pin(sealed.commit()),
            Ok(None) => {
                self.shared.tally_attempt(&mut self.state(), None);
                Box::pin(ready(Ok(None)))
            }
            Err(error) => {
                let attempt = &mut self.state().attempt;
                if let Phase::Open = attempt.phase {
                    attempt.spoil(error.clone());
                    attempt.fail_waiters(&error);
                }
                // A second call must not pass for proof that the first did not commit.
                let is_repeat = attempt.may_commit();
                Box::pin(ready(Err(if is_repeat { Error::UsedAfterCommit } else { error })))
            }
        }
    }

    /// The versionstamp, once a commit that wrote something has succeeded.
    pub fn committed(&self) -> Option<Versionstamp> {
        *self.state().attempt.outcome()?.as_ref().ok()?
    }

    /// After a commit has failed with a conflict: a range that it read and another then wrote.
    pub fn conflicting_range(&self) -> Option<KeyRange> {
        match self.state().attempt.rejection()?.error {
            Error::Conflict(range) => range,
            _ => None,
        }
    }

    /// The versionstamp that the commit will get. Await it only after the commit.
    pub fn versionstamp(&self) -> Pending<Versionstamp> {
        let (waiter, stamp) = oneshot::channel();
        let attempt = &mut self.state().attempt;
        match (attempt.outcome(), &attempt.phase, &attempt.spoiled_by) {
            (Some(outcome), ..) => _ = waiter.send(stamp_of(outcome)),
            (None, Phase::Open, Some(error)) => _ = waiter.send(Err(error.clone())),
            _ => attempt.stamp_waiters.push(waiter),
        }
        Box::pin(async { stamp.await.unwrap_or(Err(Error::Cancelled)) })
    }

    /// Ends when `key` has another value than this transaction sees now. The watch begins with
    /// the commit and outlives the transaction, so return it from the body and await it outside.
    ///
    /// A change that is soon undone may go unnoticed.
    pub fn watch(&self, key: impl AsRef<[u8]>) -> Pending<()> {
        let key = Key::copy_from_slice(key.as_ref());
        self.operate(|_, attempt, options| {
            if !options.read_your_writes {
                return Err(Error::WatchesDisabled);
            }
            check_key(&key)?;
            let effect = self.read_key(&key, attempt, options)?;
            let (arm, armed) = oneshot::channel();
            attempt.watches.push(UnarmedWatch { key: key.clone(), effect, arm });
            let (connection, priority) = (self.shared.connection.clone(), options.priority);
            Ok(async move {
                let (version, value) = armed.await.unwrap_or(Err(Error::Cancelled))?;
                connection.cluster.watches.watch(version, key, value, priority).await
            })
        })
    }

    pub(crate) fn is_committed(&self) -> bool {
        self.state().attempt.outcome().is_some_and(Result::is_ok)
    }

    pub(crate) fn may_commit(&self) -> bool {
        self.state().attempt.may_commit()
    }
}

/// Closes the attempt to further operations. `None` if that is all that its commit takes.
fn seal(context: CallContext, attempt: &mut Attempt, options: &Options) -> Result<Option<Sealed>> {
    let is_read_only = attempt.writes.bytes() == 0;
    let selectors = attempt.note_unfinished_reads();
    if !is_read_only {
        if options.read_only || attempt.is_at_snapshot() {
            return Err(Error::ReadOnly);
        }
        attempt.fit_within(options.size_limit.min(TRANSACTION_BYTES_MAX))?;
    }
    let reads = attempt.take_reads();
    let (mutations, writes) = std::mem::take(&mut attempt.writes).finish();
    let bounds = std::mem::take(&mut attempt.bounds);
    let added = bounds.keys().collect();
    attempt.phase =
        Phase::Sealed { reads: reads.clone(), writes: writes.clone(), added, outcome: None };
    if is_read_only && attempt.watches.is_empty() {
        conclude(attempt, Ok(None));
        return Ok(None);
    }
    let version = attempt.read_version(context.cluster(), options, context.span);
    let watches = std::mem::take(&mut attempt.watches);
    Ok(Some(Sealed {
        context,
        priority: options.priority,
        tag: options.tag,
        version,
        reads,
        writes,
        mutations,
        bounds,
        selectors,
        watches,
    }))
}

impl Sealed {
    async fn commit(self) -> Result<Option<Versionstamp>> {
        let Self {
            context,
            priority,
            tag,
            version,
            mut reads,
            writes,
            mutations,
            bounds,
            mut selectors,
            watches,
        } = self;
        let (mut is_sent, mut watched) = (false, None);
        let outcome = context
            .in_time(
                "commit",
                pin!(async {
                    let bounded_adds = match bounds.is_empty() {
                        true => Vec::new(),
                        false => {
                            let stored = stored_values(&context, &version, bounds.keys_to_read());
                            bounds.check(&Box::pin(stored).await?)?
                        }
                    };
                    let read_version = version.clone().get().await?;
                    if !watches.is_empty() {
                        let values = Box::pin(watched_values(&context, &version, &watches));
                        watched = Some((read_version, values.await?));
                    }
                    let has_writes = !(mutations.is_empty() && writes.is_empty());
                    // No fence could stop an attempt whose caller has set a read version that is still to come.
                    if has_writes && context.source.is_some() {
                        let read_versions = &context.cluster().read_versions;
                        if !Box::pin(read_versions.has_reached(read_version, priority)).await? {
                            return Err(Error::FutureVersion);
                        }
                    }
                    // An attempt that was abandoned meanwhile must not land behind its successor's back.
                    context.with_attempt(|it| it.check_history(context.cluster()))??;
                    if !has_writes {
                        return Ok(Ok(None));
                    }
                    let other_site = &context.cluster().other_site;
                    other_site.check_still_dropped(&context.shared.state.lock().failovers)?;
                    let paired = match other_site.do_commits_wait() {
                        true => Some(Box::pin(other_site.primary_with_standby()).await?),
                        false => None,
                    };
                    let mut pauses = retry_delay::pauses_for_a_turn(mutations.packed().len());
                    let outcome = loop {
                        let build = |ordinal, run, id| {
                            is_sent = true;
                            Commit {
                                ordinal,
                                run,
                                priority,
                                holds_turn: version.holds_turn(),
                                origin: None,
                                tag,
                                id,
                                read_version,
                                reads: reads.clone(),
                                writes: writes.clone(),
                                mutations: mutations.clone(),
                                bounded_adds: bounded_adds.clone(),
                            }
                        };
                        match context.cluster().commits.commit(build).await {
                            Err(Rejection { error: Error::Denied(_), .. })
                                if let Some(selectors) = selectors.take() =>
                            {
                                reads =
                                    Box::pin(exact_reads(&context, &version, *selectors)).await?
                            }
                            Err(Rejection { gave_way: true, .. })
                                if let Some(pause) = pauses.next() =>
                            {
                                is_sent = false;
                                context.shared.runtime().sleep(pause).await
                            }
                            outcome => break outcome,
                        }
                        context.with_attempt(|it| it.check_history(context.cluster()))??;
                    };
                    let outcome = match (outcome, paired) {
                        (Ok(stamp), Some(site)) => Box::pin(other_site.settle(stamp, &site)).await,
                        (outcome, _) => outcome,
                    };
                    if outcome.is_err() {
                        let failovers = other_site.failovers_after(read_version);
                        context.shared.state.lock().failovers.extend(failovers);
                    }
                    Ok(outcome.map(Some))
                }),
            )
            .await;
        let outcome = match outcome {
            Err(Error::TimedOut) if is_sent => Err(Error::CommitTimedOut.into()),
            other => other.unwrap_or_else(|error| Err(error.into())),
        };

        if let Ok(Some(stamp)) = &outcome {
            context.cluster().read_versions.on_committed(stamp.version);
        }
        let result = outcome.clone().map_err(|rejection| rejection.error);
        context.tally_attempt(result.as_ref().err());
        let (read_version, mut values) = watched.unwrap_or_default();
        for watch in watches.into_iter().rev() {
            let from =
                result.clone().map(|stamp| stamp.map_or(read_version, |stamp| stamp.version));
            _ = watch.arm.send(from.map(|version| (version, values.pop().flatten())));
        }
        _ = context.with_attempt(|attempt| conclude(attempt, outcome));
        result
    }
}

async fn watched_values(
    context: &CallContext,
    version: &ReadVersion,
    watches: &[UnarmedWatch],
) -> Result<Vec<Option<Value>>> {
    let unsettled = watches.iter().filter(|it| !it.effect.as_ref().is_some_and(Effect::is_settled));
    let keys = Vec::from_iter(unsettled.map(|watch| &watch.key));
    let stored = stored_values(context, version, keys).await?;
    let value = |UnarmedWatch { key, effect, .. }: &UnarmedWatch| {
        let stored = stored.get(key).cloned().flatten();
        effect.iter().fold(stored, |stored, effect| effect.over(stored))
    };
    Ok(watches.iter().map(value).collect())
}

fn conclude(attempt: &mut Attempt, result: Outcome) {
    attempt.stamp_waiters.drain(..).for_each(|waiter| _ = waiter.send(stamp_of(&result)));
    attempt.read_version.iter().for_each(ReadVersion::on_attempt_ended);
    if let Phase::Sealed { outcome, .. } = &mut attempt.phase {
        *outcome = Some(result);
    }
}

fn stamp_of(outcome: &Outcome) -> Result<Versionstamp> {
    outcome.clone().map_err(|rejection| rejection.error)?.ok_or(Error::NoVersionstamp)
}

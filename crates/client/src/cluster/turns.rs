//! Waiting for a turn at a hot range.
//!
//! The wait is part of getting the next attempt's read version. That is the later of an ordinary one, which
//! makes it strictly serializable, and the one that comes with the turn, which makes it likely to
//! commit. If no turn can be had, the attempt backs off and goes without.
//!
//! The ordinary one comes first. Under overload it can take a second, for which a transaction that
//! already had its turn would hold up the whole line.
//!
//! A turn at one resolver is no help against those who write at another. So an exclusive turn is
//! taken at each resolver at which the transaction has lost, in the order of their keys, so that no
//! two transactions wait for each other. It asks no others, since it pays for each turn that it holds
//! while it waits, unless one has refused it. A conflict names only the first resolver at which it was
//! lost, so without a turn there, it might never learn of a later one.
//!
//! Each resolver is asked only for its own ranges. A line for others protects nothing, and those who keep
//! it idle lose their seniority.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use ledgerline_protocol::{
    Key, KeyRange, Value, Version,
    messages::resolver::{self, AwaitTurn},
};
use ledgerline_rpc::Replies;
use ledgerline_runtime::{Instant, race};

use super::{
    pipeline::{Pipeline, Proxies},
    server::{InFlight, Server},
};

/// What each resolver gave, and its stream, which keeps the turn for as long as the attempt has its read version.
#[derive(Clone)]
pub(crate) struct Turn(Arc<[(resolver::Turn, Replies<resolver::Turn>)]>);

impl Turn {
    pub fn version(&self) -> Version {
        self.0.iter().map(|(given, _)| given.version).max().unwrap_or_default()
    }

    /// What `key` holds at `version`, if that came with the turn.
    pub fn value_at(&self, version: Version, key: &[u8]) -> Option<Option<Value>> {
        let given = self.0.iter().filter(|(given, _)| given.version == version);
        let mut values = given.flat_map(|(given, _)| &given.values);
        values.find(|(known, _)| known == key).map(|(_, value)| value.clone())
    }
}

/// What a transaction that has lost a conflict should wait for.
#[derive(Clone)]
pub(crate) struct TurnWait {
    pub request: AwaitTurn,
    /// Where the last few ranges begin over which it has lost.
    pub lost_at: Vec<Key>,
    /// How long to wait instead, if the resolver has no place in line.
    pub backoff: Duration,
    /// How long it may take from the call to the turn. The resolver gives up that much sooner, so it calls nobody who is about to leave.
    pub margin: Duration,
    /// The program has capped its delays, so it waits for nothing after the turn.
    pub is_capped: bool,
    /// After this, the transaction would time out during its turn.
    pub useful_until: Option<Instant>,
}

/// Where a resolver has no place in line, it gives up its earlier turns, backs off, and goes on to the
/// next. `None` if that leaves it no turn. None is given after `end`.
pub(super) async fn await_turn(
    pipeline: &Pipeline,
    turn_wait: &TurnWait,
    end: Instant,
) -> Option<Turn> {
    let proxies = pipeline.proxies().await.ok()?;
    let mut streams = Vec::new();
    let lost_at = turn_wait.lost_at.iter().filter_map(|key| proxies.resolver_for(key));
    let mut was_refused = false;
    for (resolver, ranges) in claims(&proxies, &turn_wait.request)? {
        let is_contested = lost_at.clone().any(|it| Arc::ptr_eq(it, resolver));
        if !(is_contested || (was_refused && streams.is_empty())) {
            continue;
        }
        if !resolver.is_cut_off() {
            let left = end - pipeline.runtime().now();
            let (ordinal, patience) = (proxies.ordinal, left - turn_wait.margin.min(left / 2));
            let request = AwaitTurn { ordinal, ranges, patience, ..turn_wait.request };
            let mut stream = resolver.peer.stream(&request);
            // A link is watched only while a request is out on it.
            let _in_flight = InFlight::begin(resolver, pipeline.runtime().now());
            let lost = pipeline.server_lost(&proxies, resolver).map(|()| None);
            if let Ok(called) = race(stream.next().map(Some), lost).await? {
                streams.push((called, stream));
                continue;
            }
        }
        streams.clear();
        was_refused = true;
        pipeline.runtime().sleep(turn_wait.backoff).await;
    }
    (!streams.is_empty()).then(|| Turn(streams.into()))
}

/// Whom it may ask for which ranges, in order.
fn claims<'a>(
    proxies: &'a Proxies,
    request: &AwaitTurn,
) -> Option<Vec<(&'a Arc<Server>, Vec<KeyRange>)>> {
    let mut ranges = request.ranges.clone();
    ranges.sort_by(|a, b| a.begin.cmp(&b.begin));
    let mut claims = Vec::<(&Arc<Server>, Vec<_>)>::new();
    for range in ranges {
        let resolver = proxies.resolver_for(&range.begin)?;
        match claims.last_mut().filter(|(last, _)| Arc::ptr_eq(last, resolver)) {
            Some((_, ranges)) => ranges.push(range),
            None => claims.push((resolver, vec![range])),
        }
    }
    Some(claims)
}

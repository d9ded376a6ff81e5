//! A weighted fair queue, by start-time fair queueing (Goyal, Vin and Cheng, 1996).
//!
//! Each principal's *flow* of requests is served in order of arrival. Flows that keep requests waiting share the served cost in
//! proportion to their weights. One that asks for less than its share goes next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ledgerline_protocol::messages::Request;
use ledgerline_rpc::Responder;
use ledgerline_runtime::ClientId;

/// Whom work is charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Principal {
    pub id: ClientId,
    /// At least 1.
    pub weight: u32,
}

impl Principal {
    /// Each tenant is a principal, with its share as its weight. So is any other certificate on a host, with 1.
    pub fn of<R: Request>(reply: &Responder<R>) -> Self {
        Self { id: reply.caller().client, weight: reply.rights().map_or(1, |it| it.share) }
    }
}

/// Served cost divided by weight, in fixed point.
type VirtualTime = u128;

pub struct FairQueue<T> {
    /// A flow stays until the virtual time has caught up with what it was served.
    flows: BTreeMap<Principal, VecDeque<(u32, T)>>,
    /// Every flow, by the virtual time at which its next request starts, and then by order of entry.
    schedule: BTreeSet<(VirtualTime, u64, Principal)>,
    now: VirtualTime,
    entries: u64,
    len: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (flows, schedule) = Default::default();
        Self { flows, schedule, now: 0, entries: 0, len: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn push(&mut self, flow: Principal, cost: u32, request: T) {
        let backlog = self.flows.entry(flow).or_insert_with(|| {
            self.entries += 1;
            self.schedule.insert((self.now, self.entries, flow));
            VecDeque::new()
        });
        backlog.push_back((cost, request));
        self.len += 1;
    }

    /// The next request, with its cost.
    pub fn pop(&mut self) -> Option<(u32, T)> {
        self.pop_by(VecDeque::pop_front)
    }

    /// Likewise, but the flow whose turn it is gives its newest request.
    pub fn pop_newest(&mut self) -> Option<(u32, T)> {
        self.pop_by(VecDeque::pop_back)
    }

    fn pop_by(
        &mut self,
        take: impl Fn(&mut VecDeque<(u32, T)>) -> Option<(u32, T)>,
    ) -> Option<(u32, T)> {
        loop {
            let (start, _, flow) = self.schedule.pop_first()?;
            self.now = start;
            let backlog = self.flows.get_mut(&flow).expect("a scheduled flow has a backlog");
            let Some((cost, request)) = take(backlog) else {
                self.flows.remove(&flow);
                continue;
            };
            self.len -= 1;
            let length = (VirtualTime::from(cost) << 32) / VirtualTime::from(flow.weight);
            self.entries += 1;
            self.schedule.insert((start + length, self.entries, flow));
            return Some((cost, request));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flow(id: u64, weight: u32) -> Principal {
        Principal { id: ClientId(id), weight }
    }

    #[test]
    fn busy_flows_share_cost_by_weight_and_each_keeps_its_order() {
        let mut queue = FairQueue::default();
        for (id, weight, cost) in [(0, 1, 1), (1, 1, 10), (2, 3, 5)] {
            (0..5000).for_each(|number| queue.push(flow(id, weight), cost, (id as usize, number)));
        }
        let (mut served, mut next) = ([0u32; 3], [0; 3]);
        while served.iter().sum::<u32>() < 5000 {
            let (cost, (id, number)) = queue.pop().unwrap();
            assert_eq!(number, next[id]);
            (served[id], next[id]) = (served[id] + cost, number + 1);
        }
        let errors = served.iter().zip([1000, 1000, 3000]).map(|(it, due)| it.abs_diff(due));
        assert!(errors.max() <= Some(10), "{served:?}");
    }

    #[test]
    fn a_newcomer_goes_next_but_gains_nothing_by_asking_one_at_a_time() {
        let mut queue = FairQueue::default();
        (0..1000).for_each(|_| queue.push(flow(0, 1), 1, 0));
        queue.pop();
        let mut waits = Vec::new();
        for _ in 0..3 {
            queue.push(flow(1, 1), 100, 1);
            waits.push(std::iter::from_fn(|| queue.pop()).position(|(_, id)| id == 1).unwrap());
        }
        assert_eq!(waits, [0, 99, 100]);
    }
}

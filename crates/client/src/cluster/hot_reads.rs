//! Finds the hot keys among the gets that are about to be sent, and answers those from their [values](super::hot_values).

use std::{
    collections::BTreeMap,
    hash::BuildHasher,
    task::{Context, Poll},
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use ledgerline_protocol::{Key, Value, Version, messages::storage::Get};
use ledgerline_runtime::{Instant, Runtime, probe, provoke};
use rustc_hash::FxBuildHasher;

use super::{
    hot_values::{AGE_MAX, HotValues},
    read_queue::Read,
    reply::{self, Delivery},
};
use crate::Result;

/// A key is hot once it leads the other keys of its counter by this many gets, and two of them are at one version.
/// So it is never one that only a single transaction after another reads and writes.
const LEAD_MIN: u8 = 32;
/// So a key needs about one get in this many.
const COUNTERS: usize = 256;

type Row = (Key, Option<Value>);
/// A hot key's serial, and the version at which it is being read.
type FetchId = (u64, Version);

/// It is part of the task that sends reads.
pub(super) struct HotReads<'a> {
    values: &'a HotValues,
    runtime: &'a Runtime,
    /// A key's hash picks a counter, which holds the hash of its leading key, the lead, and the version of its last get.
    counters: Box<[(u64, u8, Version); COUNTERS]>,
    waiting: BTreeMap<FetchId, Vec<Read<Get>>>,
    fetches: FuturesUnordered<BoxFuture<'a, (FetchId, Option<Result<Row>>)>>,
}

impl<'a> HotReads<'a> {
    pub fn new(values: &'a HotValues, runtime: &'a Runtime) -> Self {
        let (counters, waiting) = (Box::new([Default::default(); COUNTERS]), BTreeMap::new());
        Self { values, runtime, counters, waiting, fetches: FuturesUnordered::new() }
    }

    /// Takes the gets of hot keys out of those that are about to be sent, and puts in what those need.
    pub fn intercept(&mut self, gets: &mut Vec<Read<Get>>, now: Instant) {
        if gets.is_empty() {
            return;
        }
        let (mut table, mut answered) = (self.values.0.lock(), Vec::new());
        let is_hot = |read: &mut Read<Get>| {
            let (key, hash) = (&read.request.key, FxBuildHasher.hash_one(&read.request.key[..]));
            table.keys.iter().any(|it| it.hash == hash && it.key == *key)
                || self.has_lead(hash, read.request.version) && table.add(hash, key)
        };
        for read in Vec::from_iter(gets.extract_if(.., is_hot)) {
            let (Get { version, key }, is_early) = (&read.request, read.early.is_some());
            let hot = table.keys.iter_mut().find(|it| it.key == *key).expect("it was just seen");
            hot.on_get();
            let id = (hot.serial, *version);
            match hot.value_at(*version, now) {
                // Its rows are used only with a proof of its own.
                Some(_) if is_early => gets.push(read),
                Some(value) => answered.push((read, value.clone())),
                None => {
                    if !self.waiting.contains_key(&id) {
                        gets.push(self.fetch(id, read.request.clone()));
                    }
                    let waiting = self.waiting.entry(id).or_default();
                    if is_early { gets.push(read) } else { waiting.push(read) }
                }
            }
        }
        drop(table);
        let mut delivery = Delivery::new();
        for (read, value) in answered {
            probe("client: knew a hot key's value");
            delivery.add(read.reply, Ok((read.request.key, value)));
        }
        delivery.send();
    }

    /// Counts one get.
    fn has_lead(&mut self, hash: u64, version: Version) -> bool {
        let (leader, lead, last) = &mut self.counters[hash as usize % COUNTERS];
        *leader = if *lead == 0 { hash } else { *leader };
        *lead = if *leader == hash { LEAD_MIN.min(*lead + 1) } else { *lead - 1 };
        let is_repeat = *leader == hash && std::mem::replace(last, version) == version;
        let is_hot = is_repeat && *lead == LEAD_MIN;
        *lead = if is_hot { 0 } else { *lead };
        is_hot || provoke("client: took any key for a hot one")
    }

    fn fetch(&mut self, id: FetchId, request: Get) -> Read<Get> {
        let (sender, reply) = reply::channel();
        let fetch = self.runtime.timeout(AGE_MAX, reply).map(move |it| (id, it.ok()));
        self.fetches.push(fetch.boxed());
        Read::new(request, sender)
    }

    /// Answers those who have shared a request. If that took too long, they are added to `gets`, to be sent one by one.
    pub fn poll(&mut self, gets: &mut Vec<Read<Get>>, now: Instant, cx: &mut Context<'_>) {
        while let Poll::Ready(Some((id, reply))) = self.fetches.poll_next_unpin(cx) {
            let waiting = self.waiting.remove(&id).unwrap_or_default();
            let Some(reply) = reply else {
                gets.extend(waiting);
                continue;
            };
            if let Ok((_, value)) = &reply {
                self.values.0.lock().learn(id.0, id.1, value.clone(), now);
            }
            waiting.into_iter().for_each(|read| read.reply.send(reply.clone()));
        }
    }
}

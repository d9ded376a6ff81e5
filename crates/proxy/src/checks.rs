//! Having the resolvers check some of a payload's transactions, and gathering their verdicts.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use ledgerline_host::pause_if_large;
use ledgerline_protocol::{
    KeyRange,
    messages::{
        proxy::Abort,
        resolver::{CheckId, CheckShare, ReadId, Verdicts},
    },
    routing::Routing,
    share::{self, Check},
};
use ledgerline_runtime::{probe, race};

use super::{Proxy, outcome::OVERLOADED, queue::Queue, routes::ResolverLink, shares, tally::Tally};

/// While commits take far less, verdicts hold for this part of the window. Resolvers keep a dead proxy's candidates for that long.
const LIFETIME_DIVISOR: u64 = 4;

/// What one check has brought so far.
pub(super) struct Checking {
    pub tally: Tally,
    pub routing: Rc<Routing>,
    shares: Rc<Vec<Vec<Check>>>,
    /// The seats that have yet to answer.
    asked: BTreeMap<usize, Asked>,
    replies: FuturesUnordered<LocalBoxFuture<'static, (usize, Option<Verdicts>)>>,
}

struct Asked {
    link: Rc<ResolverLink>,
    /// The resolver has only a past map's keys, and may be gone for good.
    is_past: bool,
    signs_of_life: u64,
}

pub(super) struct Reads(Rc<Vec<Vec<Check>>>);

impl Reads {
    pub fn get(&self, place: u16, ReadId { seat, nth }: ReadId) -> Option<KeyRange> {
        let share = self.0.get(usize::from(seat))?;
        let check = &share[share.binary_search_by_key(&place, |check| check.place).ok()?];
        Some(check.added.iter().chain(check.reads.iter()).nth(nth as usize)?.to_key_range())
    }
}

impl Checking {
    /// Waits for one more resolver, or for ever if all have answered. Safe to cancel.
    pub async fn next_verdicts(&mut self, proxy: &Rc<Proxy>) {
        match self.replies.next().await {
            Some((seat, verdicts)) => self.on_reply(proxy, seat, verdicts),
            None => std::future::pending().await,
        }
    }

    /// To be called now and then. A resolver that has been silent since the last call is suspect. If `others_wait` for
    /// the payload to be settled, its transactions are refused, so that it holds up only those with its keys.
    pub fn give_up_on_silent(&mut self, proxy: &Rc<Proxy>, others_wait: bool) {
        let mut given_up = Vec::new();
        for (&seat, Asked { link, is_past, signs_of_life }) in &mut self.asked {
            if std::mem::replace(signs_of_life, link.signs_of_life()) == *signs_of_life {
                proxy.suspect(link);
                given_up.extend((*is_past || others_wait).then_some(seat));
            }
        }
        given_up.into_iter().for_each(|seat| self.on_reply(proxy, seat, None));
    }

    fn on_reply(&mut self, proxy: &Rc<Proxy>, seat: usize, verdicts: Option<Verdicts>) {
        let Some(Asked { link, is_past, .. }) = self.asked.remove(&seat) else { return };
        let verdicts = verdicts.unwrap_or_else(|| {
            probe("proxy: had no verdicts from a resolver");
            proxy.suspect(&link);
            link.is_given_up.set(true);
            let abort = if is_past { Abort::TooOld } else { Abort::Refused(OVERLOADED) };
            let aborts = self.shares[seat].iter().map(|check| (check.place, abort.clone()));
            Verdicts { aborts: aborts.collect(), ..Verdicts::default() }
        });
        self.tally.count(&self.shares[seat], verdicts);
    }

    pub fn reads(&self) -> Reads {
        Reads(self.shares.clone())
    }

    /// Verdicts that nobody needs any more still show that their resolver is at work.
    pub fn finish(self, proxy: &Proxy) {
        if !self.replies.is_empty() {
            let failed = proxy.failed.clone();
            let counted = self.replies.for_each(async |_| ());
            proxy.tasks.spawn(async move { race(counted, failed.wait_until(|it| *it)).await });
        }
    }
}

impl Proxy {
    /// Sends each resolver its share of `checks`, which are in order and of so many `bytes`.
    pub(super) async fn check(&self, id: CheckId, checks: &[Check], bytes: usize) -> Checking {
        pause_if_large(bytes).await;
        let routing = self.routes.routing.get();
        let shares = Rc::new(shares::split(&routing, checks));
        pause_if_large(bytes).await;
        let window_versions = self.host.settings.window_versions;
        let short = window_versions / LIFETIME_DIVISOR;
        let is_prompt =
            self.queue.read(Queue::last_time) < Duration::from_micros(short / LIFETIME_DIVISOR);
        let lifetime = if id.attempt == 0 && is_prompt { short } else { window_versions };
        let (mut asked, replies) = (BTreeMap::new(), FuturesUnordered::new());
        let is_whole = shares.iter().filter(|share| !share.is_empty()).count() == 1;
        let seats = routing.seats().zip(&*shares).enumerate();
        for (seat, (resolver, share)) in seats.filter(|(_, (_, share))| !share.is_empty()) {
            let request = CheckShare {
                generation: self.id(),
                boot: resolver.boot,
                check: id,
                seat: seat as u16,
                transactions: checks.len() as u16,
                is_whole,
                floor: routing.floor,
                lifetime,
                share: share::encode(share),
            };
            let link = self.routes.link_to(&self.host, resolver);
            let is_past = routing.present.iter().all(|it| it.process != *resolver);
            let reply = (!link.is_given_up.get()).then(|| link.peer().call(&request));
            let answerer = link.clone();
            let verdicts = async move {
                let verdicts = reply?.await.ok()?;
                answerer.shares_checked.update(|count| count + 1);
                Some(verdicts)
            };
            replies.push(verdicts.map(move |verdicts| (seat, verdicts)).boxed_local());
            asked.insert(seat, Asked { signs_of_life: link.signs_of_life(), link, is_past });
        }
        let tally = Tally::new((id, routing.id, lifetime), checks, &shares);
        Checking { tally, routing, shares, asked, replies }
    }
}

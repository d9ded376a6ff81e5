//! Counting one check's verdicts, and making orders of the transactions that have all theirs. There is no I/O here.

use ledgerline_protocol::{
    Version,
    bounded::{BoundedAdd, KeyDigest},
    messages::{
        proxy::Abort,
        resolver::{CheckId, Race, Verdicts},
        sequencer::{Bounds, Conditions, Part},
    },
    routing::RoutingId,
    share::Check,
};

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Tally {
    id: CheckId,
    routing: RoutingId,
    lifetime: u64,
    /// Those that are in no part yet, by place.
    waiting: Vec<Waiting>,
    races: Vec<Race>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Waiting {
    place: u16,
    read_version: Option<Version>,
    bounded_adds: Vec<BoundedAdd<KeyDigest>>,
    verdicts_due: usize,
    /// The least of its verdicts'.
    checked: Version,
    abort: Option<Abort>,
}

/// Transactions that have their verdicts, and go in one order.
pub struct Ready {
    pub part: Part,
    pub conditions: Conditions,
    /// By place, each with the reason if a resolver has refused it.
    pub transactions: Vec<(u16, Option<Abort>)>,
}

impl Waiting {
    fn bounds(&self) -> Option<Bounds> {
        let (place, read_version, adds) = (self.place, self.read_version?, &self.bounded_adds);
        (!adds.is_empty()).then(|| Bounds { place, read_version, adds: adds.clone() })
    }

    fn is_ready(&self) -> bool {
        self.verdicts_due == 0 || self.abort.is_some()
    }
}

impl Tally {
    /// For `checks`, which are in order, and have been split into `shares`.
    pub fn new(
        (id, routing, lifetime): (CheckId, RoutingId, u64),
        checks: &[Check],
        shares: &[Vec<Check>],
    ) -> Self {
        let mut waiting = Vec::from_iter(checks.iter().map(|check| Waiting {
            place: check.place,
            read_version: check.read_version,
            bounded_adds: check.bounded_adds.clone(),
            verdicts_due: 0,
            checked: Version(u64::MAX),
            abort: None,
        }));
        for check in shares.iter().flatten() {
            at(&mut waiting, check.place).expect("it is one of them").verdicts_due += 1;
        }
        assert!(waiting.iter().all(|it| it.verdicts_due > 0), "no resolver checks a transaction");
        Self { id, routing, lifetime, waiting, races: Vec::new() }
    }

    pub fn has_ready(&self) -> bool {
        self.waiting.iter().any(Waiting::is_ready)
    }

    pub fn is_complete(&self) -> bool {
        self.waiting.iter().all(Waiting::is_ready)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// To be called once for each share.
    pub fn count(&mut self, share: &[Check], Verdicts { checked, aborts, races }: Verdicts) {
        self.races.extend(races);
        for check in share {
            if let Some(waiting) = at(&mut self.waiting, check.place) {
                waiting.verdicts_due -= 1;
                waiting.checked = waiting.checked.min(checked);
            }
        }
        for (place, abort) in aborts {
            at(&mut self.waiting, place).map(|waiting| waiting.abort.get_or_insert(abort));
        }
    }

    /// Those of a payload of so many `transactions` that have all their verdicts. The sequencer is asked about each
    /// read version above `watermark`, and each that could leave the window.
    pub fn take_ready(
        &mut self,
        transactions: u16,
        watermark: Version,
        window_versions: u64,
    ) -> Ready {
        let ready = Vec::from_iter(self.waiting.extract_if(.., |it| it.is_ready()));
        let passed = ready.iter().filter(|it| it.abort.is_none());
        let mut places = passed.clone().map(|it| it.place).peekable();
        let left_out =
            (0..transactions).filter(|place| places.next_if_eq(place).is_none()).collect();
        let part = Part { check: self.id, transactions, settled: ready.len() as u16, left_out };

        let checked = passed.clone().map(|it| it.checked).min().unwrap_or_default();
        let safe = checked.plus(self.lifetime).minus(window_versions)..=watermark;
        let bounds = passed.clone().filter_map(Waiting::bounds).collect();
        let read_versions = passed.filter_map(|it| Some((it.place, it.read_version?)));
        let conditions = Conditions {
            routing: self.routing,
            checked,
            lifetime: self.lifetime,
            races: self.races.extract_if(.., |race| part.commits(race.place)).collect(),
            read_versions: read_versions.filter(|(_, read)| !safe.contains(read)).collect(),
            bounds,
        };
        let transactions = ready.into_iter().map(|it| (it.place, it.abort)).collect();
        Ready { part, conditions, transactions }
    }

    /// The places of those that are in no part, and now never will be.
    pub fn take_rest(&mut self) -> Vec<u16> {
        self.waiting.drain(..).map(|it| it.place).collect()
    }
}

fn at(waiting: &mut [Waiting], place: u16) -> Option<&mut Waiting> {
    waiting.binary_search_by_key(&place, |it| it.place).ok().map(|at| &mut waiting[at])
}

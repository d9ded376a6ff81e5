//! Large transactions, whose mutations come ahead of their commits in parcels.
//!
//! A [`Depot`] keeps the parcels until an entry delivers them. It is only a cache: it lasts as long
//! as one subscription, and holds a freight from its first parcel on or not at all. A server that
//! lacks a freight asks the logs for those batches again.

use std::rc::Rc;

use ledgerline_protocol::messages::log::{Entry, Freight};
use ledgerline_protocol::{BatchNumber, Mark, RangeList, Record};
use ledgerline_runtime::{probe, yield_now};

use super::server::Server;
use super::store::Parcels;
use super::subscription::{NoEntry, Subscription};

/// The share of the window's budget that parcels may take, unless they are all of one freight.
const BUDGET_DIVISOR: usize = 8;

pub struct Depot<'a> {
    server: &'a Rc<Server>,
    /// Those of the subscription.
    record: &'a Record,
    ranges: RangeList,
    /// By the batch with the first parcel of each, oldest first.
    freights: Vec<(Mark, Parcels)>,
}

impl<'a> Depot<'a> {
    pub fn new(server: &'a Rc<Server>, record: &'a Record, ranges: RangeList) -> Self {
        Self { server, record, ranges, freights: Vec::new() }
    }

    /// Must see every entry, in order. Returns the parcels that this one delivers.
    pub async fn on_entry(&mut self, entry: &Entry) -> Result<Option<Parcels>, NoEntry> {
        let versions_max = self.server.host.settings.freight_versions_max();
        self.freights.retain(|(first, _)| entry.mark.version.since(first.version) <= versions_max);
        match &entry.freight {
            None => Ok(None),
            Some(Freight::Parcel { first, mutations }) => {
                let budget_bytes = self.server.store.borrow().budget_bytes();
                if *first == entry.mark {
                    self.freights.push((*first, Parcels::new(budget_bytes)));
                }
                if let Some(index) = self.index_of(*first) {
                    self.freights[index].1.push(mutations.clone());
                }
                while self.freights.len() > 1 && self.bytes() > budget_bytes / BUDGET_DIVISOR {
                    self.freights.pop();
                }
                Ok(None)
            }
            Some(Freight::Delivery { first }) => Ok(Some(match self.index_of(*first) {
                Some(index) => self.freights.remove(index).1,
                None => self.fetch(*first, entry.mark.number.previous()).await?,
            })),
        }
    }

    fn index_of(&self, first: Mark) -> Option<usize> {
        self.freights.iter().position(|(mark, _)| *mark == first)
    }

    fn bytes(&self) -> usize {
        self.freights.iter().map(|(_, parcels)| parcels.bytes()).sum()
    }

    /// The batches may lie in several generations, since a tail moves on to the next one's logs.
    async fn fetch(&self, wanted: Mark, last: BatchNumber) -> Result<Parcels, NoEntry> {
        probe("storage: asked for parcels again");
        let mut parcels = Parcels::new(self.server.store.borrow().budget_bytes());
        let mut from = wanted.number;
        while from <= last {
            let (logs, end) = self.record.logs_holding(from).ok_or(NoEntry::Trimmed)?;
            let (end, ranges) = (end.map_or(last, |end| end.min(last)), self.ranges.clone());
            let mut again = Subscription::open(&self.server.host, logs, from, Some(end), ranges);
            while from <= end {
                for entry in again.next(self.server).await? {
                    if let Some(Freight::Parcel { first, mutations }) = entry.freight
                        && first == wanted
                    {
                        parcels.push(mutations);
                    }
                    from = entry.mark.number.next();
                }
                yield_now().await;
            }
        }
        Ok(parcels)
    }
}

//! Tells the cluster how this client's transactions have gone, for `ledgerline top` and the metrics.
//!
//! It sends at most one small request a second, on a connection that commits use already, and none while it has
//! nothing to tell. A report that is lost is not repeated.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use ledgerline_protocol::{
    messages::control::ReportTransactions,
    tag::Tag,
    tally::{Tallies, Tally, add_under},
};
use ledgerline_runtime::Signal;
use parking_lot::Mutex;

use super::pipeline::Pipeline;

const REPORT_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Reporter {
    is_on: AtomicBool,
    untold: Mutex<Tallies>,
    has_news: Signal<bool>,
}

impl Reporter {
    pub fn turn_on(&self) {
        self.is_on.store(true, Relaxed);
    }

    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    pub fn add(&self, tag: Option<Tag>, tally: &Tally) {
        let mut untold = self.untold.lock();
        let is_first = untold.is_empty();
        add_under(&mut untold, tag, tally);
        drop(untold);
        if is_first {
            self.has_news.set(true);
        }
    }

    pub(super) async fn run(&self, pipeline: &Pipeline) {
        let runtime = pipeline.runtime();
        loop {
            self.has_news.wait_until(|&has_news| has_news).await;
            self.has_news.set(false);
            let proxies = pipeline.proxies().await;
            let report = ReportTransactions(std::mem::take(&mut self.untold.lock()));
            // To drop the call would withdraw it.
            let _call = proxies.map(|it| it.for_commit(runtime.now()).peer.call(&report));
            runtime.sleep(REPORT_EVERY).await;
        }
    }
}

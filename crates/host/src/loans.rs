//! Memory that the live store's engine lends to restores and to open snapshots.
//!
//! Each borrower bounds itself. Restores take half of the cache's share, or one takes all of it, and each of at most
//! eight snapshots takes an eighth of the engine's own.

use std::{rc::Rc, time::Duration};

use ledgerline_engine::Engine;
use ledgerline_runtime::{Runtime, Signal};

/// A borrower does not wait longer for an engine whose disk hangs.
const WAIT_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Loans {
    wanted_bytes: Signal<usize>,
    /// What the engine has let go of.
    freed_bytes: Signal<usize>,
}

/// The engine has its memory back when this is dropped.
pub struct Loan {
    loans: Rc<Loans>,
    bytes: usize,
}

impl Loans {
    /// Waits until the engine has freed the memory.
    pub async fn borrow(self: &Rc<Self>, runtime: &Runtime, bytes: usize) -> Loan {
        self.wanted_bytes.update(|wanted| *wanted += bytes);
        let loan = Loan { loans: self.clone(), bytes };
        let freed = self.freed_bytes.wait_until(|freed| *freed >= self.wanted_bytes.get());
        _ = runtime.timeout(WAIT_MAX, freed).await;
        loan
    }

    /// Never ends.
    pub async fn take_from(self: Rc<Self>, engine: Rc<dyn Engine>) {
        loop {
            self.wanted_bytes.wait_until(|wanted| *wanted != self.freed_bytes.get()).await;
            let wanted = self.wanted_bytes.get();
            self.freed_bytes.update(|freed| *freed = wanted.min(*freed));
            // An engine that is closed takes no memory.
            _ = engine.lend(wanted).await;
            self.freed_bytes.set(wanted);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.loans.wanted_bytes.update(|wanted| *wanted -= self.bytes);
    }
}

use std::collections::VecDeque;

use ledgerline_protocol::{
    ConflictRange, ConflictRanges, KeyRange, Version,
    messages::resolver::{Footprint, Verdict},
};
use ledgerline_runtime::probe;

use super::{history::History, lists::Lists};

/// The resolver's rule, with no I/O: takes batches in order and gives their verdicts.
pub struct Checker {
    history: History,
    lists: Lists,
    window: Window,
}

impl Checker {
    /// Knows of no write at or before `opening`. If `window_versions` of history would take more
    /// than about `history_bytes_max`, it keeps less.
    pub fn new(opening: Version, window_versions: u64, history_bytes_max: u64) -> Self {
        let window = Window {
            floor: opening,
            newest: opening,
            versions_max: window_versions,
            bytes_max: history_bytes_max,
            batches: VecDeque::new(),
            bytes: 0,
        };
        let lists = Lists::new(ConflictRanges::SORTED_BYTES_MIN);
        Self { history: History::new(opening), lists, window }
    }

    /// Keeps a transaction's writes as a list, unfiled, if they take this many bytes.
    pub fn listing_from(self, bytes: usize) -> Self {
        Self { lists: Lists::new(bytes), ..self }
    }

    /// A transaction also conflicts with those that passed before it in the same batch.
    pub fn check(&mut self, version: Version, transactions: &[Footprint]) -> Vec<Verdict> {
        self.check_unless(version, transactions, |_| None)
    }

    /// Likewise, but a transaction also conflicts over any range that `objection` names.
    pub fn check_unless(
        &mut self,
        version: Version,
        transactions: &[Footprint],
        objection: impl Fn(&Footprint) -> Option<KeyRange>,
    ) -> Vec<Verdict> {
        self.window.advance(version);
        self.history.forget_through(self.window.floor);
        self.lists.forget_through(self.window.floor);
        let mut recorded_bytes = 0;
        let mut verdicts = Vec::with_capacity(transactions.len());
        for transaction in transactions {
            let verdict = match self.judge(version, transaction) {
                Verdict::Pass => objection(transaction).map_or(Verdict::Pass, Verdict::Conflict),
                refusal => refusal,
            };
            if verdict == Verdict::Pass {
                let file = |write: ConflictRange<'_>| self.history.record(write, version);
                self.lists.record(&transaction.writes, version, file);
                recorded_bytes += transaction.writes.packed().len() as u64;
            }
            verdicts.push(verdict);
        }
        self.window.charge(recorded_bytes);
        verdicts
    }

    /// Whether a write to `range` has passed since `version`, as far as the history tells.
    pub fn written_after(&mut self, range: ConflictRange<'_>, version: Version) -> bool {
        self.history.written_after(range, version) || self.lists.written_after(range, version)
    }

    fn judge(&mut self, version: Version, transaction: &Footprint) -> Verdict {
        let Some(read_version) = transaction.read_version else { return Verdict::Pass };
        if read_version < self.window.floor {
            probe("resolver: a read version was too old");
            return Verdict::TooOld;
        }
        // Nobody can have seen this batch's writes, whatever read version they claim.
        let seen = read_version.min(version.minus(1));
        match transaction.reads.iter().find(|&read| self.written_after(read, seen)) {
            Some(read) => Verdict::Conflict(read.to_key_range()),
            None => Verdict::Pass,
        }
    }
}

/// Decides how far back the history reaches.
struct Window {
    /// Every write above this is in the history.
    floor: Version,
    newest: Version,
    versions_max: u64,
    bytes_max: u64,
    /// The bytes that each batch above the floor recorded, oldest first, and their sum.
    batches: VecDeque<(Version, u64)>,
    bytes: u64,
}

impl Window {
    fn advance(&mut self, version: Version) {
        assert!(version > self.newest, "batches out of order");
        self.newest = version;
        self.floor = self.floor.max(version.minus(self.versions_max));
        while let Some(&(oldest, bytes)) = self.batches.front()
            && (oldest <= self.floor || self.bytes > self.bytes_max)
        {
            self.floor = self.floor.max(oldest);
            self.bytes -= bytes;
            self.batches.pop_front();
        }
    }

    fn charge(&mut self, bytes: u64) {
        if bytes > 0 {
            self.batches.push_back((self.newest, bytes));
            self.bytes += bytes;
        }
    }
}

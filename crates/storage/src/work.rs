//! Counting work, so that no request keeps the node's one thread for long.
//!
//! Whatever may take long is done in *steps*, with the node's other tasks let in between. Work is
//! counted and not timed, so that the simulator pauses where a real node would. A unit is about one
//! search of a tree, or half a microsecond.

/// Copying or comparing this much is one unit.
const UNIT_BYTES: usize = 512;

/// What one step may do. Whoever is given it does a little even if it is spent, so that every step
/// gets somewhere.
#[derive(Clone, Copy)]
pub struct Work {
    spent: usize,
    limit: usize,
}

impl Work {
    pub fn up_to(limit: usize) -> Self {
        Self { spent: 0, limit }
    }

    pub fn unlimited() -> Self {
        Self::up_to(usize::MAX)
    }

    pub fn spend(&mut self, units: usize) {
        self.spent += units;
    }

    /// Counts the work for one key or row of this size.
    pub fn spend_on(&mut self, bytes: usize) {
        self.spent += 1 + bytes / UNIT_BYTES;
    }

    pub fn spent(&self) -> usize {
        self.spent
    }

    pub fn is_spent(&self) -> bool {
        self.spent >= self.limit
    }

    /// Starts the next step, if this one is over. Says whether it was.
    pub fn renew_if_spent(&mut self) -> bool {
        let is_spent = self.is_spent();
        if is_spent {
            self.spent = 0;
        }
        is_spent
    }
}

//! What the layers on one transaction tell each other.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Deref, DerefMut},
};

use crate::{Error, Result, Value};

/// Keys that layers have noted in one attempt, to mean what they like. See
/// [`Transaction::exclusively`](crate::Transaction::exclusively).
#[derive(Debug, Default)]
pub struct Claims {
    keys: BTreeSet<Vec<u8>>,
    /// What layers have written and cannot read back, such as a value with a versionstamp. A commit ends them.
    pub notes: BTreeMap<Vec<u8>, Value>,
    epoch: Epoch,
}

/// The time for which one attempt takes writes. A commit, a retry or a reset ends it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Epoch(u64);

impl Claims {
    /// Take it before a read, and [check](Self::check_epoch) it before the writes that follow from that.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Fails if writes would now miss their commit, or go into another attempt than the reads did.
    pub fn check_epoch(&self, epoch: Epoch) -> Result<()> {
        if self.epoch == epoch { Ok(()) } else { Err(Error::Cancelled) }
    }

    /// The transaction calls this as its commit begins.
    pub fn on_commit(&mut self) {
        self.notes.clear();
        self.epoch.0 += 1;
    }

    /// The transaction calls this as it discards an attempt.
    pub fn on_new_attempt(&mut self) {
        self.keys.clear();
        self.notes.clear();
        self.epoch.0 += 1;
    }
}

impl Deref for Claims {
    type Target = BTreeSet<Vec<u8>>;

    fn deref(&self) -> &Self::Target {
        &self.keys
    }
}

impl DerefMut for Claims {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.keys
    }
}

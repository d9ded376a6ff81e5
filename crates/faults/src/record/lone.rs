//! A client with a connection of its own, which runs one small transaction after another.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use super::HistoryWriter;
use super::client::Client;
use super::plan::Plan;
use crate::history::{Outcome, Query, Write};

/// Short, so that a client that is refused keeps trying.
const TIMEOUT: Duration = Duration::from_millis(300);

pub struct Lone(Client);

impl Lone {
    /// It connects from wherever this thread and its runtime are.
    pub fn connect(cluster: &Path, history_writer: Arc<HistoryWriter>) -> Result<Lone> {
        Client::connect(cluster, history_writer, None).map(Lone)
    }

    /// Reads a counter, or adds to it. Returns whether that succeeded.
    pub async fn transact(&self, writes: bool) -> bool {
        let plan = match writes {
            true => Plan::new(Vec::new(), vec![Write::Add(0, 1)]),
            false => Plan::new(vec![(Query::Get(0), false)], Vec::new()),
        };
        let outcome = self.0.once(&Plan { timeout: TIMEOUT, ..plan }).await;
        matches!(outcome, Outcome::Committed(_) | Outcome::ReadOnly)
    }
}

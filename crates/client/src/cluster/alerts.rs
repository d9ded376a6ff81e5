//! Waking a storage server in time for a read.
//!
//! In a quiet cluster every server is asleep when a read comes, and waking it is a third of the
//! read's time. But a transaction's first read follows its read version by one round trip. So the
//! shortcut *alerts* the server meanwhile, which then stays awake for a moment.
//!
//! Usually that read has been made already, and only waits for the version. If the program asks for
//! the version first, the shard can only be guessed: it is the one that the last two transactions
//! both began with, if there is one. A wrong guess costs a server a short vigil.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use ledgerline_protocol::{Version, messages::resolver::Turn};
use parking_lot::Mutex;

use super::{
    Cluster, ReadVersion,
    hedge::worst_first,
    locations::{Spot, Team},
};
use crate::Result;

/// Long enough for the read version to arrive, and for the program to answer it with a read.
const VIGIL_FOR_A_READ: Duration = Duration::from_micros(400);

#[derive(Default)]
pub(super) struct Alerts {
    /// Whether the last read version came by the shortcut. If not, reads are spared all this.
    is_on: AtomicBool,
    forecast: Mutex<Forecast>,
}

#[derive(Default)]
struct Forecast {
    /// The owners of the latest first read.
    team: Option<Arc<Team>>,
    /// That read waits for a version which has not been asked for yet.
    is_waiting: bool,
    /// The first read before it was of the same shard.
    is_habit: bool,
    /// A version has been asked for, and no read has followed.
    is_next_first: bool,
}

impl Alerts {
    pub fn on_ordinary_round(&self) {
        self.is_on.store(false, Relaxed);
    }
}

impl Cluster {
    /// Call it as the shortcut is taken.
    pub(super) fn alert_for_first_read(&self) {
        self.alerts.is_on.store(true, Relaxed);
        let mut forecast = self.alerts.forecast.lock();
        let is_waiting = std::mem::take(&mut forecast.is_waiting);
        forecast.is_next_first = !is_waiting;
        if let Some(team) = forecast.team.as_ref().filter(|_| is_waiting || forecast.is_habit) {
            self.alert_best(team, VIGIL_FOR_A_READ);
        }
    }

    /// The version at which to read from `key` on, or in `reverse`, up to it.
    pub async fn version_for_read(
        &self,
        version: &ReadVersion,
        key: &[u8],
        reverse: bool,
    ) -> Result<Version> {
        let spot = || if reverse { Spot::Before(key) } else { Spot::At(key) };
        if self.alerts.is_on.load(Relaxed) {
            self.foresee_read(spot(), version.peek().is_none());
        }
        let number = version.clone().get().await?;
        if version.turn().is_some_and(|turn| turn.is_rushed)
            && let Some(team) = self.locations.cached(spot())
        {
            self.alert_best(&team, Turn::VIGIL);
        }
        Ok(number)
    }

    fn foresee_read(&self, spot: Spot<'_>, is_waiting: bool) {
        let mut forecast = self.alerts.forecast.lock();
        if std::mem::take(&mut forecast.is_next_first) || is_waiting && !forecast.is_waiting {
            let team = self.locations.cached(spot);
            let both = team.as_ref().zip(forecast.team.as_ref());
            let is_habit = both.is_some_and(|(new, old)| Arc::ptr_eq(new, old));
            *forecast = Forecast { team, is_waiting, is_habit, is_next_first: false };
        }
    }

    /// Alerts the owner that a read would go to now.
    fn alert_best(&self, team: &Team, length: Duration) {
        let mut owners = worst_first(&team.servers, self.home(team), self.runtime().now());
        owners.pop().inspect(|&(_, best)| team.servers[best].peer.alert(length));
    }
}

//! What keeps a primary with a witness from serving applications once it has been replaced.
//!
//! Two rules, of which neither needs a clock:
//!
//! - An application is answered only after a *confirmation* that was asked for after its request had come.
//! - No application's commit gets a version above the *limit*, and no feed goes beyond that. This bounds what a
//!   failover drops.
//!
//! This is each node's side. `standby/confirmation.rs` fetches the confirmations, in rounds that many requests share.

use std::time::Duration;

use ledgerline_protocol::{Version, site::Site};
use ledgerline_runtime::{Runtime, Signal};

/// A request that is not confirmed has another round begun this often, and is given up after so many.
const RETRY_AFTER: Duration = Duration::from_millis(100);
const TRIES: u32 = 15;

/// An attachment and an epoch.
type Reign = (u64, u64);

#[derive(Clone, Default)]
pub struct Fence {
    rounds: Signal<Rounds>,
    confirmed: Signal<Confirmed>,
}

#[derive(Default)]
struct Rounds {
    begun: u64,
    is_wanted: bool,
}

#[derive(Default)]
struct Confirmed {
    reign: Reign,
    round: u64,
    limit: Version,
}

fn reign(site: &Site) -> Reign {
    (site.attachment, site.epoch)
}

impl Fence {
    /// The future says whether `site` is known not to have been replaced before this call.
    pub fn confirm(&self, runtime: &Runtime, site: &Site) -> impl Future<Output = bool> + use<> {
        let (this, runtime, reign) = (self.clone(), runtime.clone(), reign(site));
        let round = site.needs_confirmation().then(|| self.want_round());
        async move {
            let Some(round) = round else { return true };
            for _ in 0..TRIES {
                let confirmed =
                    this.confirmed.wait_until(|it| it.reign == reign && it.round >= round);
                if runtime.timeout(RETRY_AFTER, confirmed).await.is_ok() {
                    return true;
                }
                this.want_round();
            }
            false
        }
    }

    /// The highest limit that this node has heard of, unless the site has none.
    pub fn limit(&self, site: &Site) -> Option<Version> {
        let witness = site.witness.as_ref().filter(|_| site.is_primary())?;
        let heard = self.confirmed.read(|it| (it.reign == reign(site)).then_some(it.limit));
        heard.max(Some(site.began.plus(witness.lag_versions_max)))
    }

    /// Returns the number of the next round.
    fn want_round(&self) -> u64 {
        self.rounds.update(|rounds| {
            rounds.is_wanted = true;
            rounds.begun + 1
        })
    }

    pub async fn until_wanted(&self) {
        self.rounds.wait_until(|rounds| rounds.is_wanted).await;
    }

    /// Returns the round's number. Its question must be sent after this call.
    pub fn begin_round(&self) -> u64 {
        self.rounds.update(|rounds| {
            *rounds = Rounds { begun: rounds.begun + 1, is_wanted: false };
            rounds.begun
        })
    }

    pub fn on_confirmed(&self, site: &Site, round: u64, limit: Version) {
        self.confirmed.update(|known| {
            if known.reign == reign(site) {
                (known.round, known.limit) = (known.round.max(round), known.limit.max(limit));
            } else if round > known.round {
                *known = Confirmed { reign: reign(site), round, limit };
            }
        });
    }
}

//! Measures a standby's lag, and how long commits pause when the primary changes.
//!
//! ```sh
//! cargo run --release --example standby_probe -- PRIMARY.cluster STANDBY.cluster SECONDS
//! ```
//!
//! It commits a hundred times a second. A commit's lag lasts from its acknowledgement until the standby says that
//! it has it, so run this beside both sites, as with `ledgerline dev --site-round-trip`. It uses no TLS.

use std::{cell::RefCell, collections::VecDeque, time::Duration};

use anyhow::{Result, bail};
use ledgerline_client::{ClusterFile, Database, Transaction, sites::Distant};
use ledgerline_runtime::race;

const INTERVAL: Duration = Duration::from_millis(10);
const PAUSE_SHOWN: Duration = Duration::from_millis(100);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [primary, standby, seconds] = &arguments[..] else {
        bail!("give the primary's cluster file, the standby's, and a number of seconds");
    };
    let (database, length) = (Database::open(primary)?, Duration::from_secs(seconds.parse()?));
    let (standby, runtime) =
        (std::fs::read_to_string(standby)?.parse::<ClusterFile>()?, database.runtime());
    let (waiting, lags) = (RefCell::new(VecDeque::new()), RefCell::new(Vec::<Duration>::new()));
    let update = async |tx: Transaction| {
        tx.get("standby-probe").await?;
        tx.set("standby-probe", "");
        Ok(tx)
    };
    let commit = async {
        let began = runtime.now();
        while runtime.now() - began < length {
            let asked = runtime.now();
            let version = database.run(update).await?.committed().map(|stamp| stamp.version);
            waiting.borrow_mut().push_back((version, runtime.now()));
            if runtime.now() - asked > PAUSE_SHOWN {
                println!("at {:.1?}, a commit took {:.0?}", asked - began, runtime.now() - asked);
            }
            runtime.sleep(INTERVAL).await;
        }
        anyhow::Ok(())
    };
    let standby = Distant::new(runtime, &(&standby).into());
    let follow = standby.follow_progress(|progress| {
        while let Some((_, at)) = waiting.borrow_mut().pop_front_if(|it| it.0 <= progress.version) {
            lags.borrow_mut().push(runtime.now() - at);
        }
    });
    race(commit, async { match follow.await {} }).await?;

    let mut lags = lags.take();
    lags.sort();
    if let Some(worst) = lags.last() {
        let [median, p99] = [50, 99].map(|percent| lags[lags.len() * percent / 100]);
        println!(
            "lag of {} commits: p50 {median:.0?}, p99 {p99:.0?}, most {worst:.0?}",
            lags.len()
        );
    }
    Ok(())
}

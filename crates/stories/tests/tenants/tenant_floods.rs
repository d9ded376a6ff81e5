//! A quiet tenant beside one that floods the cluster from many hosts.
//!
//! The nodes are far slower than real ones, so that a flood is quick to play. Their time goes by bytes.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use ledgerline_client::{Result, Transaction};
use ledgerline_protocol::{KeyRange, MutationKind, messages::proxy::Priority};
use ledgerline_runtime::race;

use ledgerline_sim::{
    scenario::{Costs, Scenario},
    world::{CpuCosts, SimRng},
};
use ledgerline_stories::{
    SECOND, seed, stage_on,
    tenants::{connect, set_tenant, writer_of},
};

const HOSTS: usize = 20;
const USERS: u32 = 20;
const USER_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
enum Flood {
    Small,
    SystemPriority,
    FewAdds,
    ManyKeys,
    Appends,
    Clears,
    Bulky,
    LongRanges,
    Losers,
    Gets,
    Scans,
    Estimates,
}

impl Flood {
    async fn fill(self, tx: Transaction, rng: &SimRng) -> Result<()> {
        let key = || format!("loud/{}", rng.below(100_000));
        let rows = KeyRange::prefix(b"loud/row");
        match self {
            Self::Small => tx.set(key(), "value"),
            Self::SystemPriority => {
                tx.configure(|options| options.priority = Priority::System);
                tx.set(key(), "value");
            }
            Self::FewAdds => (0..5).for_each(|_| tx.add(key(), 1)),
            Self::ManyKeys => (0..40).for_each(|_| tx.set(key(), "")),
            Self::Appends => {
                (0..25).for_each(|_| tx.atomic(MutationKind::AppendIfFits, key(), "+"))
            }
            Self::Clears => {
                (0..25).map(|_| key()).for_each(|it| tx.clear_range(&it, it.clone() + "!"))
            }
            Self::Bulky => tx.set(key(), [7; 3000]),
            Self::LongRanges => tx.add_write_conflict_range(key() + &"x".repeat(2000), "loud/z"),
            Self::Losers => tx.get("loud/hot").await.map(|_| tx.set("loud/hot", [7; 500]))?,
            Self::Gets => drop(try_join_all((0..20).map(|_| tx.get(key()))).await?),
            Self::Scans => drop(tx.get_range(rows).await?),
            Self::Estimates => drop(tx.split_points(rows, 1).await?),
        }
        Ok(())
    }
}

/// The quiet tenant must keep 95% of its commits, and if `demands_tail`, under twice its p99.
fn check(seed: u64, flood: Flood, demands_tail: bool) {
    let mut scenario = Scenario::calm(5);
    let kilobyte = Duration::from_micros(200);
    let cpu = CpuCosts {
        received_kilobyte: kilobyte,
        sent_kilobyte: kilobyte / 4,
        shows_on_clock: true,
        ..CpuCosts::default()
    };
    scenario.hardware.costs = Some(Costs { cpu, bytes_per_second: 1_250_000_000 });
    stage_on(seed, scenario, async move |cluster, story| {
        set_tenant(story, "loud", &writer_of("loud/")).await;
        set_tenant(story, "quiet", &writer_of("quiet/")).await;
        let (quiet, loud) =
            (connect(cluster, "quiet"), [(); HOSTS].map(|()| connect(cluster, "loud")));
        let fill = async |tx: Transaction| {
            (0..50).for_each(|row| tx.set(format!("loud/row{row}"), [7; 100]));
            Ok(())
        };
        loud[0].run(fill).await.unwrap();
        let (times, flooded, rng) = (RefCell::new(Vec::new()), Cell::new(0), cluster.rng.fork());
        let user = async |user: u32| {
            let key = &format!("quiet/{user}");
            cluster.sleep(USER_PERIOD * user / USERS).await;
            loop {
                let began = cluster.timeline().now();
                quiet.run(async |tx| tx.get(key).await.map(|_| tx.set(key, ""))).await.unwrap();
                let took = cluster.timeline().now() - began;
                times.borrow_mut().push(took);
                cluster.sleep(USER_PERIOD.saturating_sub(took)).await;
            }
        };
        let strike = async |worker: usize| loop {
            loud[worker % HOSTS].run(|tx| flood.fill(tx, &rng)).await.unwrap();
            flooded.update(|count| count + 1);
        };
        let count_and_p99 = async || {
            cluster.sleep(2 * SECOND).await;
            times.take();
            flooded.take();
            cluster.sleep(4 * SECOND).await;
            let mut times = times.take();
            times.sort_unstable();
            (times.len(), times[times.len() * 99 / 100])
        };
        let measure = async {
            let calm = count_and_p99().await;
            let flooding = async { join_all((0..1000).map(strike)).await.remove(0) };
            let beside = race(count_and_p99(), flooding).await;
            let figures = format!("{flood:?} got {}: {calm:?} became {beside:?}", flooded.get());
            println!("{figures}");
            assert!(!demands_tail || beside.1 < 2 * calm.1, "the tail has doubled. {figures}");
            assert!(beside.0 * 100 >= calm.0 * 95 && flooded.get() > 100, "{figures}");
        };
        race(measure, async { _ = join_all((0..USERS).map(user)).await }).await;
    });
}

macro_rules! floods {
    ($($name:ident: $flood:ident, $demands_tail:literal,)*) => {$(
        #[test]
        fn $name() {
            check(seed(), Flood::$flood, $demands_tail);
        }
    )*};
}

// Known issue: floods-lengthen-tenants-tails. Where the tail is not demanded, it is 1.4 to 2.4 times its usual length.
floods! {
    beside_small_commits: Small, true,
    beside_commits_that_claim_system_priority: SystemPriority, true,
    beside_a_few_additions: FewAdds, true,
    beside_appends: Appends, true,
    beside_gets: Gets, true,
    beside_estimates: Estimates, true,
    beside_commits_that_lose_conflicts: Losers, true,
    beside_long_conflict_ranges: LongRanges, true,
    beside_many_keys: ManyKeys, false,
    beside_range_clears: Clears, false,
    beside_scans: Scans, false,
}

/// Known issue: floods-lengthen-tenants-tails. The first bulky commits can take most of the two seconds.
#[test]
#[should_panic(expected = "the tail has doubled")]
fn beside_bulky_commits() {
    (0..8).for_each(|later| check(seed() + later, Flood::Bulky, true));
}

//! A staged run that goes further than the storm may: every node has a bad block at once, each in
//! another place. No replica is whole, and yet no row may be lost. In some runs the disks are too
//! full to rebuild on: for a while, or if only one node is damaged, for good.

use std::{rc::Rc, time::Duration};

use ledgerline_client::Transaction;
use ledgerline_engine::Fault;
use ledgerline_protocol::{KeyRange, MutationKind};

use crate::{
    Report, audit,
    cluster::Cluster,
    model::History,
    run::{run, scenario_of},
    story::Story,
    world::{DiskTrouble, SimRng},
};

const ROWS: usize = 200;
/// Node `n` cannot read the first few of the rows from `n` times this.
const ROWS_PER_NODE: usize = 10;
const TIME_LIMIT: Duration = Duration::from_secs(60);

/// With an even `seed` there is no cache, so the first read meets the damage.
pub fn run_with_bad_blocks(seed: u64) -> Report {
    let mut scenario = scenario_of(seed);
    if seed.is_multiple_of(2) {
        scenario.settings.cache_bytes_max = 0;
    }
    run(seed, scenario, move |cluster, history| tell(cluster, history, SimRng::new(seed)))
}

fn key(row: usize) -> String {
    format!("cold/{row:03}")
}

async fn tell(cluster: Rc<Cluster>, history: History, rng: SimRng) -> Result<(), String> {
    let story = Story::found(cluster.clone(), history).await?;
    let database = &story.operator.database;
    let add_one = async |rows: &[usize]| {
        let add = database.run(|transaction: Transaction| async move {
            rows.iter().for_each(|&row| transaction.atomic(MutationKind::Add, key(row), [1]));
            Ok(())
        });
        story.within(TIME_LIMIT, "commit", add).await?.map_err(|error| error.to_string())
    };
    add_one(&Vec::from_iter(0..ROWS)).await?;
    story.heal().await?;
    // Until the logs have forgotten the rows.
    let settings = &cluster.scenario.settings;
    let versions = 2 * (settings.window_versions + settings.log_retention_versions);
    cluster.sleep(Duration::from_micros(versions)).await;

    let clients = story.start_clients();
    let damaged = rng.sample(cluster.nodes(), rng.pick_weighted(&[(1, 1), (usize::MAX, 3)]));
    let trouble =
        rng.chance(0.5).then_some(DiskTrouble::Full(settings.disk_reserve_bytes * 19 / 10));
    for (node, first) in damaged.iter().zip((0..).step_by(ROWS_PER_NODE)) {
        node.drive.borrow().set_trouble(trouble);
        let bad = key(first).into_bytes()..key(first + 3).into_bytes();
        node.drive.borrow().corrupt_engine(Fault::CorruptRange(bad));
    }
    let added_to = rng.sample(0..ROWS, rng.pick(&[0, 20, ROWS]));
    add_one(&added_to).await?;
    let cold = || audit::read_all(database, KeyRange::new("cold/", "cold0"));
    let cut_power = async {
        for machine in rng.sample(cluster.machines(), rng.below(4)) {
            cluster.sleep(rng.millis(10.0, 2000.0)).await;
            cluster.cut_power(&machine);
            cluster.sleep(rng.millis(10.0, 500.0)).await;
            cluster.restore_power(&machine);
        }
        if damaged.len() > 1 {
            cluster.sleep(rng.millis(10.0, 15_000.0)).await;
            damaged.iter().for_each(|node| node.drive.borrow().set_trouble(None));
        }
    };
    let (rows, ()) =
        futures::join!(story.within(TIME_LIMIT, "serve intact rows", cold()), cut_power);
    let counts = (0..ROWS).map(|row| vec![1 + u8::from(added_to.contains(&row))]);
    if !rows??.iter().map(|(_, value)| value.to_vec()).eq(counts) {
        return Err("P1: rows near bad blocks were lost or changed".into());
    }
    story.conclude(&clients).await
}

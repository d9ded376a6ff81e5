//! More requests than can be served.

use std::cell::{Cell, RefCell};

use futures::future::join_all;
use ledgerline_protocol::{Trust, Version};

use super::{SECOND, stage};
use crate::{scenario::Scenario, world::Link};

/// A distant client gets only so many read versions a second, so enough callers make a queue stand.
#[test]
fn a_standing_queue_gives_fresh_versions_soon_to_most_and_in_the_end_to_all() {
    stage(Scenario::calm(3), async |cluster, story| {
        let from = cluster.network.add_machine();
        let links = cluster.machines().into_iter().map(|to| Link { from, to: to.id });
        cluster.network.slow_down(&links.collect::<Vec<_>>(), SECOND / 10);
        let database = cluster.connect(&cluster.director, from, Trust::Client);
        let now = || database.runtime().now();
        let (began, acknowledged, waits) = (now(), Cell::new(Version(0)), RefCell::new(Vec::new()));
        let is_over = || now() - began > 6 * SECOND;

        let writer = async {
            while !is_over() {
                let tx = story.operator.database.begin();
                tx.set("key", "value");
                acknowledged.set(tx.commit().await.unwrap().unwrap().version);
            }
        };
        let reader = async |_| {
            while !is_over() {
                let (asked, floor) = (now(), acknowledged.get());
                assert!(database.begin().read_version().await.unwrap() >= floor);
                if asked - began > 4 * SECOND {
                    waits.borrow_mut().push(now() - asked);
                }
            }
        };
        futures::join!(writer, join_all((0..6000).map(reader)));

        let mut waits = waits.into_inner();
        waits.sort_unstable();
        let median = waits[waits.len() / 2];
        assert!(waits.len() > 15_000 && median < SECOND / 4, "{} {median:?}", waits.len());
    });
}

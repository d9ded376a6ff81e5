//! Requests that a paused node carries out late, and calls that their caller cancels or neglects.

use std::rc::Rc;

use futures::{FutureExt, future::join_all};
use ledgerline_client::{Error, Options};
use ledgerline_protocol::{KeyRange, holds::HOLDS};

use ledgerline_sim::{
    cluster::{Cluster, Machine},
    scenario::Scenario,
    story::Story,
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{links_between, machine_at, view},
    stage, stage_at_length,
};

/// Clients ask it about holds, feeds and snapshots.
fn map_holder(cluster: &Cluster, story: &Story) -> Rc<Machine> {
    machine_at(cluster, &view(story).map_holders[0])
}

/// Pauses a node during `work`, and gives it time to catch up with the requests.
async fn with_a_paused_node(cluster: &Cluster, story: &Story, work: impl Future) {
    let process = map_holder(cluster, story).nodes[0].process().unwrap();
    process.pause();
    work.await;
    process.resume();
    cluster.sleep(5 * SECOND).await;
}

#[test]
fn a_late_release_leaves_a_new_hold_alone() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let client = &application(cluster);
        let start_afresh = async |reader: u32| {
            client.release_changes(&reader.to_string()).await.unwrap();
            let present = client.run(|tx| tx.read_version()).await.unwrap();
            client.hold_changes(&reader.to_string(), present).await.unwrap();
        };
        join_all((0..24).map(start_afresh)).await;
        with_a_paused_node(cluster, story, join_all((0..24).map(start_afresh))).await;
        let system = story.operator.database.with_options(Options::system());
        assert_eq!(system.run(|tx| tx.get_range(HOLDS)).await.unwrap().rows.len(), 24);
    });
}

#[test]
fn a_snapshot_whose_taker_has_given_up_is_deleted() {
    stage(Scenario::calm(3), async |cluster, _| {
        let client = &application(cluster);
        client.take_snapshot(KeyRange::USER).await.unwrap().delete().await.unwrap();
        for step in 0..10 {
            let patience = SECOND / 10_000 * (1 << step);
            _ = client.runtime().timeout(patience, client.take_snapshot(KeyRange::USER)).await;
            cluster.sleep(2 * SECOND).await;
            assert_eq!(client.snapshots().await.unwrap().len(), 0, "after {patience:?}");
        }
    });
}

#[test]
fn a_late_request_revives_no_snapshot() {
    stage_at_length(Scenario::calm(5), async |cluster, story| {
        let client = &application(cluster);
        let read_some = async |_| {
            for _ in 0..6 {
                client.take_snapshot(KeyRange::USER).await.unwrap().delete().await.unwrap();
            }
        };
        join_all((0..4).map(read_some)).await;
        with_a_paused_node(cluster, story, join_all((0..4).map(read_some))).await;
        assert_eq!(client.snapshots().await.unwrap().len(), 0);
    });
}

#[test]
fn a_feed_leaves_a_node_that_is_cut_off_however_often_its_reader_cancels() {
    stage(Scenario::calm(5), async |cluster, story| {
        let client = &application(cluster);
        let present = async || client.run(|tx| tx.read_version()).await.unwrap();
        let start = present().await;
        let mut feeds = Vec::from_iter((0..16).map(|_| client.changes(KeyRange::USER, start)));
        join_all(feeds.iter_mut().map(async |feed| feed.next().await.unwrap())).await;
        let victim = map_holder(cluster, story);
        let others = cluster.machines().into_iter().map(|it| it.id).filter(|id| *id != victim.id);
        cluster.network.cut(&links_between(&victim, others));
        cluster.sleep(3 * SECOND).await;
        let goal = present().await;
        let follow = feeds.iter_mut().map(async |feed| {
            while feed.position().await.unwrap().version() < goal {
                client.runtime().timeout(SECOND / 20, feed.next()).await.ok().transpose().unwrap();
            }
        });
        story.within(30 * SECOND, "move every feed on", join_all(follow)).await.unwrap();
    });
}

#[test]
fn a_neglected_read_of_a_snapshot_holds_up_no_other() {
    stage(Scenario::calm(3), async |cluster, story| {
        let snapshot = application(cluster).take_snapshot(KeyRange::USER).await.unwrap();
        let mut neglected = snapshot.begin().get("first");
        assert!((&mut neglected).now_or_never().is_none());
        let read = story.within(5 * SECOND, "read the snapshot", snapshot.begin().get("second"));
        assert_eq!(read.await.unwrap(), Ok(None));
    });
}

#[test]
fn a_call_about_snapshots_ends_at_the_databases_timeout() {
    stage(Scenario::calm(3), async |cluster, story| {
        let options = Options { timeout: Some(2 * SECOND), ..Options::default() };
        let client = application(cluster).with_options(options);
        let snapshot = client.take_snapshot(KeyRange::USER).await.unwrap();
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        let calls = async {
            let taken = client.take_snapshot(KeyRange::USER).await;
            [taken.err(), client.snapshots().await.err(), snapshot.delete().await.err()]
        };
        let errors = story.within(7 * SECOND, "time out", calls).await.unwrap();
        assert_eq!(errors, [Error::TimedOut, Error::TimedOut, Error::CommitTimedOut].map(Some));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
    });
}

//! What `top`, the console and the metrics show of transactions that are in trouble.

use std::time::Duration;

use futures::future::join4;
use ledgerline_client::{Database, Options, Tag};
use ledgerline_runtime::race;
use serde_json::Value;
use tokio::time::sleep;

use crate::{Fixture, eventually, monitoring::get_until};

/// Reads, thinks for so long, and writes, until its transaction has timed out. Then it begins again.
async fn think(db: &Database, tag: Option<&str>, millis: u64) {
    let (tag, timeout) = (tag.map(Tag::new), Some(Duration::from_secs(10)));
    let db = db.with_options(Options { tag, timeout, ..Options::default() });
    loop {
        let key = format!("{tag:?}");
        let key = &key;
        let transaction = db.run(|tx| async move {
            tx.get(key).await?;
            sleep(Duration::from_millis(millis)).await;
            tx.get("later").await?;
            tx.set(key, "");
            Ok(())
        });
        _ = transaction.await;
    }
}

#[tokio::test]
async fn a_tag_that_is_too_slow_to_commit_is_named_with_where_its_time_goes() {
    let fixture = Fixture::start(|plan| plan.metrics_base_port = Some(24600)).await;
    let db = &Database::open(fixture.cluster.cluster_file()).unwrap();
    let work = join4(
        think(db, Some("report"), 6500),
        think(db, Some("rivals"), 50),
        think(db, Some("rivals"), 50),
        think(db, None, 1100),
    );
    let look = async {
        let is_seen = |top: &Value, tag: Option<&str>, kind: &str| {
            let rows = top["transactions"].as_array().unwrap().iter();
            let mut rows = rows.filter(|row| row["tag"].as_str() == tag && row[kind] != 0);
            rows.next().map(|row| row["seconds"].clone())
        };
        loop {
            let top = fixture.run(&["top", "--json", "--interval", "500ms"]).await.output();
            let top = &serde_json::from_str(&top).unwrap();
            let report = [("report", "too_old"), ("report", "timed_out"), ("rivals", "conflicts")];
            if let [Some(report), Some(_), Some(rivals)] =
                report.map(|it| is_seen(top, Some(it.0), it.1))
                && let Some(untagged) = is_seen(top, None, "slow")
            {
                let seconds = |row: &Value, step: &str| row[step].as_f64().unwrap();
                assert!(seconds(&report, "program") >= 6.4, "{top}");
                assert!(seconds(&rivals, "commit") > 0.0 && rivals["untimed"] == 0.0, "{top}");
                assert!(seconds(&untagged, "untimed") >= 1.0, "{top}");
                break;
            }
        }
        let top = fixture.run(&["top", "--interval", "500ms"]).await.output();
        assert!(top.contains("TOO OLD") && top.contains("program "), "{top}");

        let addresses = [0, 1, 2].map(|it| fixture.cluster.plan().metrics_address(it).unwrap());
        let mut metrics = String::new();
        for address in &addresses {
            metrics += &get_until(address, "/metrics", |code, _| code == 200).await;
        }
        for series in [r#"tag="report",kind="too_old"}"#, r#"tag="report",step="program"}"#] {
            let mut values = metrics.lines().filter_map(|line| line.split_once(series));
            assert!(values.any(|it| it.1.trim().parse::<f64>().unwrap() >= 1.0), "{metrics}");
        }
        get_until(&addresses[0], "/state", |_, state| state.contains(r#""spent_on":"program"#))
            .await;
    };
    eventually(race(async { _ = work.await }, look)).await;
}

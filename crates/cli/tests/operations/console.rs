//! The console, as headless Chromium shows it. `scripts/prepare` provides `chromium`.

use std::process::Stdio;

use futures::future::join_all;
use ledgerline_client::Database;
use ledgerline_protocol::Trust;
use ledgerline_runtime::race;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};

use crate::{Fixture, command, eventually, finish, monitoring::get_until};

const HOSTILE_KEY: &[u8] = b"<img src=x onerror=alert(1)>\xfe";
const HOSTILE_KEY_AS_TEXT: &str = r"&lt;img src=x onerror=alert(1)&gt;\xfe";

/// The page's elements, once its scripts have run for a moment. They must raise no error.
async fn render(url: &str) -> String {
    let profile = TempDir::new().unwrap();
    let mut chromium = Command::new("chromium");
    chromium.args(["--headless", "--disable-gpu", "--no-first-run", "--enable-logging=stderr"]);
    chromium.args([
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
    ]);
    // Its sandbox refuses to start for root.
    chromium.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    chromium.arg(format!("--user-data-dir={}", profile.path().display()));
    chromium.args(["--virtual-time-budget=1500", "--dump-dom", url]).kill_on_drop(true);
    let outcome = finish(chromium).await;
    assert!(!outcome.stderr.contains(":CONSOLE"), "{}", outcome.stderr);
    outcome.output()
}

async fn render_until(url: &str, wanted: &[&str]) -> String {
    eventually(async {
        loop {
            let page = render(url).await;
            match wanted.iter().find(|text| !page.contains(*text)) {
                Some(missing) => eprintln!("the page has no {missing:?} yet"),
                None => return page,
            }
        }
    })
    .await
}

/// Never ends. With no retries, the transactions do not take turns, and so keep conflicting.
async fn contend(database: &Database) {
    loop {
        let rivals = [database.begin(), database.begin()];
        join_all(rivals.iter().map(|tx| tx.get(HOSTILE_KEY))).await;
        for tx in rivals {
            tx.set(HOSTILE_KEY, "");
            _ = tx.commit().await;
        }
    }
}

#[tokio::test]
async fn it_shows_a_working_cluster_to_all_and_its_keys_only_to_an_operator() {
    let fixture =
        Fixture::start(|plan| (plan.metrics_base_port, plan.tls) = (Some(24600), true)).await;
    let (plan, file) = (fixture.cluster.plan(), fixture.cluster.cluster_file());
    let console = |kind| {
        let mut console = command(&["console", "--cluster", file.to_str().unwrap()]);
        console.arg("--certificate").arg(plan.certificate(kind));
        console
    };
    finish(console(Trust::Client)).await.fails_with(&["certificate"]);
    let mut operator = console(Trust::Operator).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(operator.stdout.take().unwrap()).lines();
    let line = lines.next_line().await.unwrap().unwrap();
    let link = line.rsplit(' ').next().unwrap();

    let look = async {
        let filled = [
            "<h2>Healthy</h2>",
            "node-2",
            ">sequencer<",
            "<canvas",
            "on average",
            "Reads/s",
            "Conflicts/s",
            "3 of 3",
        ];
        let page = render_until(link, &[&filled[..], &[HOSTILE_KEY_AS_TEXT]].concat()).await;
        assert!(!page.contains("<img src=\"x\""), "{page}");

        let node = plan.metrics_address(1).unwrap();
        let page = render_until(&format!("http://{node}/"), &filled).await;
        assert!(page.contains("hidden range") && !page.contains("onerror"), "{page}");
        let (without_token, _) = link.trim_start_matches("http://").split_once('/').unwrap();
        for server in [&node, without_token] {
            let state =
                get_until(server, "/state", |_, state| state.contains("conflicts_per_second"))
                    .await;
            assert!(!state.contains("onerror"), "{state}");
        }
    };
    race(look, contend(fixture.cluster.database())).await;
}

#[tokio::test]
async fn the_last_node_left_says_who_is_missing_and_what_to_do() {
    let mut fixture = Fixture::start(|plan| plan.metrics_base_port = Some(24600)).await;
    (1..3).for_each(|index| fixture.cluster.node(index).kill());
    let plan = fixture.cluster.plan();
    let url = format!("http://{}/", plan.metrics_address(0).unwrap());
    let missing = plan.address(2);
    let wanted = ["<h2>Unavailable</h2>", "1 of 3 nodes up", missing.as_str(), "<li>Start "];
    render_until(&url, &wanted).await;
}

#[tokio::test]
async fn a_machine_that_was_drained_and_stopped_is_not_shown_as_down() {
    let mut fixture =
        Fixture::start(|plan| (plan.metrics_base_port, plan.nodes) = (Some(24600), 6)).await;
    fixture.run(&["exclude", "node-5"]).await.output();
    fixture.cluster.node(5).kill();
    let url = format!("http://{}/", fixture.cluster.plan().metrics_address(0).unwrap());
    let page = render_until(&url, &["5 of 5 nodes up", ">drained<"]).await;
    assert!(!page.contains("machine down"), "{page}");
}

//! The HTTP port, as a real Prometheus sees it. `scripts/test` provides `prometheus` and `promtool`.

use std::{collections::BTreeSet, fs, process::Stdio, time::Duration};

use serde_json::Value;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::Command,
    time::{Instant, sleep},
};

use crate::{Fixture, eventually, finish, increment};

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// The status code and the body, or `None` if nothing listens.
async fn get(address: &str, path: &str) -> Option<(u16, String)> {
    let mut stream = TcpStream::connect(address).await.ok()?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await.ok()?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.parse().ok()?, body.into()))
}

pub async fn get_until(address: &str, path: &str, wanted: impl Fn(u16, &str) -> bool) -> String {
    eventually(async {
        loop {
            match get(address, path).await {
                Some((code, body)) if wanted(code, &body) => return body,
                _ => sleep(Duration::from_millis(100)).await,
            }
        }
    })
    .await
}

async fn promtool(arguments: &[&str], input: Stdio) {
    let mut promtool = Command::new("promtool");
    promtool.args(arguments).stdin(input);
    finish(promtool).await.output();
}

#[tokio::test]
async fn a_node_without_its_cluster_is_alive_but_not_ready() {
    let mut fixture = Fixture::start(|plan| plan.metrics_base_port = Some(24600)).await;
    let address = fixture.cluster.plan().metrics_address(0).unwrap();
    get_until(&address, "/ready", |code, _| code == 200).await;

    (1..3).for_each(|index| fixture.cluster.node(index).kill());
    get_until(&address, "/ready", |code, body| code == 503 && body.contains("not ready")).await;
    get_until(&address, "/health", |code, _| code == 200).await;
}

#[tokio::test]
async fn idle_sockets_do_not_keep_a_health_check_waiting() {
    let fixture = Fixture::start(|plan| plan.metrics_base_port = Some(24600)).await;
    let address = fixture.cluster.plan().metrics_address(0).unwrap();
    let mut idle = Vec::new();
    for _ in 0..400 {
        idle.push(TcpStream::connect(&address).await.unwrap());
    }
    get_until(&address, "/health", |code, _| code == 200).await;
    // It has not waited for the idle ones to time out: the last of them can still be used.
    let last = idle.last_mut().unwrap();
    last.write_all(b"GET /health HTTP/1.0\r\n\r\n").await.unwrap();
    assert_eq!(last.read_u8().await.unwrap(), b'H');
    assert_eq!(idle[0].read(&mut [0]).await.unwrap_or(0), 0);
}

/// No two observations or samples read the same, so the distinct answers count them.
#[tokio::test]
async fn however_many_ask_a_node_is_observed_ten_times_a_second_at_most() {
    let fixture = Fixture::start(|plan| plan.metrics_base_port = Some(24600)).await;
    let address = fixture.cluster.plan().metrics_address(0).unwrap();
    for (path, interval_ms) in [("/metrics", 100), ("/state", 1000)] {
        let (began, mut answers) = (Instant::now(), BTreeSet::new());
        for _ in 0..500 {
            answers.insert(get_until(&address, path, |code, _| code == 200).await);
        }
        let took = began.elapsed();
        let allowed = 3 + took.as_millis() as usize / interval_ms;
        assert!(answers.len() <= allowed, "{path}: {} answers in {took:?}", answers.len());
    }
}

#[tokio::test]
async fn prometheus_accepts_the_rules_and_the_dashboard_and_scrapes_every_metric_that_they_use() {
    let fixture =
        Fixture::start(|plan| (plan.metrics_base_port, plan.tls) = (Some(24600), true)).await;
    let plan = fixture.cluster.plan();
    let targets = [0, 1, 2].map(|index| plan.metrics_address(index).unwrap());
    increment(fixture.cluster.database()).await;

    promtool(&["check", "config", &format!("{DEPLOY}/prometheus.yml")], Stdio::null()).await;
    for target in &targets {
        let page = plan.dir.join("page");
        fs::write(&page, get_until(target, "/metrics", |code, _| code == 200).await).unwrap();
        promtool(&["check", "metrics"], fs::File::open(page).unwrap().into()).await;
    }

    let config = serde_json::json!({
        "global": {"scrape_interval": "1s"},
        "rule_files": [format!("{DEPLOY}/alerts.yml")],
        "scrape_configs": [{"job_name": "ledgerline", "static_configs": [{"targets": targets}]}],
    });
    fs::write(plan.dir.join("prometheus.yml"), config.to_string()).unwrap();
    let web = format!("{}:24700", plan.host);
    let mut prometheus = Command::new("prometheus");
    prometheus.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]);
    prometheus.args(["--web.listen-address", &web]).current_dir(&plan.dir).stderr(Stdio::null());
    let _prometheus = prometheus.kill_on_drop(true).spawn().unwrap();

    let rules = fs::read_to_string(format!("{DEPLOY}/alerts.yml")).unwrap();
    let dashboard = fs::read(format!("{DEPLOY}/grafana.json")).unwrap();
    let dashboard: Value = serde_json::from_slice(&dashboard).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let queries = panels.flat_map(|panel| panel["targets"].as_array().unwrap());
    let plotted = queries.map(|query| query["expr"].as_str().unwrap());
    get_until(&web, "/-/ready", |code, _| code == 200).await;
    for query in plotted.clone() {
        let query = query.replace("$job", "ledgerline").replace("$__rate_interval", "1m");
        promtool(&["query", "instant", &format!("http://{web}"), &query], Stdio::null()).await;
    }

    let alerted = rules.lines().filter_map(|line| line.trim().strip_prefix("expr:"));
    let expressions = alerted.chain(plotted);
    let words = expressions.flat_map(|text| text.split(|c: char| !c.is_alphanumeric() && c != '_'));
    let used = words.filter(|word| word.starts_with("ledgerline_"));
    for query in used.chain(["sum(up)==3", "sum(ledgerline_commits_total)>0"]) {
        let has_samples = |_, body: &str| {
            let answer = serde_json::from_str::<Value>(body);
            answer.is_ok_and(|answer| answer["data"]["result"][0].is_object())
        };
        get_until(&web, &format!("/api/v1/query?query={query}"), has_samples).await;
    }
}

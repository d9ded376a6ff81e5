//! Tenants, by the commands and with real certificates.

use std::{fs, time::Duration};

use ledgerline_protocol::Trust;
use serde_json::Value;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::{Fixture, Outcome, eventually, monitoring::get_until};

/// Returns the path of the tenant's new certificate.
async fn issue(fixture: &Fixture, tenant: &str) -> String {
    let path =
        fixture.cluster.plan().certificate(Trust::Client).with_file_name(format!("{tenant}.pem"));
    let dir = path.parent().unwrap().to_str().unwrap();
    fixture.run(&["certificates", "--dir", dir, "--tenant", tenant]).await.output();
    path.to_str().unwrap().into()
}

async fn shell(fixture: &Fixture, certificate: &str, script: &str) -> Outcome {
    fixture
        .run(&["shell", "--certificate", certificate, "--timeout", "60s", "--exec", script])
        .await
}

async fn json(fixture: &Fixture, arguments: &[&str]) -> Value {
    serde_json::from_str(&fixture.run(&[arguments, &["--json"]].concat()).await.output()).unwrap()
}

#[tokio::test]
async fn a_tenant_is_granted_watched_and_revoked() {
    let fixture = Fixture::start(|plan| plan.tls = true).await;
    let billing = &issue(&fixture, "billing").await;
    fixture.shell("set notes/1 private; set users/1 ann").await.output();
    shell(&fixture, billing, "get users/1").await.fails_with(&["`billing` is unknown"]);
    fixture.run(&["tenant", "set", "billing"]).await.fails_with(&["1 to 64 prefixes"]);
    fixture.run(&["tenant", "set", "billing", "--read", r"\xff"]).await.fails_with(&["system key"]);
    for right in ["--read", "--write"] {
        let unset = fixture.run(&["tenant", "set", "billing", right, ""]).await;
        assert!(!unset.success && format!("{unset:?}").contains("--write-all"), "{unset:?}");
    }
    let all = fixture.run(&["tenant", "set", "billing", "--read-all"]).await.output();
    assert!(all.contains("may read every key"), "{all}");
    assert_eq!(shell(&fixture, billing, "get notes/1").await.output(), "private\n");
    assert!(!fixture.run(&["tenant", "set", "node", "--read", "a"]).await.success);
    fixture
        .run(&["tenant", "set", "billing", "--write", "billing/", "--read", "users/"])
        .await
        .output();

    assert!(
        shell(&fixture, billing, "set billing/1 due; get users/1").await.output().contains("ann")
    );
    shell(&fixture, billing, "get notes/1").await.fails_with(&["`billing` may not read"]);
    shell(&fixture, billing, "clearrange a z").await.fails_with(&["`billing` may not write"]);
    let widen = ["tenant", "set", "billing", "--write-all", "--certificate", billing];
    fixture.run(&widen).await.fails_with(&["operator"]);
    let status = fixture.run(&["status", "--wait", "--certificate", billing]).await.output();
    assert!(status.starts_with("Healthy") && !status.contains("0 B"), "{status}");
    fixture.run(&["top", "--certificate", billing]).await.fails_with(&["may not read"]);
    let folder = TempDir::new().unwrap();
    for (prefix, is_allowed) in [("billing/", true), ("notes/", false)] {
        let to = folder.path().join(prefix.trim_end_matches('/'));
        let export =
            ["export", "--prefix", prefix, "--to", to.to_str().unwrap(), "--certificate", billing];
        let outcome = fixture.run(&export).await;
        assert_eq!(outcome.success, is_allowed, "{outcome:?}");
    }

    let work = async {
        loop {
            shell(&fixture, billing, "get users/1; set billing/1 paid").await.output();
        }
    };
    let is_at_work = |row: &Value| {
        let rates = ["reads_per_second", "commits_per_second"].map(|it| row[it].as_f64().unwrap());
        row["tenant"] == "billing" && row["host"].is_string() && !rates.contains(&0.0)
    };
    let seen = async {
        while !json(&fixture, &["top"]).await["clients"].as_array().unwrap().iter().any(is_at_work)
        {
        }
    };
    eventually(ledgerline_runtime::race(work, seen)).await;
    assert!(fixture.run(&["top", "--interval", "100ms"]).await.output().contains("\nbilling  all"));

    fixture.run(&["tenant", "revoke", "billing"]).await.output();
    shell(&fixture, billing, "get billing/1").await.fails_with(&["revoked"]);
    fixture.run(&["tenant", "revoke", "billing"]).await.fails_with(&["no tenant `billing`"]);
    assert_eq!(fixture.shell("get notes/1").await.output(), "private\n");
    let plan = fixture.cluster.plan();
    let logs =
        String::from_iter((0..plan.nodes).map(|it| fs::read_to_string(plan.log_file(it)).unwrap()));
    for words in [["refused a request", "billing"], ["an operator's command", "/tenants"]] {
        assert!(logs.lines().any(|line| words.iter().all(|it| line.contains(it))), "{words:?}");
    }
}

#[tokio::test]
async fn a_whole_restore_brings_the_tenants_to_a_new_cluster() {
    let (old, new) = tokio::join!(Fixture::start(|_| {}), Fixture::start(|_| {}));
    let folder = TempDir::new().unwrap();
    let url = &format!("file://{}", folder.path().display());
    old.run(&["tenant", "set", "billing", "--write", "billing/", "--rate", "5MB"]).await.output();
    old.run(&["tenant", "set", "leaked", "--read-all"]).await.output();
    old.run(&["tenant", "revoke", "leaked"]).await.output();
    old.run(&["backup", "start", "--to", url]).await.output();
    eventually(async {
        while json(&old, &["backup", "status"]).await["restorable_to"] == 0 {
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;
    new.run(&["restore", "--from", url]).await.output();
    assert_eq!(json(&new, &["tenant", "list"]).await[0]["rate_bytes_per_second"], 5_000_000);
    let mut revived = new.run(&["tenant", "set", "leaked", "--read-all"]).await;
    let (note, refusal) = revived.stderr.split_once('\n').unwrap();
    assert!(note.contains("does not use TLS"), "{revived:?}");
    revived.stderr = refusal.into();
    revived.fails_with(&["was revoked"]);
    new.run(&["tenant", "revoke", "billing"]).await.output();
    new.run(&["restore", "--from", url, "--overwrite"]).await.output();
    assert_eq!(new.run(&["tenant", "list"]).await.output(), "There are no tenants.\n");
}

#[tokio::test]
async fn the_metrics_port_of_a_cluster_with_certificates_names_no_client() {
    let fixture = Fixture::start(|plan| {
        (plan.tls, plan.metrics_base_port) = (true, Some(24600));
    })
    .await;
    let billing = &issue(&fixture, "billing").await;
    fixture.run(&["tenant", "set", "billing", "--write", "b/"]).await.output();
    for node in 0..fixture.cluster.plan().nodes {
        let port = fixture.cluster.plan().metrics_address(node).unwrap().to_string();
        for path in ["/state", "/metrics", "/state"] {
            shell(&fixture, billing, "set b/1 due; get b/2").await.output();
            sleep(Duration::from_millis(500)).await;
            let page = get_until(&port, path, |code, _| code == 200).await;
            assert!(!page.contains("billing"), "{path} names a tenant");
        }
    }
}

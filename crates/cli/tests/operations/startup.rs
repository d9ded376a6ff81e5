//! A node that cannot start says why, and what to do, in one line.

use std::{cell::Cell, fs, os::unix::fs::PermissionsExt};

use ledgerline_cli::local::Plan;
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpStream};

use crate::{Fixture, LEDGERLINE, Outcome, command, eventually, finish, increment, run};

/// The arguments of a fourth node, with some flags overridden.
fn fourth_node(plan: &Plan, overrides: &[&str]) -> Vec<String> {
    let overrides = overrides.iter().map(|flag| flag.to_string());
    plan.argv(3).into_iter().skip(1).chain(overrides).collect()
}

/// The program, as another user, who is let into `dir`. That user may not be able to reach the binary where it is.
fn as_nobody(dir: &TempDir) -> tokio::process::Command {
    let copy = dir.path().join("ledgerline");
    assert!(
        std::process::Command::new("cp").arg(LEDGERLINE).arg(&copy).status().unwrap().success()
    );
    fs::set_permissions(dir.path(), fs::Permissions::from_mode(0o755)).unwrap();
    let mut command = tokio::process::Command::new(copy);
    command.uid(65534).kill_on_drop(true);
    command
}

async fn start_alone(overrides: &[&str]) -> Outcome {
    let dir = TempDir::new().unwrap();
    let plan = Plan::for_test(LEDGERLINE, dir.path());
    fs::write(plan.nodes_cluster_file(), format!("ledgerline:1@{}", plan.address(0))).unwrap();
    run(&fourth_node(&plan, overrides)).await
}

#[tokio::test]
async fn a_folder_or_port_in_use_is_refused_and_its_user_is_unharmed() {
    let Fixture { cluster, _dir } = &Fixture::start(|_| {}).await;
    let (plan, first) = (cluster.plan(), &cluster.nodes()[0]);

    let same_folder = fourth_node(plan, &["--data-dir", first.data_dir.to_str().unwrap()]);
    run(&same_folder).await.fails_with(&["another node is using", "--data-dir"]);
    let same_port = fourth_node(plan, &["--address", first.address.as_str()]);
    run(&same_port).await.fails_with(&[first.address.as_str(), "is taken"]);
    assert_eq!(increment(cluster.database()).await, 1);
}

#[tokio::test]
async fn a_second_node_with_one_address_stops_before_it_disturbs_the_first() {
    let Fixture { cluster, _dir } = &Fixture::start(|_| {}).await;
    let (plan, taken) = (cluster.plan(), cluster.nodes()[0].address.as_str());
    let second = fourth_node(plan, &["--address", taken, "--listen", plan.address(3).as_str()]);
    let outcome = run(&second).await;
    let last_words = outcome.stderr.lines().last().unwrap();
    assert!(!outcome.success && last_words.contains("already answers at"), "{outcome:?}");
    let status = eventually(cluster.wait_for_full_strength()).await;
    assert!(status.nodes.iter().all(|node| node.info.process.machine != plan.machine(3)));
}

/// A node that hangs keeps the second from ending at once.
#[tokio::test]
async fn a_second_node_on_a_copy_of_a_coordinators_folder_does_not_take_its_seat() {
    let Fixture { cluster, _dir } = &mut Fixture::start(|plan| plan.nodes = 5).await;
    let (plan, taken) = (cluster.plan().clone(), cluster.nodes()[0].address.clone());
    let (copy, listen) = (plan.data_dir(5), plan.address(5));
    fs::create_dir(&copy).unwrap();
    for file in fs::read_dir(plan.data_dir(0)).unwrap().flatten() {
        _ = fs::copy(file.path(), copy.join(file.file_name()));
    }
    cluster.node(1).signal(rustix::process::Signal::STOP);
    let copy = copy.to_str().unwrap();
    let flags = ["--address", taken.as_str(), "--listen", listen.as_str(), "--data-dir", copy];
    for _ in 0..3 {
        let outcome = run(&fourth_node(&plan, &flags)).await;
        assert!(outcome.stderr.contains("already answers at"), "{outcome:?}");
        assert!(!outcome.stderr.contains("caught up"), "it has claimed the seat: {outcome:?}");
    }
}

/// A forwarder plays the name that is given to a new machine.
#[tokio::test]
async fn a_node_stops_once_its_address_leads_to_its_replacement() {
    let Fixture { cluster, _dir } = &Fixture::start(|_| {}).await;
    let (plan, name) = (cluster.plan(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, owner) = (name.local_addr().unwrap().to_string(), Cell::new(3));
    let forward = async {
        while let Ok((mut from, _)) = name.accept().await {
            if let Ok(mut to) = TcpStream::connect(plan.address(owner.get()).as_str()).await {
                tokio::spawn(
                    async move { tokio::io::copy_bidirectional(&mut from, &mut to).await },
                );
            }
        }
    };
    let start = async |node| {
        owner.set(node);
        let (listen, data) = (plan.address(node), plan.data_dir(node));
        let data = data.to_str().unwrap();
        let flags = ["--address", &address, "--listen", listen.as_str(), "--data-dir", data];
        run(&fourth_node(plan, &flags)).await
    };
    let replace = async {
        cluster.wait_for(|status| status.nodes.len() == 4).await;
        start(4).await
    };
    tokio::select! {
        old = start(3) => assert!(old.stderr.contains("already answers at"), "{old:?}"),
        new = replace => panic!("the replacement has stopped: {new:?}"),
        () = forward => panic!("the forwarder has failed"),
    }
}

#[tokio::test]
async fn the_file_of_another_cluster_is_refused() {
    let mut fixture = Fixture::start(|_| {}).await;
    let plan = fixture.cluster.plan().clone();
    let other = plan.dir.join("other.cluster");
    fs::write(&other, format!("ledgerline:2a@{},{}", plan.address(0), plan.address(1))).unwrap();
    let other = other.to_str().unwrap();

    run(&["status", "--cluster", other]).await.fails_with(&["check the cluster file"]);
    run(&["shell", "--cluster", other, "-e", "get a"]).await.fails_with(&["cluster file"]);
    run(&fourth_node(&plan, &["--cluster", other])).await.fails_with(&["check the cluster file"]);
    fixture.cluster.node(2).kill();
    let data = plan.data_dir(2);
    let old_data = fourth_node(&plan, &["--cluster", other, "--data-dir", data.to_str().unwrap()]);
    run(&old_data).await.fails_with(&["cluster file"]);
}

#[tokio::test]
async fn a_missing_or_malformed_cluster_file_is_refused() {
    start_alone(&["--cluster", "/no/such/file"]).await.fails_with(&["/no/such/file", "--cluster"]);
    let manifest = concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml");
    start_alone(&["--cluster", manifest]).await.fails_with(&["not a Ledgerline cluster file"]);
}

#[tokio::test]
async fn an_unwritable_folder_is_refused() {
    let words = ["cannot write to", "--data-dir"];
    start_alone(&["--data-dir", "/dev/null/data"]).await.fails_with(&words);

    let dir = TempDir::new().unwrap();
    let plan = Plan::for_test(LEDGERLINE, dir.path());
    fs::write(plan.nodes_cluster_file(), format!("ledgerline:1@{}", plan.address(0))).unwrap();
    fs::create_dir(plan.data_dir(3)).unwrap();
    fs::set_permissions(plan.data_dir(3), fs::Permissions::from_mode(0o555)).unwrap();
    let mut node = command(&fourth_node(&plan, &[]));
    if rustix::process::geteuid().is_root() {
        // Root can write anywhere.
        node = as_nobody(&dir);
        node.args(fourth_node(&plan, &[]));
    }
    finish(node).await.fails_with(&words);
}

#[tokio::test]
async fn listening_beyond_loopback_needs_a_certificate_or_consent() {
    start_alone(&["--listen", "0.0.0.0:24499"]).await.fails_with(&["--certificate", "--insecure"]);
}

#[tokio::test]
async fn another_user_is_admitted_without_tls_only_by_consent() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can act as another user");
    }
    for consent in [None, Some("--insecure".to_string())] {
        let fixture = Fixture::start(|plan| plan.node_arguments.extend(consent.clone())).await;
        let dir = TempDir::new().unwrap();
        let file = dir.path().join("ledgerline.cluster");
        fs::copy(fixture.cluster.plan().nodes_cluster_file(), &file).unwrap();
        fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
        let mut shell = as_nobody(&dir);
        shell.args(["shell", "--exec", "set k v", "--cluster"]).arg(file);
        let outcome = finish(shell).await;
        match consent {
            Some(_) => assert!(outcome.success, "{outcome:?}"),
            None => outcome.fails_with(&["own user", "--insecure"]),
        }
    }
}

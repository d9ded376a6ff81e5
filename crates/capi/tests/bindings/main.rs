//! FoundationDB's published bindings, unmodified, on our library and a real local cluster.
//!
//! These need `cc`, `valgrind`, `python3` with pip, `java` 11 or later, `mvn` and `go`. They fetch
//! the bindings from the usual registries the first time.
#![allow(clippy::disallowed_methods, reason = "these tests run real processes")]

mod cluster;

use std::{
    io::{BufRead, BufReader, Write},
    path::PathBuf,
    process::{Command, Stdio},
};

use cluster::{Cluster, library_folder, run};
use ledgerline_protocol::{snapshots::UNNAMED_MAX, status::Role};

const TESTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests");
const INCLUDE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/include");
const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
const EXAMPLE_OUTPUT: &str = "ada has 70, bob has 30\n";

#[test]
fn python() {
    let cluster = Cluster::start();
    assert_eq!(run(&mut python_script(&cluster, EXAMPLES, "transfer.py")), EXAMPLE_OUTPUT);
    run(&mut python_script(&cluster, TESTS, "test_binding.py"));
}

#[test]
fn an_unchanged_program_reads_snapshots() {
    let cluster = Cluster::start();
    run(python_script(&cluster, TESTS, "test_snapshots.py")
        .arg(library_folder().join("ledgerline")));
}

#[test]
fn a_program_that_ends_leaves_no_unnamed_snapshot_behind() {
    let cluster = Cluster::start();
    for _ in 0..=UNNAMED_MAX {
        run(&mut python_script(&cluster, TESTS, "long_read.py"));
    }
}

#[test]
fn a_logged_transaction_leaves_its_waits_in_the_trace() {
    let cluster = Cluster::start();
    run(&mut python_script(&cluster, TESTS, "test_trace.py"));
}

#[test]
fn every_option_of_foundationdb_is_honoured_refused_or_changes_no_result() {
    let cluster = Cluster::start();
    run(&mut python_script(&cluster, TESTS, "test_options.py"));
}

#[test]
fn futures_mapped_batches_and_cluster_files_behave_as_in_foundationdb() {
    let cluster = Cluster::start();
    run(&mut python_script(&cluster, TESTS, "test_futures.py"));
}

#[test]
fn system_keys_retries_and_versionstamps_behave_as_in_foundationdb_or_are_refused() {
    let cluster = Cluster::start();
    run(&mut python_script(&cluster, TESTS, "test_corners.py"));
}

#[test]
fn a_tenants_status_says_nothing_false_of_what_it_may_not_see() {
    let cluster = Cluster::start_with(|plan| plan.tls = true);
    run(python_script(&cluster, TESTS, "tenant_status.py")
        .args([library_folder().join("ledgerline"), cluster.file()])
        .env("LEDGERLINE_CERTIFICATE", cluster.add_tenant("billing")));
}

#[test]
fn random_transactions_get_the_answers_that_foundationdb_gave() {
    let cluster = Cluster::start();
    let expected = include_str!("../python/differential.expected");
    let seeds = expected.lines().count().to_string();
    let digests = run(python_script(&cluster, TESTS, "differential.py").args(["0", &seeds]));
    assert_eq!(digests.lines().count(), expected.lines().count());
    for (ours, theirs) in digests.lines().zip(expected.lines()) {
        assert_eq!(ours, theirs, "run differential.py on this seed with --verbose");
    }
}

#[test]
fn the_standard_retry_loop_commits_exactly_once_through_crashes() {
    let mut cluster = Cluster::start();
    let mut counter = python_script(&cluster, TESTS, "count.py");
    let mut counter = counter.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(counter.stdout.take().unwrap()).lines();
    for role in [Role::Proxy, Role::Log, Role::Sequencer, Role::Proxy] {
        writeln!(counter.stdin.as_mut().unwrap()).unwrap();
        progress.next().expect("count.py keeps committing").unwrap();
        cluster.crash(role);
    }
    // Closes its input, which tells it to stop and check its count.
    assert!(counter.wait().unwrap().success());
}

#[test]
fn a_forgotten_commit_is_not_retried_under_any_option() {
    let mut cluster = Cluster::start();
    cluster.forget_first_commits();
    let mut outcomes = (0..10).map(|_| {
        let mut client = python_script(&cluster, TESTS, "idempotency.py");
        let mut client = client.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(client.stdout.take().unwrap()).lines();
        let mut next_line = || lines.next().expect("idempotency.py goes on").unwrap();
        next_line();
        cluster.lose_requests(|| {
            writeln!(client.stdin.as_mut().unwrap()).unwrap();
            next_line();
        });
        assert!(client.wait().unwrap().success());
        next_line()
    });
    // A commit that had not been sent yet is never in doubt.
    let outcome = outcomes.find(|it| !it.contains("1020") && !it.contains("1007")).unwrap();
    assert_eq!(outcome, "[(1022, 1022), (1022, 1022), (1022, 1022)]");
}

#[test]
fn the_client_status_of_a_dead_cluster_is_not_healthy() {
    let cluster = Cluster::start();
    let mut client = python_script(&cluster, TESTS, "health.py");
    let mut client = client.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut answers = BufReader::new(client.stdout.take().unwrap()).lines();
    let mut is_healthy = || {
        writeln!(client.stdin.as_mut().unwrap()).unwrap();
        answers.next().expect("health.py answers").unwrap() == "True"
    };
    assert!((0..30).any(|_| is_healthy()));
    drop(cluster);
    assert!(!is_healthy());
    assert!(client.wait().unwrap().success());
}

#[test]
fn java() {
    let cluster = Cluster::start();
    let java = || java_with(&cluster, EXAMPLES, "java");
    assert_eq!(run(java().arg(format!("{EXAMPLES}/java/Transfer.java"))), EXAMPLE_OUTPUT);
    run(java().arg(format!("{TESTS}/java/BindingTest.java")));
}

#[test]
fn record_layer() {
    let cluster = Cluster::start();
    let mut java = java_with(&cluster, TESTS, "record-layer");
    run(java.arg(format!("{TESTS}/record-layer/RecordLayerTest.java")));
}

#[test]
fn go() {
    let cluster = Cluster::start();
    let go = |parent: &str| {
        let mut go = cluster.client("go");
        go.current_dir(format!("{parent}/go")).env("CGO_ENABLED", "1");
        go.env("CGO_CFLAGS", format!("-I{INCLUDE}"));
        go.env("CGO_LDFLAGS", format!("-L{}", library_folder().display()));
        go
    };
    assert_eq!(run(go(EXAMPLES).args(["run", "."])), EXAMPLE_OUTPUT);
    run(go(TESTS).args(["test", "-count=1"]));
}

#[test]
fn cancelling_and_destroying_from_many_threads_is_clean_under_valgrind() {
    let cluster = Cluster::start();
    let program = compile("threads", &[]);
    // Valgrind runs one thread at a time, so the first run is the one that meets real races.
    run(cluster.client(&program).arg(cluster.file()).arg("1000"));
    run(cluster
        .client("valgrind")
        .env("LEDGERLINE_NO_BLOCK_CACHE", "1")
        .args(["-q", "--error-exitcode=1", "--fair-sched=yes", "--leak-check=full"])
        .args(["--errors-for-leak-kinds=definite", "--show-leak-kinds=definite"])
        .args([program, cluster.file()])
        .arg("100"));
}

#[test]
fn the_oldest_and_the_newest_api_version_each_behave_as_in_foundationdb() {
    let cluster = Cluster::start();
    for version in ["-DFDB_API_VERSION=510", "-DFDB_USE_LATEST_API_VERSION"] {
        run(cluster.client(compile("api_versions", &[version])).arg(cluster.file()));
    }
}

#[test]
fn a_child_of_fork_shares_no_event_loop_and_no_database_with_its_parent() {
    let cluster = Cluster::start();
    run(cluster.client(compile("fork", &[])).arg(cluster.file()));
}

/// Builds one of the C programs against our header and library.
fn compile(name: &str, flags: &[&str]) -> PathBuf {
    let (source, program) = (format!("{TESTS}/c/{name}.c"), scratch(name));
    let mut cc = Command::new("cc");
    cc.args(["-g", "-Wall", "-Werror", "-pthread", "-I", INCLUDE, &source]).args(flags);
    run(cc.arg("-L").arg(library_folder()).args(["-lfdb_c", "-o"]).arg(&program));
    program
}

fn scratch(name: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_TARGET_TMPDIR")).join(name)
}

/// Runs `installer` unless an earlier run has installed the same `manifest` into `folder`.
fn install(folder: &std::path::Path, manifest: &str, installer: &mut Command) {
    let (wanted, receipt) = (std::fs::read(manifest).unwrap(), folder.join("installed"));
    if !std::fs::read(&receipt).is_ok_and(|installed| installed == wanted) {
        _ = std::fs::remove_dir_all(folder);
        run(installer);
        std::fs::write(receipt, wanted).unwrap();
    }
}

fn python_script(cluster: &Cluster, parent: &str, script: &str) -> Command {
    let (packages, manifest) = (scratch("python"), format!("{EXAMPLES}/python/requirements.txt"));
    let mut pip = Command::new("python3");
    pip.args(["-m", "pip", "install", "-r", &manifest, "--target"]).arg(&packages);
    install(&packages, &manifest, &mut pip);
    let mut python = cluster.client("python3");
    python.env("PYTHONPATH", packages).arg(format!("{parent}/python/{script}"));
    python
}

/// `java`, with the dependencies of a Maven project on its class path.
fn java_with(cluster: &Cluster, parent: &str, project: &str) -> Command {
    let (jars, manifest) = (scratch(project), format!("{parent}/{project}/pom.xml"));
    let mut maven = Command::new("mvn");
    maven.args(["-B", "-q", "-f", &manifest, "dependency:copy-dependencies"]);
    install(&jars, &manifest, maven.arg(format!("-DoutputDirectory={}", jars.display())));
    let mut java = cluster.client("java");
    java.arg("-cp").arg(jars.join("*"));
    java
}

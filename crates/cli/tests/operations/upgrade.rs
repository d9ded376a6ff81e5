//! Rolling upgrades: from this build to this tree with `next-release.patch`,
//! which adds fields to messages and changes the format of the logs' frames.

mod stop_and_restart;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use ledgerline_protocol::{
    Process,
    codec::PROTOCOL_VERSION,
    status::{NodeStatus, Status},
};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::{Child, ChildStderr, Command},
};

use crate::{Fixture, LEDGERLINE, Outcome, eventually, finish, increment};

const NODES: usize = 5;

/// A folder with a binary and a client library.
struct Build(PathBuf);

impl Build {
    fn this() -> Self {
        Self(crate::built("libfdb_c.so").parent().unwrap().into())
    }

    async fn next() -> Self {
        Self::make(None).await.expect("next-release.patch must be brought up to date")
    }

    async fn make(commit: Option<&str>) -> Option<Self> {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-next-release");
        let output =
            Command::new(script).args(commit).stderr(Stdio::inherit()).output().await.unwrap();
        output
            .status
            .success()
            .then(|| Self(String::from_utf8(output.stdout).unwrap().trim().into()))
    }

    fn program(&self) -> PathBuf {
        self.0.join("ledgerline")
    }

    fn command(&self, fixture: &Fixture, arguments: &str) -> Command {
        let mut command = Command::new(self.program());
        command.args(arguments.split(' ')).arg("--cluster").arg(fixture.cluster.cluster_file());
        command.env_clear().stdin(Stdio::null()).kill_on_drop(true);
        command
    }

    async fn run(&self, fixture: &Fixture, arguments: &str) -> Outcome {
        finish(self.command(fixture, arguments)).await
    }

    /// Restarts one node with this build, and waits only until it is back. `status --wait`, which the
    /// guide advises, would add ten seconds for the cluster to be able to lose two more.
    async fn take_over(&self, fixture: &mut Fixture, node: usize) {
        let before = wait_until_all_are_up(fixture, None).await.nodes.into_iter();
        let address = &fixture.cluster.nodes()[node].address;
        let old_boot = before.map(|it| it.info.process).find(|it| it.address == *address);
        assert!(eventually(fixture.cluster.node(node).stop()).await.success());
        self.restart(fixture, node).await;
        wait_until_all_are_up(fixture, old_boot).await;
    }

    async fn restart(&self, fixture: &mut Fixture, node: usize) {
        fixture.cluster.set_program(self.program());
        eventually(fixture.cluster.restart(node)).await.unwrap();
    }

    /// `count` is what the last [`increment`] has returned.
    async fn check_outlasts_a_crash_of_all(&self, fixture: &mut Fixture, count: u64) {
        (0..NODES).for_each(|node| fixture.cluster.node(node).kill());
        for node in 0..NODES {
            self.restart(fixture, node).await;
        }
        assert_eq!(increment(fixture.cluster.database()).await, count + 1);
        self.run(fixture, "status --wait").await.output();
        self.run(fixture, "check").await.output();
    }
}

async fn wait_until_all_are_up(fixture: &Fixture, old_boot: Option<Process>) -> Status {
    let is_back = |node: &&NodeStatus| {
        node.down_for.is_none()
            && Some(&node.info.process) != old_boot.as_ref()
            && node.report.voting.is_some()
    };
    let are_back = |status: &Status| {
        status.nodes.iter().filter(is_back).count() == NODES
            && (status.available && status.waiting_for.is_none())
    };
    eventually(fixture.cluster.wait_for(are_back)).await
}

/// Quillbox, which checks every answer, through one build's C library.
struct Application(Child, Lines<BufReader<ChildStderr>>);

impl Application {
    async fn start(fixture: &Fixture, library: &Build) -> Self {
        let job =
            "bench quillbox --size 1MB --rate 50 --threads 1 --warm-up 0 --seconds 3600 --json";
        let mut command = Build::this().command(fixture, job);
        command.arg("--client-lib").arg(library.0.join("libfdb_c.so"));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut progress = BufReader::new(child.stderr.take().unwrap()).lines();
        while !eventually(progress.next_line()).await.unwrap().unwrap().starts_with("loaded") {}
        Self(child, progress)
    }

    /// Has it stop. Its audit fails, and its library has said these words.
    async fn check_fails_with(self, words: &[&str]) {
        let (Self(mut child, mut progress), mut said) = (self, String::new());
        interrupt(&child);
        let listen = async {
            while let Some(line) = progress.next_line().await.unwrap() {
                said += &line;
            }
            child.wait().await.unwrap()
        };
        assert!(!eventually(listen).await.success());
        assert!(words.iter().all(|word| said.contains(word)), "{words:?}: {said}");
    }

    /// Has it stop and audit its data.
    async fn check_nothing_failed(self) {
        let Self(child, mut progress) = self;
        interrupt(&child);
        tokio::spawn(async move { while let Ok(Some(_)) = progress.next_line().await {} });
        let output = eventually(child.wait_with_output()).await.unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let step = &report["steps"][0];
        assert!(output.status.success() && report["audited"] == true, "{report}");
        assert!(step["errors"] == 0 && step["abandoned"] == 0, "{report}");
        assert!(step["rate"].as_f64() > Some(0.0), "{report}");
    }
}

fn interrupt(child: &Child) {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), Signal::INT).unwrap();
}

pub fn files_under(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.flat_map(|path| match path.is_dir() {
        true => files_under(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    });
    files.collect()
}

/// The format versions of the frames in all nodes' log segments.
fn frame_versions(fixture: &Fixture) -> BTreeSet<u8> {
    const HEADER_BYTES: usize = 20;
    let folders = fixture.cluster.nodes().iter().map(|node| fs::read_dir(&node.data_dir).unwrap());
    let segments = folders.flatten().flatten();
    let segments = segments.filter(|file| file.file_name().to_str().unwrap().starts_with("log-"));
    let mut versions = BTreeSet::new();
    // A running node may delete one.
    for bytes in segments.filter_map(|segment| fs::read(segment.path()).ok()) {
        // The length that follows is under a megabyte, which tells a frame from random bytes.
        let is_frame = |it: &&[u8]| it.starts_with(b"LLog") && it[6] < 16 && it[7] == 0;
        let frames = bytes.windows(HEADER_BYTES + 1).filter(is_frame);
        versions.extend(frames.map(|frame| frame[HEADER_BYTES]).filter(|&version| version > 0));
    }
    versions
}

/// Whether any proxy has ever been sent the field that the new release adds to commits.
fn has_seen_checksums(fixture: &Fixture) -> bool {
    let log = |node| fs::read_to_string(fixture.cluster.plan().log_file(node)).unwrap();
    (0..NODES).any(|node| log(node).contains("commits have checksums"))
}

#[tokio::test]
async fn nodes_are_upgraded_rolled_back_and_finalized_under_load() {
    let (old, new) = (Build::this(), Build::next().await);
    let (old_version, new_version) = (PROTOCOL_VERSION, PROTOCOL_VERSION + 1);
    let mut fixture = Fixture::start(|plan| plan.nodes = NODES).await;
    let applications =
        [Application::start(&fixture, &old).await, Application::start(&fixture, &new).await];
    let mut count = increment(fixture.cluster.database()).await;
    let old_frames = frame_versions(&fixture);
    assert_eq!(old_frames.len(), 1);

    new.take_over(&mut fixture, 0).await;
    new.take_over(&mut fixture, 1).await;
    for build in [&old, &new] {
        let status = build.run(&fixture, "status").await.output();
        assert!(status.contains("MIXED") && status.contains("-next on 2"), "{status}");
        let too_old = format!("{} runs release", fixture.cluster.nodes()[4].address);
        build.run(&fixture, "upgrade finalize").await.fails_with(&["cannot be", &too_old]);
    }
    for node in 2..NODES {
        new.take_over(&mut fixture, node).await;
    }

    // The new release has had every role by now, and the old one can take over what it wrote.
    assert_eq!(frame_versions(&fixture), old_frames);
    for node in 0..NODES {
        old.take_over(&mut fixture, node).await;
    }
    assert!(old.run(&fixture, "upgrade finalize").await.output().contains("no node speaks"));
    for node in 1..NODES {
        new.take_over(&mut fixture, node).await;
    }

    // The last old node counts although it is down.
    assert!(eventually(fixture.cluster.node(0).stop()).await.success());
    let is_down = |status: &Status| {
        let is_missed = status.nodes.iter().any(|it| it.down_for.is_some());
        (is_missed || !status.unheard.is_empty()) && status.distribution.is_some()
    };
    eventually(fixture.cluster.wait_for(is_down)).await;
    let down = format!("{} is down", fixture.cluster.nodes()[0].address);
    new.run(&fixture, "upgrade finalize").await.fails_with(&["cannot be", &down]);
    new.restart(&mut fixture, 0).await;
    new.run(&fixture, "status --wait").await.output();

    // The new release adds a checksum to commits, but only once all understand that. The node's processor
    // is in its heartbeats, which go in the newest version that the controller speaks too.
    let shows_processors = async || {
        while !new.run(&fixture, "upgrade status").await.output().contains(std::env::consts::ARCH) {
        }
    };
    eventually(shows_processors()).await;
    let progress = new.run(&fixture, "upgrade status").await.output();
    assert!(progress.contains(&format!("at version {old_version}")), "{progress}");
    assert!(progress.contains("can still be rolled back"), "{progress}");
    assert!(!has_seen_checksums(&fixture));
    assert_eq!(frame_versions(&fixture), old_frames);
    let finalized = new.run(&fixture, "upgrade finalize").await.output();
    assert!(finalized.contains(&format!("at version {new_version}")), "{finalized}");
    eventually(shows_processors()).await;
    let sends_checksums = async {
        while !has_seen_checksums(&fixture) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    eventually(sends_checksums).await;
    old.run(&fixture, "upgrade status").await.output();
    old.run(&fixture, "status --wait").await.output();
    assert_eq!(increment(fixture.cluster.database()).await, count + 1);
    count += 1;
    assert!(frame_versions(&fixture).last() > old_frames.last());

    // Now there is no way back, and trying harms nothing. Nor can the old release join as a new node.
    assert!(eventually(fixture.cluster.node(0).stop()).await.success());
    let mut plan = fixture.cluster.plan().clone();
    plan.program = LEDGERLINE.into();
    let before = files_under(&plan.data_dir(0));
    for node in [0, NODES] {
        let refused = crate::run(&plan.argv(node)[1..]).await;
        let reason = refused.stderr.lines().last().unwrap_or_default();
        assert!(!refused.success && reason.contains("cannot be rolled back"), "{refused:#?}");
    }
    assert!(files_under(&plan.data_dir(0)) == before, "the old release changed the folder");
    new.restart(&mut fixture, 0).await;

    // Clients of the old release go on, and can still start.
    Application::start(&fixture, &old).await.1.next_line().await.unwrap();
    for application in applications {
        application.check_nothing_failed().await;
    }

    // After a crash of all, the logs hold frames of both formats.
    new.check_outlasts_a_crash_of_all(&mut fixture, count).await;
}

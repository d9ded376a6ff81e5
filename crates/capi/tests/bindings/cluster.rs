//! A fresh local cluster for each test, and programs that use it.

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
    time::Duration,
};

use ledgerline_cli::local::{LocalCluster, Plan, Signal};
use ledgerline_protocol::{Trust, status::Role};
use parking_lot::{Mutex, MutexGuard};
use tempfile::TempDir;

/// Only there to turn a hang into a failure.
const TIME_LIMIT_SECONDS: u64 = 600;

/// One cluster at a time, so that a small machine can cope.
static TURN: Mutex<()> = Mutex::new(());

/// Where `libfdb_c.so` and `ledgerline` are. `cargo test` builds neither for us.
pub fn library_folder() -> &'static Path {
    static FOLDER: LazyLock<PathBuf> = LazyLock::new(|| {
        let mut cargo = Command::new(env!("CARGO"));
        cargo.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../..")).arg("build");
        // Build scripts watch these, which cargo has set for this test, and would all run again.
        let is_ours = |name: &String| {
            ["CARGO_PKG_", "CARGO_MANIFEST_", "OUT_DIR"].iter().any(|it| name.starts_with(it))
        };
        std::env::vars()
            .map(|(name, _)| name)
            .filter(is_ours)
            .for_each(|name| _ = cargo.env_remove(name));
        cargo.args((!cfg!(debug_assertions)).then_some("--release"));
        assert!(cargo.status().unwrap().success(), "the workspace does not build");
        std::env::current_exe().unwrap().ancestors().nth(2).unwrap().into()
    });
    &FOLDER
}

pub struct Cluster {
    nodes: LocalCluster,
    tokio: tokio::runtime::Runtime,
    _folder: TempDir,
    _turn: MutexGuard<'static, ()>,
}

impl Cluster {
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_with(change: impl FnOnce(&mut Plan)) -> Self {
        let (_turn, _folder) = (TURN.lock(), TempDir::new().unwrap());
        let mut plan = Plan::for_test(library_folder().join("ledgerline"), _folder.path());
        change(&mut plan);
        let time_limit = Duration::from_secs(TIME_LIMIT_SECONDS);
        let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let nodes = tokio
            .block_on(async { tokio::time::timeout(time_limit, LocalCluster::start(plan)).await });
        Self { nodes: nodes.expect("the cluster starts").unwrap(), tokio, _folder, _turn }
    }

    pub fn file(&self) -> PathBuf {
        self.nodes.cluster_file()
    }

    /// Lets a tenant write the keys that begin with its name, and returns its certificate.
    pub fn add_tenant(&self, name: &str) -> PathBuf {
        let (plan, ledgerline) = (self.nodes.plan(), library_folder().join("ledgerline"));
        run(self
            .client(&ledgerline)
            .args(["certificates", "--tenant", name, "--dir"])
            .arg(plan.certificates()));
        run(self
            .client(&ledgerline)
            .args(["tenant", "set", name, "--write", name, "--certificate"])
            .arg(plan.certificate(Trust::Operator))
            .arg("-C")
            .arg(self.file()));
        plan.certificates().join(format!("{name}.pem"))
    }

    /// Kills a node that has `role`, starts it again, and waits until the cluster is whole.
    pub fn crash(&mut self, role: Role) {
        let nodes = &mut self.nodes;
        let crash = async {
            let status = nodes.wait_for_full_strength().await;
            let victim = status.nodes.iter().find(|node| node.roles.contains(&role)).unwrap();
            let is_victim =
                |&index: &usize| nodes.plan().address(index) == victim.info.process.address;
            let index = (0..nodes.nodes().len()).find(is_victim).unwrap();
            nodes.restart(index).await.unwrap();
            nodes.wait_for_full_strength().await;
        };
        let time_limit = Duration::from_secs(TIME_LIMIT_SECONDS);
        self.tokio.block_on(async { tokio::time::timeout(time_limit, crash).await }).unwrap();
    }

    /// Ends the first generation, and waits until its logs are trimmed, which takes over half a minute.
    pub fn forget_first_commits(&mut self) {
        self.lose_requests(|| {});
        let trimmed = async {
            let database = self.nodes.database();
            let first = database.run(|tx| tx.read_version()).await.unwrap();
            while database.position_at(first).await.is_ok() {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
        };
        let time_limit = Duration::from_secs(TIME_LIMIT_SECONDS);
        self.tokio.block_on(async { tokio::time::timeout(time_limit, trimmed).await }).unwrap();
    }

    /// Freezes all nodes while a client is made to `send`, and then kills them and starts them again.
    pub fn lose_requests(&mut self, send: impl FnOnce()) {
        let all = 0..self.nodes.nodes().len();
        all.clone().for_each(|index| self.nodes.node(index).signal(Signal::STOP));
        send();
        std::thread::sleep(Duration::from_millis(500));
        all.clone().for_each(|index| self.nodes.node(index).kill());
        all.for_each(|index| self.tokio.block_on(self.nodes.restart(index)).unwrap());
    }

    /// A program that will find our library and this cluster.
    pub fn client(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("timeout");
        command.arg(TIME_LIMIT_SECONDS.to_string()).arg(program);
        command.env("LD_LIBRARY_PATH", library_folder()).env("FDB_CLUSTER_FILE", self.file());
        command
    }
}

/// Returns what `command` printed, or fails the test with it.
pub fn run(command: &mut Command) -> String {
    const NOT_FOUND: i32 = 127;
    let output = command.output().ok().filter(|output| output.status.code() != Some(NOT_FOUND));
    let output =
        output.unwrap_or_else(|| panic!("a tool is missing; install it to run {command:?}"));
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?}: {}\n{stdout}\n{stderr}", output.status);
    assert!(!stderr.contains("panicked at"), "{command:?}: the library panicked\n{stderr}");
    stdout.into()
}

//! The first commands that a user meets: `dev`, `init` and `shell`.

use std::{fs, path::Path, process::Stdio, time::Duration};

use ledgerline_cli::local::{Plan, Signal};
use rustix::process::{Pid, kill_process, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Child,
};

use crate::{Fixture, LEDGERLINE, command, eventually, run};

fn pid(number: u64) -> Pid {
    Pid::from_raw(number as i32).unwrap()
}

/// `ledgerline dev`, which a failing test must stop gently, or its nodes would live on.
struct Dev(Child);

impl Dev {
    async fn start(dir: &Path, flags: &[&str]) -> Self {
        let mut dev =
            command(&[&["dev", "--dir", "cluster", "--memory", "256MiB"], flags].concat());
        let dev = dev.current_dir(dir).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut dev = Self(dev.kill_on_drop(false).spawn().unwrap());
        let mut lines = BufReader::new(dev.0.stdout.as_mut().unwrap()).lines();
        assert!(eventually(lines.next_line()).await.unwrap().unwrap().contains("ready"));
        dev
    }

    async fn stop(mut self) {
        kill_process(pid(self.0.id().unwrap().into()), Signal::TERM).unwrap();
        assert!(eventually(self.0.wait()).await.unwrap().success());
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        self.0.id().inspect(|&id| _ = kill_process(pid(id.into()), Signal::TERM));
    }
}

/// The first of three free ports, below those that the kernel hands out.
fn free_ports() -> String {
    let is_free = |port| std::net::TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut bases = std::iter::repeat_with(|| rand::random_range(25_000..32_000));
    bases.find(|&base| (base..base + 3).all(is_free)).unwrap().to_string()
}

#[tokio::test]
async fn dev_keeps_tls_until_it_is_told_to_drop_it() {
    let dir = TempDir::new().unwrap();
    let first = ["--tls", "--nodes", "3", "--base-port", &free_ports()];
    for (flags, has_tls) in [(&first[..], true), (&[], true), (&["--insecure"], false)] {
        Dev::start(dir.path(), flags).await.stop().await;
        let file = fs::read_to_string(dir.path().join("cluster/ledgerline.cluster")).unwrap();
        assert_eq!(file.contains(":tls"), has_tls, "{flags:?}");
    }
}

#[tokio::test]
async fn dev_starts_again_with_its_data_and_its_nodes_can_be_started_by_hand() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("cluster/ledgerline.cluster");
    let file = file.to_str().unwrap();
    let shell = async |text| run(&["shell", "-C", file, "--timeout", "60s", "-e", text]).await;
    let read_nodes = || -> Vec<Value> {
        serde_json::from_slice(&fs::read(dir.path().join("cluster/nodes.json")).unwrap()).unwrap()
    };

    let dev = Dev::start(dir.path(), &["--nodes", "3", "--base-port", &free_ports()]).await;
    shell("set a 1").await.output();
    dev.stop().await;
    for node in read_nodes() {
        test_kill_process(pid(node["pid"].as_u64().unwrap())).unwrap_err();
    }

    let dev = Dev::start(dir.path(), &[]).await;
    assert_eq!(shell("get a").await.output(), "1\n");
    let node = &read_nodes()[0];
    let old = pid(node["pid"].as_u64().unwrap());
    kill_process(old, Signal::KILL).unwrap();
    while test_kill_process(old).is_ok() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    fs::remove_dir_all(node["data_dir"].as_str().unwrap()).unwrap();
    let argv: Vec<String> = serde_json::from_value(node["argv"].clone()).unwrap();
    let _again = command(&argv[1..]).current_dir("/").stderr(Stdio::null()).spawn().unwrap();
    assert_eq!(shell("set b 2; range").await.output(), "a = 1\nb = 2\n");
    dev.stop().await;
}

#[tokio::test]
async fn a_cluster_is_founded_by_hand_and_only_once() {
    let dir = TempDir::new().unwrap();
    let plan = Plan::for_test(LEDGERLINE, dir.path());
    let file = plan.nodes_cluster_file();
    let file = file.to_str().unwrap();
    let seeds = [0, 1, 2].map(|index| plan.address(index).to_string()).join(",");
    run(&["cluster-file", &seeds, "--output", file]).await.output();
    run(&["cluster-file", &seeds, "--output", file]).await.fails_with(&["exists"]);
    let start = |index| command(&plan.argv(index)[1..]).stderr(Stdio::null()).spawn().unwrap();
    let _nodes = [0, 1, 2].map(start);

    run(&["init", "--cluster", file]).await.output();
    run(&["init", "--cluster", file]).await.fails_with(&["already"]);
    assert!(run(&["init", "--if-needed", "--cluster", file]).await.output().contains("already"));
    let shell =
        run(&["shell", "--cluster", file, "--timeout", "60s", "-e", "set a 1; get a"]).await;
    assert_eq!(shell.output(), "1\n");
}

#[tokio::test]
async fn the_shell_reads_writes_and_fails_loudly() {
    let fixture = Fixture::start(|_| {}).await;
    let check = async |statements, expected: &str| {
        assert_eq!(fixture.shell(statements).await.output(), expected, "{statements}");
    };
    check(r#"set a 1; set b\x00\xff "two words"; set c 3; get a; get z"#, "1\n(not found)\n").await;
    check("range a c", "a = 1\nb\\x00\\xff = \"two words\"\n").await;
    check("range limit 1 reverse", "c = 3\n(and more: raise the `limit`)\n").await;
    check("begin; clear a; get a; rollback; get a", "(not found)\n1\n").await;
    check("clearrange a c; add n 65; prefix n", "n = A\\x00\\x00\\x00\\x00\\x00\\x00\\x00\n").await;
    fixture.shell("begin; set d 4; commit").await.output();

    fixture.shell("set e 5; gett a").await.fails_with(&["gett", "help"]);
    fixture.shell("set e").await.fails_with(&["usage: set KEY VALUE"]);
    fixture.shell("begin; set e 5").await.fails_with(&["not committed"]);
    fixture.shell(r"set \xff/e 5").await.fails_with(&["system"]);
    fixture.shell("begin; clearrange b a; rollback").await.fails_with(&["reversed"]);
    fixture.shell(r"range \xff").await.fails_with(&["system"]);
    // The first key has a random node id, and is quoted if that has a space or a semicolon.
    let system_rows = fixture.shell(r"system on; range \xff/").await.output();
    assert!(system_rows.trim_start_matches('"').starts_with(r"\xff/"), "{system_rows}");
    check("range a f", "c = 3\nd = 4\n").await;
}

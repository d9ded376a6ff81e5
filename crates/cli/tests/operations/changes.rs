//! Change feeds on real processes: the command, and the example.

use std::{process::Stdio, time::Duration};

use ledgerline_client::{Database, Options, Scan};
use ledgerline_protocol::{
    holds::{self, Hold},
    stored,
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
    time::sleep,
};

use crate::{Fixture, built, command, eventually, increment};

#[tokio::test]
async fn a_feed_has_every_commit_once_although_nodes_die_and_can_be_resumed() {
    let mut fixture = Fixture::start(|plan| plan.nodes = 5).await;
    fixture.cluster.wait_for_full_strength().await;
    let database = fixture.cluster.database().clone();
    let mut feed = command(&["changes", "--prefix", "count", "--hold", "test", "--cluster"]);
    let mut feed = feed.arg(fixture.cluster.cluster_file()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(feed.stdout.take().unwrap()).lines();
    let mut next = async || -> Value {
        serde_json::from_str(&eventually(lines.next_line()).await.unwrap().unwrap()).unwrap()
    };
    let start = next().await["through"].to_string();

    let mut seen = Vec::new();
    for round in 0..5 {
        fixture.cluster.node(round).kill();
        for _ in 0..20 {
            increment(&database).await;
        }
        while seen.len() < 20 * (round + 1) {
            seen.extend(Some(next().await).filter(|line| line["through"].is_null()));
        }
        fixture.cluster.restart(round).await.unwrap();
    }
    for (line, count) in seen.iter().zip(1u8..) {
        let first_byte = match count {
            b'\\' => r"\\".into(),
            b' '..=b'~' => char::from(count).to_string(),
            _ => format!(r"\x{count:02x}"),
        };
        assert_eq!(line["value"], first_byte + &r"\x00".repeat(7), "{line}");
    }

    let commit = database.run(async |tx| {
        tx.add("counted", 1);
        tx.clear_range("a", "z");
        Ok(tx)
    });
    let version = eventually(commit).await.unwrap().committed().unwrap().version;
    let replay =
        ["changes", "--prefix", "count", "--after", &start, "--until", &version.to_string()];
    let replayed = fixture.run(&replay).await.output();
    let replayed = replayed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let operand = format!(r"\x01{}", r"\x00".repeat(7));
    seen.push(json!({"version": version, "op": "add", "key": "counted", "operand": operand}));
    seen.push(json!({"version": version, "op": "clear_range", "key": "count", "end": "counu"}));
    assert_eq!(Vec::from_iter(replayed.filter(|line| line["through"].is_null())), seen);
}

#[tokio::test]
async fn a_run_that_ends_at_a_version_holds_what_it_has_printed_and_refuses_a_later_start() {
    let fixture = Fixture::start(|_| {}).await;
    let database = &fixture.cluster.database().with_options(Options::system());
    let present = async || eventually(database.run(|tx| tx.read_version())).await.unwrap();
    let after = present().await.to_string();
    increment(database).await;
    let until = present().await;
    let run = async |after: &str| {
        let until = until.to_string();
        fixture.run(&["changes", "--hold", "job", "--after", after, "--until", &until]).await
    };
    run(&after).await.output();
    let held = hold_of_job(database).await.version;
    assert_eq!(held.to_string(), after, "the hold has passed what its reader may not have saved");
    run(&until.to_string()).await.output();
    assert_eq!(hold_of_job(database).await, Hold { version: until, broken: None });
    run(&until.plus(1 << 40).to_string()).await.fails_with(&["too far behind"]);
}

#[tokio::test]
async fn a_run_that_outlasts_the_limit_of_its_hold_ends_at_its_version_and_keeps_a_hold() {
    // The logs keep 30 s in any case, so no shorter run can find its hold broken for good.
    let limit = ["--hold-limit", "32s"].map(String::from);
    let fixture = Fixture::start(|plan| plan.node_arguments = limit.into()).await;
    let database = fixture.cluster.database();
    let after = eventually(database.run(|tx| tx.read_version())).await.unwrap();
    let until = after.plus(50_000_000).to_string();
    let run = ["changes", "--hold", "job", "--after", &after.to_string(), "--until", &until];
    fixture.run(&run).await.output();
    let hold = hold_of_job(database).await;
    assert!(hold.version > after && hold.broken.is_none(), "{hold:?}");
}

#[tokio::test]
async fn a_refused_run_leaves_no_hold() {
    let fixture = Fixture::start(|_| {}).await;
    let present = eventually(fixture.cluster.database().run(|tx| tx.read_version())).await.unwrap();
    let foreign = format!("{present}@0123456789abcdef");
    fixture
        .run(&["changes", "--hold", "job", "--after", &foreign])
        .await
        .fails_with(&["too far behind"]);
    fixture
        .run(&["changes", "--hold", "job", "--release"])
        .await
        .fails_with(&["no change feed has"]);
}

#[tokio::test]
async fn a_run_fails_if_the_cluster_has_leapt_over_its_end() {
    let mut fixture = Fixture::start(|_| {}).await;
    let database = fixture.cluster.database().clone();
    let present = async || eventually(database.run(|tx| tx.read_version())).await.unwrap();
    let after = present().await.to_string();
    fixture.run(&["changes", "--hold", "job", "--after", &after, "--until", &after]).await.output();
    let before = present().await;
    fixture.cluster.restart_all().await.unwrap();
    present().await;
    let view = database.view().wait_for(|view| view.as_ref()?.cluster_state.gaps().last());
    let gap = eventually(view).await;
    assert!(gap.kept >= before);
    let until = gap.resumed.minus(1).to_string();
    fixture
        .run(&["changes", "--after", &after, "--until", &until])
        .await
        .fails_with(&["has leapt over", "go on from"]);
}

#[tokio::test]
async fn a_run_does_not_end_within_an_import() {
    let (fixture, folder) = (Fixture::start(|_| {}).await, tempfile::TempDir::new().unwrap());
    let database = fixture.cluster.database();
    let present =
        async || eventually(database.run(|tx| tx.read_version())).await.unwrap().to_string();
    fixture.shell("set key value").await.output();
    let export = format!("{}/export", folder.path().display());
    fixture.run(&["export", "--to", &export]).await.output();
    let after = present().await;
    fixture.run(&["changes", "--hold", "job", "--after", &after, "--until", &after]).await.output();
    fixture.run(&["import", "--from", &export, "--overwrite"]).await.output();
    let run = async |until: &str, more: &[&str]| {
        fixture.run(&[&["changes", "--after", &after, "--until", until], more].concat()).await
    };
    let all = run(&present().await, &[]).await.output();
    let clear = all.lines().find(|line| line.contains("clear_range")).unwrap();
    let cleared_at = serde_json::from_str::<Value>(clear).unwrap()["version"].to_string();
    run(&cleared_at, &[]).await.fails_with(&["half written"]);
    assert!(run(&cleared_at, &["--within-restores"]).await.output().contains(clear));
}

#[tokio::test]
async fn a_release_takes_the_name_that_status_prints_and_says_if_there_is_no_hold() {
    let fixture = Fixture::start(|_| {}).await;
    fixture.run(&["changes", "--hold", "job", "--until", "0"]).await.output();
    let release = async |name| fixture.run(&["changes", "--hold", name, "--release"]).await;
    release("jbo").await.fails_with(&["no change feed has a hold"]);
    release("feed/job").await.output();
    release("job").await.fails_with(&["no change feed has a hold"]);
}

async fn hold_of_job(database: &Database) -> Hold {
    let (system, key) = (
        database.with_options(Options::system()),
        holds::key(&format!("{}job", holds::FEED_PREFIX)),
    );
    stored::decode(&eventually(system.run(|tx| tx.get(&key))).await.unwrap().unwrap()).unwrap()
}

#[tokio::test]
async fn a_hold_keeps_what_its_reader_has_not_got_while_it_hangs_and_when_it_is_restarted() {
    let fixture = Fixture::start(|_| {}).await;
    let database = fixture.cluster.database();
    let mut feed = command(&["changes", "--hold", "job", "--cluster"]);
    let mut feed = feed.arg(fixture.cluster.cluster_file()).stdout(Stdio::piped()).spawn().unwrap();
    // It takes no byte of the next line from the pipe.
    let mut lines = BufReader::with_capacity(1, feed.stdout.take().unwrap()).lines();
    let first = eventually(lines.next_line()).await.unwrap().unwrap();
    let saved = serde_json::from_str::<Value>(&first).unwrap()["through"].as_u64().unwrap();
    increment(database).await;
    sleep(Duration::from_secs(4)).await;
    assert_eq!(hold_of_job(database).await.version.0, saved, "the hold has outrun its reader");

    eventually(async {
        while hold_of_job(database).await.version.0 == saved {
            lines.next_line().await.unwrap().unwrap();
        }
    })
    .await;
    feed.kill().await.unwrap();
    increment(database).await;
    let present = eventually(database.run(|tx| tx.read_version())).await.unwrap();
    let (until, foreign) = (present.to_string(), format!("{present}@0123456789abcdef"));
    let again = ["changes", "--hold", "job", "--until", &until];
    fixture.run(&again).await.fails_with(&["exists already", "--after"]);
    fixture
        .run(&[&again[..], &["--after", &foreign]].concat())
        .await
        .fails_with(&["too far behind"]);
    assert!(hold_of_job(database).await.version < present, "a refused run has moved the hold");
}

#[tokio::test]
async fn the_command_goes_on_from_a_position_that_it_printed_and_from_none_of_another_history() {
    let fixture = Fixture::start(|_| {}).await;
    let database = fixture.cluster.database();
    let present = async || eventually(database.run(|tx| tx.read_version())).await.unwrap();
    let run = async |after: &str| {
        let until = present().await.to_string();
        fixture.run(&["changes", "--after", after, "--until", &until]).await
    };
    let printed = run(&present().await.to_string()).await.output();
    let last: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    fixture.shell("set later 1").await.output();
    assert!(run(last["position"].as_str().unwrap()).await.output().contains("later"));
    run(&format!("{}@0123456789abcdef", last["through"])).await.fails_with(&["another cluster"]);
}

#[tokio::test]
async fn the_example_keeps_its_search_index_current_across_a_restart() {
    let fixture = Fixture::start(|_| {}).await;
    let (database, example) = (fixture.cluster.database(), built("examples/search_index"));
    let start = || {
        let mut example = Command::new(&example);
        example.arg(fixture.cluster.cluster_file()).kill_on_drop(true).spawn().unwrap()
    };
    fixture.shell(r#"set notes/a "Buy milk""#).await.output();
    let mut running = start();
    fixture.shell(r#"set notes/b "milk, eggs""#).await.output();
    index_becomes(database, &["buy/notes/a", "eggs/notes/b", "milk/notes/a", "milk/notes/b"]).await;
    running.kill().await.unwrap();
    fixture.shell("clear notes/a; set notes/b eggs").await.output();
    let _running = start();
    index_becomes(database, &["eggs/notes/b"]).await;
}

#[tokio::test]
async fn the_example_gets_past_large_commits_and_long_keys() {
    let fixture = Fixture::start(|_| {}).await;
    let database = fixture.cluster.database();
    let mut example = Command::new(built("examples/search_index"));
    let _running = example.arg(fixture.cluster.cluster_file()).kill_on_drop(true).spawn().unwrap();
    fixture.shell("set notes/a first").await.output();
    index_becomes(database, &["first/notes/a"]).await;

    // The entries of these notes take 16 MB.
    let words = &Vec::from_iter((0..200).map(|word| word.to_string())).join(" ");
    let longest = |note: u8| format!("notes/{note:09990}");
    let fill = database.run(|tx| async move {
        (0..80).for_each(|note| tx.set(format!("notes/{note:01000}"), words));
        tx.set(longest(0), "long");
        tx.set(longest(1), Vec::from_iter((0..20_000).map(|it| format!("{it:x}"))).join(" "));
        Ok(())
    });
    eventually(fill).await.unwrap();
    let clear_others = database.run(|tx| async move {
        tx.clear_range("notes/", longest(0));
        tx.clear_range(longest(1), "notes0");
        Ok(())
    });
    eventually(clear_others).await.unwrap();
    index_becomes(database, &["long/#58b77e6e4a3aabebf41b781225ddc8bb29ccfa7b"]).await;
    fixture.shell("clearrange notes/ notes0; set notes/b last").await.output();
    index_becomes(database, &["last/notes/b"]).await;
}

async fn index_becomes(database: &Database, expected: &[&str]) {
    const PREFIX: &str = "search/word/";
    eventually(async {
        loop {
            let rows = database.run(|tx| tx.get_range(Scan::prefix(PREFIX))).await.unwrap().rows;
            let entries = rows.iter().map(|(key, _)| &key[PREFIX.len()..]);
            if entries.eq(expected.iter().map(|entry| entry.as_bytes())) {
                return;
            }
            sleep(Duration::from_millis(50)).await;
        }
    })
    .await
}

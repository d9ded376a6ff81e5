//! The shell's scripts, and its long ranges.

use std::process::Stdio;

use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Child,
};

use crate::{Fixture, command, eventually, fill};

async fn start(fixture: &Fixture, script: &[u8]) -> Child {
    let mut shell = command(&["shell", "--timeout", "120s", "-C"]);
    shell.arg(fixture.cluster.cluster_file()).stdin(Stdio::piped());
    let mut shell = shell.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    shell.stdin.take().unwrap().write_all(script).await.unwrap();
    shell
}

#[tokio::test]
async fn a_script_is_read_however_it_was_saved_or_is_refused_with_the_cause() {
    let fixture = Fixture::start(|_| {}).await;
    let check = async |script: &[u8], expected: &str, error: &str| {
        let output = eventually(start(&fixture, script).await.wait_with_output()).await.unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(said.contains(error) && output.status.success() == error.is_empty(), "{said}");
        assert_eq!(String::from_utf8(output.stdout).unwrap(), expected);
    };
    check(b"set a 1\r\nrange\rexit\r", "a = 1\n", "").await;
    check(b"\xef\xbb\xbfget a", "1\n", "").await;
    check(b"get a\nget \xe9\n", "1\n", "a script is UTF-8").await;
    check(b"\xff\xfeg\0e\0t\0 \0a\0", "", "a script is UTF-8").await;
}

#[tokio::test]
async fn a_long_range_is_printed_as_it_is_read_and_at_one_version() {
    let fixture = Fixture::start(|_| {}).await;
    let db = fixture.cluster.database();
    fill(db, "big/", 20).await;
    let mut shell = start(&fixture, b"prefix big/ limit 2999").await;
    let mut lines = BufReader::new(shell.stdout.take().unwrap()).lines();
    let (mut last, mut count) = (eventually(lines.next_line()).await.unwrap().unwrap(), 1);
    assert_eq!(eventually(db.snapshots()).await.unwrap().len(), 1);
    fixture.shell("clearrange big/ big0").await.output();
    while let Some(line) = eventually(lines.next_line()).await.unwrap() {
        (last, count) = (line, count + 1);
    }
    assert_eq!((count, &*last), (3000, "(and more: raise the `limit`)"));
    assert!(eventually(shell.wait()).await.unwrap().success());
}

#[tokio::test]
async fn the_shell_reads_and_prints_tuples_and_so_do_the_options_that_take_a_key() {
    let fixture = Fixture::start(|_| {}).await;
    let check = async |statements, expected: &[&str]| {
        let output = fixture.shell(statements).await.output();
        assert_eq!(Vec::from_iter(output.lines()), expected, "{statements}");
    };
    check(r#"set \("a; b", 10) é; set \("a; b", 9) \(1.5); set (1) (2); get (1)"#, &["(2)"]).await;
    let key = ledgerline_layers::tuple::pack(&("a; b", 10));
    let stored = fixture.cluster.database().run(|tx| tx.get(&key));
    assert_eq!(eventually(stored).await.unwrap().unwrap(), "é");
    check(r#"get \("a; b", 10)"#, &[r"\xc3\xa9"]).await;
    let rows = [r#"\("a; b", 9) = \(1.5)"#, r#"\("a; b", 10) = é"#];
    check(r#"format readable; prefix \("a; b")"#, &rows).await;
    fixture.shell(r"get \(word)").await.fails_with(&["a tuple is written"]);

    let snapshot = ["snapshot", "create", "one", "--prefix", r#"\("a; b", 9)"#];
    fixture.run(&snapshot).await.output();
    let snapshots = eventually(fixture.cluster.database().snapshot("one")).await.unwrap();
    assert_eq!(snapshots.record().range.begin, ledgerline_layers::tuple::pack(&("a; b", 9)));
}

//! Logs in a folder of their own, and each way to start a node with the wrong one.

use std::{collections::BTreeMap, fs, path::Path, process::Stdio};

use crate::{Fixture, command, eventually, increment, run};

/// The files in `folder`, without those of its stores.
fn files(folder: &str) -> BTreeMap<String, Vec<u8>> {
    let read =
        |it: fs::DirEntry| Some((it.file_name().into_string().ok()?, fs::read(it.path()).ok()?));
    fs::read_dir(folder).unwrap().flatten().filter_map(read).collect()
}

fn named(folder: &str, prefix: &str) -> Vec<String> {
    files(folder).into_keys().filter(|name| name.starts_with(prefix)).collect()
}

fn move_log(from: &str, to: &str) {
    for name in [named(from, "log-"), named(from, "copying-")].concat() {
        fs::rename(Path::new(from).join(&name), Path::new(to).join(&name)).unwrap();
    }
}

/// All nodes are killed just after each commit, which then only the logs have.
#[tokio::test]
async fn a_log_moves_out_and_back_with_its_commits_and_every_wrong_folder_is_refused() {
    let Fixture { cluster, _dir } = &mut Fixture::start(|_| {}).await;
    let (plan, database) = (cluster.plan().clone(), cluster.database().clone());
    let data = [0, 1, 2].map(|node| plan.data_dir(node).display().to_string());
    let logs = data.each_ref().map(|data| format!("{data}-log"));
    let node = |index, flags: &[&str]| {
        let flags = flags.iter().map(|flag| flag.to_string());
        Vec::from_iter(plan.argv(index).into_iter().skip(1).chain(flags))
    };
    let count_with = async |nodes: [Vec<String>; 3]| {
        let nodes = nodes.map(|argv| command(&argv).stderr(Stdio::null()).spawn().unwrap());
        let count = increment(&database).await;
        for mut node in nodes {
            eventually(node.kill()).await.unwrap();
        }
        count
    };
    assert_eq!(increment(&database).await, 1);
    (0..3).for_each(|index| cluster.node(index).kill());

    let apart = [0, 1, 2].map(|index| node(index, &["--log-dir", &logs[index]]));
    for index in 0..3 {
        run(&apart[index]).await.fails_with(&["still has log files", "move"]);
        move_log(&data[index], &logs[index]);
    }
    assert_eq!(count_with(apart.clone()).await, 2);
    assert!(data.iter().all(|data| named(data, "log-").is_empty()));

    let all_files = || Vec::from_iter(data.iter().chain(&logs).map(|folder| files(folder)));
    let (before, blank) = (all_files(), format!("{}-blank", data[0]));
    let mistakes: [(&[&str], &str); 8] = [
        (&[], "pass the same --log-dir"),
        // It is missing the first time, and empty the second.
        (&["--log-dir", &blank], "mount"),
        (&["--log-dir", &blank], "mount"),
        (&["--log-dir", &logs[1]], "belongs to another data folder"),
        (&["--log-dir", &logs[0], "--data-dir", &blank], "belongs to another data folder"),
        (&["--log-dir", &data[1]], "is a node's data folder"),
        (&["--log-dir", &data[0], "--data-dir", &logs[0]], "is a log folder"),
        (&["--log-dir", &data[0]], "must differ"),
    ];
    for (flags, words) in mistakes {
        run(&node(0, flags)).await.fails_with(&[words]);
    }
    assert!(all_files() == before && files(&blank).is_empty(), "a refused start changed a file");
    assert_eq!(count_with(apart).await, 3);

    for (data, log) in data.iter().zip(&logs) {
        move_log(log, data);
        fs::remove_file(Path::new(data).join(&named(data, "has-log-dir-")[0])).unwrap();
    }
    assert_eq!(count_with([0, 1, 2].map(|index| node(index, &[]))).await, 4);
}

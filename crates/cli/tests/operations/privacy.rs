//! What the machine's other users can read.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use tempfile::TempDir;
use tokio::process::Command;

use crate::{Fixture, command, finish};

/// All under `folder`, and the folder itself, that its group or others have any right to.
async fn open_to_others(folder: &Path) -> String {
    let mut find = Command::new("find");
    find.arg(folder).args(["-ignore_readdir_race", "-perm", "/077", "-printf", "./%P\n"]);
    finish(find).await.output()
}

#[tokio::test]
async fn all_that_is_created_is_private_and_an_open_folder_becomes_so() {
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o022));
    let (mut fixture, dir) = (Fixture::start(|_| {}).await, TempDir::new().unwrap());
    let [backup, made] = ["backup", "made"].map(|name| dir.path().join(name));
    fixture.shell("set password secret").await.output();
    let start = ["backup", "start", "--to", &format!("file://{}", backup.display())];
    fixture.run(&start).await.output();
    fixture.run(&["backup", "stop"]).await.output();
    let cluster_file = ["cluster-file", "a:1", "b:1", "c:1", "--output", "made/ledgerline.cluster"];
    for arguments in [&cluster_file[..], &["certificates", "--dir", "made/certificates"]] {
        let mut command = command(arguments);
        command.current_dir(&dir);
        finish(command).await.output();
    }
    let data = fixture.cluster.plan().data_dir(0);
    assert_eq!(open_to_others(&data).await, "");
    assert_eq!(open_to_others(&made).await, "");
    assert_eq!(open_to_others(&backup).await, "./backup\n", "the id is no secret");

    fixture.cluster.node(0).kill();
    let folders = [data.join("storage"), data, backup.join("ranges"), backup];
    for folder in &folders {
        fs::set_permissions(folder, Permissions::from_mode(0o755)).unwrap();
    }
    fixture.cluster.restart(0).await.unwrap();
    fixture.run(&start).await.output();
    assert_eq!(folders.map(|folder| fs::metadata(folder).unwrap().mode() & 0o777), [0o700; 4]);
}

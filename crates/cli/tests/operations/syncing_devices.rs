//! Holds queries and syncing devices against a model, while the history of a real cluster changes.

use std::{collections::BTreeMap, fs, path::Path, process::Command};

use ledgerline_client::{Database, Transaction, Version};
use ledgerline_layers::{
    Error,
    records::{Cursor, RecordId},
};

use crate::{
    Fixture, eventually,
    layers::{Note, back_up, notes, words},
    standby::{replicate, standby_of},
};

const PAGE: usize = 2;

type Model = BTreeMap<RecordId, String>;

/// The ways to go on that the guide offers.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Style {
    CursorAlone,
    Since,
    Through,
}

#[derive(Clone, Debug)]
struct Device {
    style: Style,
    last: Option<(Cursor, Version)>,
    copy: Model,
}

impl Device {
    fn new(style: Style) -> Self {
        Self { style, last: None, copy: Model::new() }
    }

    /// Returns the device after one page, and whether it has reached the end.
    async fn after_page(mut self, tx: Transaction) -> Result<(Self, bool), Error> {
        let (notes, limit) = (notes::<1>(), if self.style == Style::Through { 1000 } else { PAGE });
        let page = match self.last.filter(|_| self.style != Style::CursorAlone) {
            Some(last) => notes.changes_since(&tx, last, limit).await,
            None => notes.changes(&tx, self.last.map(|last| last.0), limit).await,
        };
        if matches!(page, Err(Error::SyncAfresh)) {
            return Ok((Self::new(self.style), false));
        }
        let (page, now) = (page?, tx.read_version().await?);
        for change in &page {
            match notes.load(&tx, change.at.id).await?.record {
                Some(Note(text)) => self.copy.insert(change.at.id, text),
                None => self.copy.remove(&change.at.id),
            };
            let through = Some(Cursor::through(now)).filter(|_| self.style == Style::Through);
            self.last = Some((through.unwrap_or(change.at), now));
        }
        Ok((self, page.is_empty()))
    }

    async fn take_page(&mut self, db: &Database) -> bool {
        let (next, is_done) = db.try_run(|tx| self.clone().after_page(tx)).await.unwrap();
        *self = next;
        is_done
    }

    async fn catch_up(mut self, db: &Database) -> Self {
        while !self.take_page(db).await {}
        self
    }
}

struct World {
    db: Database,
    model: Model,
    edits: u64,
    /// Each as it was at some moment, so that it has slept through all that happened since.
    devices: Vec<Device>,
}

impl World {
    /// Adds a note, deletes an older one, and ends with the same note each time, which cursors therefore name.
    async fn edit(&mut self) {
        self.edits += 1;
        let note = Note(format!("edit{}", self.edits));
        for (id, note) in [(self.edits + 5, Some(&note)), (self.edits, None), (0, Some(&note))] {
            let save =
                self.db.try_run(|tx| async move { notes::<1>().save_all(&tx, [(id, note)]).await });
            eventually(save).await.unwrap();
            self.model.remove(&id);
            self.model.extend(note.map(|note| (id, note.0.clone())));
        }
        for style in [Style::CursorAlone, Style::Since, Style::Through] {
            let mut device = Device::new(style);
            eventually(device.take_page(&self.db)).await;
            self.devices.extend([eventually(device.clone().catch_up(&self.db)).await, device]);
        }
    }

    async fn check(&mut self, event: &str) {
        self.edit().await;
        let found =
            Model::from_iter(words(&self.db).await.into_iter().map(|(word, id)| (id, word)));
        assert_eq!(found, self.model, "a query after {event}");
        let woken = self.devices.iter().map(async |device| {
            let copy = device.clone().catch_up(&self.db).await.copy;
            assert_eq!(copy, self.model, "a sync after {event}, by {device:?}");
        });
        eventually(futures::future::join_all(woken)).await;
    }

    /// Has devices sync edits that `undo` then takes back.
    async fn check_undoing(&mut self, event: &str, undo: impl AsyncFnOnce(&mut Database)) {
        let kept = self.model.clone();
        self.edit().await;
        undo(&mut self.db).await;
        self.model = kept;
        self.check(event).await;
    }
}

/// Kills every node, copies its folder between the names with these extensions, and starts it again.
async fn restart_after_copying(site: &mut Fixture, from: &str, to: &str) {
    for node in 0..3 {
        site.cluster.node(node).kill();
    }
    for node in site.cluster.nodes() {
        let [from, to] = [from, to].map(|it| Path::with_extension(&node.data_dir, it));
        _ = fs::remove_dir_all(&to);
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    }
    eventually(site.cluster.restart_all()).await.unwrap();
}

#[tokio::test]
async fn queries_and_devices_agree_with_a_model_through_each_change_of_history() {
    let (mut east, folder) = (Fixture::start(|_| {}).await, tempfile::TempDir::new().unwrap());
    let db = east.cluster.database().clone();
    let mut world = World { db, model: Model::new(), edits: 0, devices: Vec::new() };
    world.check("the start").await;
    east.cluster.restart(0).await.unwrap();
    world.check("a crash").await;

    restart_after_copying(&mut east, "", "old").await;
    let put_back = async |db: &mut Database| {
        restart_after_copying(&mut east, "old", "").await;
        *db = Database::open(east.cluster.cluster_file()).unwrap();
    };
    world.check_undoing("putting the disks back", put_back).await;

    let url = back_up(&east, &folder).await;
    let restore = ["restore", "--from", &url, "--overwrite"];
    world.check_undoing("a restore", async |_| drop(east.run(&restore).await.output())).await;

    let file = folder.path().join("export").display().to_string();
    east.run(&["export", "--to", &file]).await.output();
    let import = ["import", "--from", &file, "--overwrite"];
    world.check_undoing("an import", async |_| drop(east.run(&import).await.output())).await;

    let destroy = async |tx| {
        notes::<1>().destroy(&tx);
        Ok(())
    };
    eventually(world.db.run(destroy)).await.unwrap();
    world.model.clear();
    world.check("`destroy`").await;

    let mut west = standby_of(&east).await;
    replicate(&world.db).await;
    (0..3).for_each(|node| west.cluster.node(node).kill());
    let fail_over = async |_: &mut Database| {
        (0..3).for_each(|node| east.cluster.node(node).kill());
        eventually(west.cluster.restart_all()).await.unwrap();
        eventually(west.cluster.wait_for(|status| status.available)).await;
        west.run(&["standby", "failover", "--yes"]).await.output();
    };
    world.check_undoing("a failover", fail_over).await;
    eventually(west.cluster.restart_all()).await.unwrap();
    world.check("a power cut").await;
}

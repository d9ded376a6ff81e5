//! Which of a node's stores have followed nothing since a forced recovery.
//!
//! An ordinary recovery must not end before any store's position. But a store that a forced recovery
//! has left behind may be far ahead, in the history that was dropped, and only a cluster that commits
//! can show it that. Its position alone does not tell it from a store that has outlived the logs.
//!
//! So a node marks its stores as *inherited*, by empty files, before it moves to a forced founding. A
//! store loses its mark before it applies a batch of the new history. While it has it, its position was
//! either kept by the forced recovery or dropped by it, and proves nothing to a later one.

use std::{cell::Cell, io, sync::Arc, time::Duration};

use ledgerline_runtime::{Disk, Runtime};

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Slot {
    Current,
    /// The first store in quarantine.
    Quarantined,
}

const FILES: [&str; 2] = ["inherited-store", "inherited-quarantine"];

pub struct Inherited {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    /// For each [`Slot`].
    is_marked: [Cell<bool>; 2],
}

impl Inherited {
    pub async fn load(runtime: Runtime, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let names = disk.list().await?;
        let is_marked = FILES.map(|file| names.iter().any(|name| name == file).into());
        Ok(Self { runtime, disk, is_marked })
    }

    pub fn is_marked(&self, slot: Slot) -> bool {
        self.is_marked[slot as usize].get()
    }

    /// Takes effect when the node restarts. Until then its stores may still follow the old history.
    pub async fn mark_all(&self) {
        self.is_marked.iter().for_each(|it| it.set(false));
        for file in FILES {
            while self.disk.create(file).await.is_err() {
                self.runtime.sleep(RETRY_DELAY).await;
            }
        }
    }

    pub async fn unmark(&self, slot: Slot) {
        while self.is_marked(slot) {
            match self.disk.remove(FILES[slot as usize]).await {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    self.runtime.sleep(RETRY_DELAY).await
                }
                _ => self.is_marked[slot as usize].set(false),
            }
        }
    }
}

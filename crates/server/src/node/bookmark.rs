//! How far the node's store has got, noted where that can be read without opening the store.
//!
//! If all logs go back in time in a power cut, only the stores can tell. A recovery cannot wait for each to open,
//! since two machines may hang for good. So a node reads its bookmark before it says a word, and reports that.

use std::{io, rc::Rc, sync::Arc, time::Duration};

use ledgerline_host::{Host, twin_file::TwinFile};
use ledgerline_protocol::{BatchId, ClusterState, FoundingId, GenerationId};
use ledgerline_runtime::Disk;
use ledgerline_storage::Storage;

const NAME: &str = "bookmark";
/// Well within the window, so that the bookmark is ahead of what the engine has.
const SAVE_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Bookmark {
    pub founding: FoundingId,
    pub run: Option<GenerationId>,
    /// A committed batch.
    pub batch: BatchId,
}

impl Bookmark {
    pub(super) async fn load(disk: &dyn Disk) -> io::Result<Option<Self>> {
        TwinFile::load(disk, NAME).await
    }

    /// The batch, with the ordinal of the node's first `state`, unless that is of another founding or run.
    pub(super) fn place_in(self, state: &ClusterState) -> Option<(BatchId, u64)> {
        ((self.founding, self.run) == (state.founding.id, state.run()))
            .then(|| (self.batch, state.ordinal()))
    }

    pub(super) async fn keep(host: Rc<Host>, storage: Rc<Storage>, disk: Arc<dyn Disk>) {
        let (mut file, mut saved) = (None, None);
        loop {
            host.runtime.tick(SAVE_EVERY).await;
            let Some((batch, state)) = storage.followed().zip(host.cluster_state()) else {
                continue;
            };
            if file.is_none() {
                file = TwinFile::open(&*disk, NAME).await.ok().map(|(file, _)| file);
            }
            let bookmark = Self { founding: state.founding.id, run: state.run(), batch };
            if let Some(file) = file.as_mut().filter(|_| saved != Some(bookmark))
                && file.save(&bookmark).await.is_ok()
            {
                saved = Some(bookmark);
            }
        }
    }
}

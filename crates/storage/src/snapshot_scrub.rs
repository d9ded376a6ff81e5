//! Reading this node's snapshots back, so that `status` learns of damage in one that nobody reads.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use ledgerline_protocol::Key;
use ledgerline_runtime::{Instant, Runtime};

use super::saved_snapshots::SavedSnapshots;

/// Before each pass, so that the snapshot of the last one is closed, and most unnamed ones have ended.
const REST: Duration = Duration::from_secs(40);
const REPEAT_AFTER: Duration = Duration::from_hours(1);
/// This gives at most 8 MB a second.
const PAGE_PAUSE: Duration = Duration::from_millis(125);

/// Never ends.
pub async fn scrub(runtime: Runtime, saved: Rc<SavedSnapshots>) {
    let mut due = BTreeMap::<_, Instant>::new();
    loop {
        let ids = saved.report().into_iter().map(|(id, _)| id);
        due = ids.map(|id| (id, due.get(&id).copied().unwrap_or_default())).collect();
        runtime.sleep(REST).await;
        let first = due.iter_mut().min_by_key(|(_, at)| **at);
        let Some((&id, at)) = first.filter(|(_, at)| **at <= runtime.now()) else { continue };
        let mut from = Key::new();
        while let Ok(Some(next)) = saved.read_back(id, from).await {
            from = next;
            runtime.sleep(PAGE_PAUSE).await;
        }
        *at = runtime.now() + REPEAT_AFTER;
    }
}

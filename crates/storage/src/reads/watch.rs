//! Serving a watch: a read that is repeated whenever its key may have changed.

use std::rc::Rc;
use std::time::Duration;

use ledgerline_engine::Cached;
use ledgerline_host::locks;
use ledgerline_host::memory::Share;
use ledgerline_protocol::messages::storage::{ReadError, Watch};
use ledgerline_protocol::{SYSTEM_BEGIN, Trust, Value, Version};
use ledgerline_rpc::Feed;
use ledgerline_runtime::{Tasks, probe};

use crate::shared::Shared;

/// How often a watch makes sure that the server is still following the stream.
const PROGRESS_TICK: Duration = Duration::from_secs(3);
/// How long, and in what steps, a watch waits for its version to arrive.
const ARRIVAL_TICK: Duration = Duration::from_millis(5);
const ARRIVAL_TICKS_MAX: u32 = 10;
/// What each watch takes beyond its key and value.
const OVERHEAD_BYTES: usize = 1024;

pub fn serve(server: &Rc<Shared>, tasks: &Tasks, watch: Watch, feed: Feed<Watch>) {
    // Repair waits for each node's watch of the shard map, so no client may crowd that out.
    let is_vital = feed.trust() == Trust::Node && watch.key >= SYSTEM_BEGIN;
    let bytes_max = match is_vital {
        true => usize::MAX,
        false => server.host.settings.memory(Share::Watches).max(1 << 20),
    };
    let bytes = OVERHEAD_BYTES + watch.key.len() + watch.value.as_ref().map_or(0, Value::len);
    let reserve = || server.store.borrow().watches.reserve(feed.caller(), bytes, bytes_max);
    let reservation = (is_vital || !feed.is_crowded()).then(reserve).flatten();
    let server = server.clone();
    tasks.spawn(async move {
        if let Ok(outcome) =
            feed.while_open(wait_for_change(&server, &watch, reservation.is_some())).await
        {
            feed.finish(&outcome);
        }
    });
}

/// The watch's own version may be of any age. One that may not wait looks once, so its client
/// polls by asking again.
async fn wait_for_change(
    server: &Shared,
    watch: &Watch,
    may_wait: bool,
) -> Result<Version, ReadError> {
    let applied = || server.store.borrow().applied().version;
    let watches = server.store.borrow().watches.clone();
    for _ in 0..ARRIVAL_TICKS_MAX {
        if applied() < watch.version {
            server.host.runtime.sleep(ARRIVAL_TICK).await;
        }
    }
    loop {
        let version = applied().max(watch.version);
        match get_waiting(server, &watch.key, version).await {
            // A restore takes effect at its end, and may put back the same value.
            Ok(_) if locks::hide(&server.host, &watch.key, version) => {
                if !may_wait {
                    return Err(ReadError::Locked);
                }
                locks::until_lifted(&server.host, &watch.key).await;
                server.host.runtime.sleep(ARRIVAL_TICKS_MAX * ARRIVAL_TICK).await;
                continue;
            }
            Ok(value) if value.as_deref() != watch.value.as_deref() => return Ok(version),
            Ok(_) if may_wait => {}
            Ok(_) => {
                probe("storage: had no room for a watch");
                return Err(ReadError::Overloaded);
            }
            Err(ReadError::TooOld) => continue,
            Err(error) => return Err(error),
        }
        // A range that was dropped while the disk was read gets no more writes.
        server.store.borrow().check_key(&watch.key, applied())?;
        let member = {
            let store = server.store.borrow();
            watches.join(watch, &store.window, store.is_mid_entry())
        };
        let mut reached = version;
        while server.host.runtime.timeout(PROGRESS_TICK, member.woken()).await.is_err() {
            if std::mem::replace(&mut reached, applied()) == reached {
                return Err(ReadError::Behind(reached));
            }
        }
    }
}

async fn get_waiting(
    server: &Shared,
    key: &[u8],
    version: Version,
) -> Result<Option<Vec<u8>>, ReadError> {
    server.store.borrow().check_key(key, version)?;
    if let Some(value) = server.store.borrow().window.get(key, version) {
        return Ok(value.map(<[u8]>::to_vec));
    }
    let mut value = Vec::new();
    let value = match server.engine.get_cached(key, &mut value) {
        Ok(Cached::Hit(exists)) => Ok(exists.then_some(value)),
        Ok(Cached::Cold) => server.engine.get(vec![key.to_vec()]).await.map(|mut it| it.remove(0)),
        Err(error) => Err(error),
    };
    let value = value.and_then(|value| server.check_engine().map(|()| value));
    let value = value.map_err(|error| server.on_read_error(error))?;
    server.store.borrow().check_key(key, version).map(|()| value)
}

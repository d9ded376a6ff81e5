//! Keeping the event loop awake for an answer that is about to come.
//!
//! Waking an idle core takes longer than a message does, above all in a virtual machine. Polling
//! spares that and burns processor time instead, so it is rationed.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use parking_lot::Mutex;

/// At most one part in this many of the time is spent polling.
const SHARE_DIVISOR: u32 = 10;
/// How far polling may run ahead of its share.
const BURST: Duration = Duration::from_millis(20);

/// Holds the moment by which all polling so far will have been earned.
#[derive(Clone)]
pub struct Ration(Arc<Mutex<Instant>>);

/// Charges the ration for as long as it lives.
struct Vigil {
    ration: Ration,
    began: Instant,
}

impl Ration {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    pub fn stay_awake(&self, limit: Duration) -> BoxFuture<'static, ()> {
        let ration = self.clone();
        Box::pin(async move {
            let began = Instant::now();
            if *ration.0.lock() > began + BURST {
                return;
            }
            let vigil = Vigil { ration, began };
            while vigil.began.elapsed() < limit {
                // Looks at the sockets, after all else that is ready has run.
                tokio::task::yield_now().await;
            }
        })
    }
}

impl Drop for Vigil {
    fn drop(&mut self) {
        let mut earned_by = self.ration.0.lock();
        *earned_by = self.began.max(*earned_by) + self.began.elapsed().min(BURST / SHARE_DIVISOR) * crate::knob("SHARE", 10) as u32;
    }
}

//! A cluster's background work, which lasts as long as a database or a transaction uses it.

use std::{
    any::Any,
    panic::{AssertUnwindSafe, resume_unwind},
    sync::Arc,
};

use futures::{FutureExt, channel::oneshot};
use ledgerline_runtime::race;
use parking_lot::Mutex;

use crate::{cluster::Cluster, restore_history::Restores};

pub(crate) struct Connection {
    pub cluster: Arc<Cluster>,
    pub restores: Restores,
    /// At most one of each type.
    pub layer_caches: Mutex<Vec<Arc<dyn Any + Send + Sync>>>,
    /// Dropped with the last handle, which ends the background work.
    _in_use: oneshot::Sender<()>,
}

impl Connection {
    pub fn start(cluster: Cluster) -> Self {
        let (in_use, mut unused) = oneshot::channel();
        let connection = Self {
            cluster: Arc::new(cluster),
            restores: Restores::default(),
            layer_caches: Mutex::default(),
            _in_use: in_use,
        };
        let cluster = connection.cluster.clone();
        connection.cluster.runtime().spawn(async move {
            let work = AssertUnwindSafe(cluster.run()).catch_unwind();
            if let Err(panic) = race((&mut unused).map(|_| Ok(())), work).await {
                let runtime = cluster.runtime().clone();
                runtime.spawn(async move { race(unused.map(drop), cluster.fail_requests()).await });
                resume_unwind(panic);
            }
        });
        connection
    }
}

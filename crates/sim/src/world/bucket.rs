//! An object store, which can be down in the ways that real ones are.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt, TryFutureExt,
    channel::oneshot,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use ledgerline_runtime::{ObjectStore, ObjectStores, Signal};

use super::{Process, SimRng};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum BucketTrouble {
    /// Requests fail, and have no effect.
    Refusing,
    /// Requests wait until the trouble is over.
    Hanging,
    /// Some requests fail, and take effect all the same, perhaps much later.
    Flaky,
    /// Some listings are empty, and some writes fail.
    Forgetful,
    /// Every read finds nothing, and all else fails, as behind a gateway that has no route.
    Unrouted,
}

impl BucketTrouble {
    pub const ALL: [Self; 5] =
        [Self::Refusing, Self::Hanging, Self::Flaky, Self::Forgetful, Self::Unrouted];
}

/// Every URL names the same one. Clones are the same bucket.
#[derive(Clone)]
pub struct Bucket {
    /// Carries requests out, so that they outlive whoever made them.
    director: Process,
    rng: SimRng,
    objects: Signal<BTreeMap<String, Bytes>>,
    trouble: Signal<Option<BucketTrouble>>,
    /// While it is strict: when each name was last written.
    written_at: Signal<Option<BTreeMap<String, Duration>>>,
    /// How many more reads of range files and log files it answers, if that is limited.
    file_reads_left: Signal<Option<usize>>,
    /// How often it has been mounted anew, and how often when this clone was opened.
    mounts: Signal<u64>,
    opened_mount: Option<u64>,
}

impl Bucket {
    pub fn new(director: Process, rng: SimRng) -> Self {
        Self {
            director,
            rng,
            objects: Signal::default(),
            trouble: Signal::default(),
            written_at: Signal::default(),
            file_reads_left: Signal::default(),
            mounts: Signal::default(),
            opened_mount: None,
        }
    }

    /// Further reads of range files and log files wait until the limit is raised.
    pub fn limit_file_reads(&self, count: Option<usize>) {
        self.file_reads_left.set(count);
    }

    /// A strict bucket refuses to delete, and to write a name twice within a second.
    pub fn set_strict(&self, is_strict: bool) {
        self.written_at.set(is_strict.then(BTreeMap::new));
    }

    /// As with a shared folder, whoever has opened it must do so again.
    pub fn mount_anew(&self) {
        self.mounts.update(|mounts| *mounts += 1);
    }

    pub fn set_trouble(&self, trouble: Option<BucketTrouble>) {
        self.trouble.set(trouble);
    }

    /// Reaches the objects directly.
    pub fn tamper<T>(&self, change: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        self.objects.update(change)
    }

    fn forgets(&self) -> bool {
        self.trouble.get() == Some(BucketTrouble::Forgetful) && self.rng.chance(0.5)
    }

    fn request<T: Send + 'static>(
        &self,
        effect: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (this, (reply, answer)) = (self.clone(), oneshot::channel());
        self.director.spawn(Box::pin(async move {
            let latency = || this.director.sleep(this.rng.millis(0.5, 20.0));
            latency().await;
            this.trouble.wait_until(|trouble| *trouble != Some(BucketTrouble::Hanging)).await;
            match this.trouble.get() {
                _ if this.opened_mount.is_some_and(|it| it != this.mounts.get()) => {}
                Some(BucketTrouble::Refusing | BucketTrouble::Unrouted) => {}
                Some(BucketTrouble::Flaky) if this.rng.chance(0.2) => {
                    drop(reply);
                    this.director.sleep(Duration::from_secs(5).mul_f64(this.rng.fraction())).await;
                    this.objects.update(effect);
                }
                _ => {
                    let result = this.objects.update(effect);
                    latency().await;
                    _ = reply.send(result);
                }
            }
        }));
        answer.map(|answer| answer.map_err(|_| io::Error::other("the bucket is down"))).boxed()
    }
}

impl ObjectStores for Bucket {
    fn open(&self, _url: &str) -> BoxFuture<'static, io::Result<Arc<dyn ObjectStore>>> {
        let opened = Self { opened_mount: Some(self.mounts.get()), ..self.clone() };
        std::future::ready(Ok(Arc::new(opened) as Arc<dyn ObjectStore>)).boxed()
    }

    fn read_key(&self, path: &str) -> BoxFuture<'static, io::Result<Bytes>> {
        std::future::ready(Ok(path.repeat(32).into())).boxed()
    }
}

impl ObjectStore for Bucket {
    fn put(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let attempt = || self.replace(name, bytes.clone());
        if self.trouble.get() != Some(BucketTrouble::Flaky) {
            return attempt();
        }
        // A real client tries again by itself, and its first attempt may still land.
        let (first, this, name) = (attempt(), self.clone(), name.to_owned());
        first.or_else(move |_| this.replace(&name, bytes)).boxed()
    }

    fn replace(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let name = name.to_owned();
        let this = self.clone();
        let write = self.request(move |objects| {
            let now = this.director.true_time();
            match this.written_at.update(|times| times.as_mut()?.insert(name.clone(), now)) {
                Some(last) if now - last < Duration::from_secs(1) => {
                    Err(io::Error::other("slow down"))
                }
                _ if this.forgets() => Err(io::Error::other("internal error")),
                _ => Ok(objects.insert(name, bytes)),
            }
        });
        write.map(|outcome| outcome?.map(drop)).boxed()
    }

    fn get(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>> {
        let (this, name) = (self.clone(), name.to_owned());
        if self.trouble.get() == Some(BucketTrouble::Unrouted) {
            return self.director.sleep(self.rng.millis(0.5, 20.0)).map(|()| Ok(None)).boxed();
        }
        let is_file = name.starts_with("ranges/") || name.starts_with("logs/");
        if !is_file || self.file_reads_left.get().is_none() {
            return self.request(move |objects| objects.get(&name).cloned());
        }
        Box::pin(async move {
            this.file_reads_left.wait_until(|left| *left != Some(0)).await;
            this.file_reads_left.update(|left| *left = left.map(|count| count - 1));
            this.request(move |objects| objects.get(&name).cloned()).await
        })
    }

    fn list(&self, folder: &str) -> BoxStream<'static, io::Result<(String, u64)>> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let forgets = self.forgets();
        let listing = self.request(move |objects| {
            let inside = objects.iter().filter(|(name, _)| name.starts_with(&prefix) && !forgets);
            Vec::from_iter(inside.map(|(name, bytes)| Ok((name.clone(), bytes.len() as u64))))
        });
        listing.map_ok(stream::iter).try_flatten_stream().boxed()
    }

    fn delete(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        if self.written_at.read(Option::is_some) {
            return std::future::ready(Err(io::ErrorKind::PermissionDenied.into())).boxed();
        }
        let name = name.to_owned();
        self.request(move |objects| _ = objects.remove(&name))
    }
}

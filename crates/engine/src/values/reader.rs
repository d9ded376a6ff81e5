//! Reading values for an event loop, which must not wait for the disk: by io_uring, or else on threads.

use std::rc::Rc;

use super::Reads;
use super::wave::Wave;
use crate::Result;
use crate::pool::Pool;

/// Enough reads in flight to keep a solid-state disk busy, where io_uring is forbidden.
const THREADS_MAX: usize = 16;

#[derive(Clone)]
pub struct Reader {
    reactor: Rc<std::cell::OnceCell<Option<super::reactor::Reactor>>>,
    threads: Rc<Pool>,
}

impl Default for Reader {
    fn default() -> Self {
        Self { reactor: Rc::default(), threads: Pool::new("engine-values", THREADS_MAX).into() }
    }
}

impl Reader {
    /// Like [`Reads::run`], but it does not block, and puts the values in their cache. It may be dropped at any time.
    pub async fn run(&self, reads: Reads, mut deliver: impl FnMut(usize, &[u8])) -> Result<()> {
        let (keep, mut reads) = (reads.caching(), reads.sorted());
        while let Some(mut wave) = reads.next_wave() {
            match reads.are_on_a_real_disk() {
                true => wave = self.read(wave).await?,
                false => wave.read_rest()?,
            }
            reads.deliver(wave, |read, value| {
                keep(&read.file.cache, read.pointer, value);
                deliver(read.slot, value);
            })?;
        }
        Ok(())
    }

    async fn read(&self, mut wave: Wave) -> Result<Wave> {
        if wave.has_descriptors()
            && let Some(reactor) = self.reactor.get_or_init(super::reactor::Reactor::start)
        {
            wave = reactor.read(wave).await?;
        }
        if wave.is_read() {
            return Ok(wave);
        }
        self.threads.run(move || wave.read_rest().map(|()| wave)).await
    }
}

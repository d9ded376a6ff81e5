//! Reading values for an event loop, which must not wait for the disk.

use super::Reads;
use crate::Result;
use crate::pool::Pool;

#[derive(Clone)]
pub struct Reader(std::rc::Rc<Pool>);

impl Default for Reader {
    fn default() -> Self {
        Self(Pool::new("engine-values", 8).into())
    }
}

impl Reader {
    /// Like [`Reads::run`], and it puts the values in their cache.
    pub async fn run(&self, reads: Reads, mut deliver: impl FnMut(usize, &[u8])) -> Result<()> {
        if !reads.are_on_a_real_disk() {
            return reads.run_and_cache(deliver);
        }
        let read = self.0.run(move || {
            let mut values = Vec::new();
            reads.run_and_cache(|slot, value| values.push((slot, value.to_vec())))?;
            Ok(values)
        });
        read.await?.iter().for_each(|(slot, value)| deliver(*slot, value));
        Ok(())
    }
}

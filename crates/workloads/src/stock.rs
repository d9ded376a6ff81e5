//! One counter, from which transactions take a unit each by a bounded add, and to which others give one back.
//!
//! No more may be taken than the stock and all that may have been given back. A take may be refused only if those that
//! may have committed by its end could have emptied the counter. At the end, it must hold what they all leave.

use std::cell::RefCell;

use ledgerline_layers::{Result, Store, counter::Counter, ensure, tuple::Subspace};
use rand::{Rng, rngs::SmallRng};

use crate::{Call, Kind, Workload, workload::Tally};

const TAKE: usize = 0;
const GIVE: usize = 1;
const REFUSED: usize = 2;
const KINDS: [Kind; 3] = [Kind::write("take"), Kind::write("give"), Kind::read("refused")];

pub struct Stock {
    space: Subspace,
    counter: Counter,
    stock: u64,
    give_share: f64,
    taken: Tally,
    given: Tally,
}

impl Stock {
    /// It begins with `stock` units, and `give_share` of the transactions give.
    pub fn new(seed: u64, stock: u32, give_share: f64) -> Self {
        let (space, (taken, given)) = (Subspace::from(("stock", seed)), Default::default());
        let counter = Counter::new(space.clone(), 0..=i64::MAX);
        Self { space, counter, stock: stock.into(), give_share, taken, given }
    }
}

impl Workload for Stock {
    type Client = SmallRng;

    fn kinds(&self) -> &'static [Kind] {
        &KINDS
    }

    fn space(&self) -> &Subspace {
        &self.space
    }

    fn parts(&self) -> usize {
        1
    }

    fn client(&self, random: SmallRng, _: usize) -> SmallRng {
        random
    }

    async fn load(&self, store: &impl Store, _: usize) -> Result<()> {
        let fill = async |transaction: &_| {
            self.counter.set(transaction, self.stock as i64);
            Ok(())
        };
        store.transact(fill).await
    }

    async fn transact(
        &self,
        call: &mut Call<'_, impl Store>,
        random: &RefCell<SmallRng>,
    ) -> Result<()> {
        let (kind, amount, tally) = match random.borrow_mut().random_bool(self.give_share) {
            true => (GIVE, 1, &self.given),
            false => (TAKE, -1, &self.taken),
        };
        let least = self.stock + self.given.acknowledged();
        let add = async |transaction: &_| {
            self.counter.add(transaction, amount);
            tally.commit(transaction).await
        };
        match call.run(kind, add).await {
            Err(error) if error.is_bound_passed() => {
                call.kind = REFUSED;
                let taken = self.taken.possible();
                ensure!(kind == TAKE && taken >= least, "refused with {taken} of {least} taken");
            }
            outcome => outcome?,
        }
        let (taken, most) = (self.taken.acknowledged(), self.stock + self.given.possible());
        ensure!(taken <= most, "{taken} have been taken of {most}");
        Ok(())
    }

    async fn audit(&self, store: &impl Store, _: usize) -> Result<()> {
        let left = store.retry(async |transaction| self.counter.get(transaction).await).await?;
        let least = (self.stock + self.given.acknowledged()).saturating_sub(self.taken.possible());
        let most = (self.stock + self.given.possible()) as i64 - self.taken.acknowledged() as i64;
        ensure!(least as i64 <= left && left <= most, "{left} are left, outside {least}..={most}");
        Ok(())
    }
}

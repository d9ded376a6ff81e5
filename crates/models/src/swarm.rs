//! Random histories, each of which favours other kinds of action.
//!
//! If all actions were equally likely, a fault or a recovery would end nearly every history before its first commit.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    mem::discriminant,
};

use fastrand::Rng;
use stateright::{Chooser, Model};

/// The likeliest kind of action has up to two to this power times the weight of the rarest.
const WEIGHT_BITS: u64 = 9;

#[derive(Clone)]
pub struct Swarm;

impl<M: Model> Chooser<M> for Swarm {
    /// The history's seed, from which the weights follow.
    type State = (u64, Rng);

    fn new_state(&self, seed: u64) -> Self::State {
        (seed, Rng::with_seed(seed))
    }

    fn choose_initial_state(&self, (_, rng): &mut Self::State, states: &[M::State]) -> usize {
        rng.usize(..states.len())
    }

    fn choose_action(
        &self,
        (seed, rng): &mut Self::State,
        _: &M::State,
        actions: &[M::Action],
    ) -> usize {
        let sums = Vec::from_iter(actions.iter().scan(0, |sum, action| {
            let mut hasher = DefaultHasher::new();
            (*seed, discriminant(action)).hash(&mut hasher);
            *sum += 1u64 << (hasher.finish() % (WEIGHT_BITS + 1));
            Some(*sum)
        }));
        let drawn = rng.u64(..sums[sums.len() - 1]);
        sums.partition_point(|&sum| sum <= drawn)
    }
}

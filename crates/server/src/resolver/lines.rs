//! Lines in which transactions wait for a range, oldest transaction first.
//!
//! A line takes its range from whoever began it, and anyone whose range meets that joins it. Being
//! at the front forbids nobody anything, so a wrong guess here costs only time.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use futures::channel::oneshot;
use ledgerline_protocol::{Key, KeyRange, Version};

/// In all lines together. Whoever finds no place backs off instead.
const PLACES_MAX: usize = 20_000;

#[derive(Clone, Default)]
pub struct Lines(Rc<RefCell<State>>);

#[derive(Default)]
struct State {
    /// By the beginnings of their ranges, which are disjoint. Each has somebody at its front.
    lines: BTreeMap<Key, Line>,
    places: usize,
    arrivals: u64,
}

struct Line {
    end: Key,
    behind: BTreeMap<Rank, oneshot::Sender<()>>,
}

/// The transaction's age, and then the order of arrival.
type Rank = (Version, u64);

/// Dropping it leaves the line.
pub struct Place {
    lines: Lines,
    line: Key,
    rank: Rank,
    called: Option<oneshot::Receiver<()>>,
}

impl Lines {
    pub fn join(&self, range: &KeyRange, seniority: Version) -> Option<Place> {
        let state = &mut *self.0.borrow_mut();
        if state.places == PLACES_MAX {
            return None;
        }
        state.places += 1;
        state.arrivals += 1;
        let (lines, rank) = (self.clone(), (seniority, state.arrivals));
        let nearest = state.lines.range_mut(..range.end.clone()).next_back();
        if let Some((begin, line)) = nearest.filter(|(_, line)| line.end > range.begin) {
            let (call, called) = oneshot::channel();
            line.behind.insert(rank, call);
            return Some(Place { lines, line: begin.clone(), rank, called: Some(called) });
        }
        let line = Line { end: range.end.clone(), behind: BTreeMap::new() };
        state.lines.insert(range.begin.clone(), line);
        Some(Place { lines, line: range.begin.clone(), rank, called: None })
    }
}

impl Place {
    pub async fn reach_front(&mut self) {
        if let Some(called) = self.called.take() {
            _ = called.await;
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let state = &mut *self.lines.0.borrow_mut();
        state.places -= 1;
        let line = state.lines.get_mut(&self.line).expect("a line outlives its places");
        if line.behind.remove(&self.rank).is_none() {
            match line.behind.pop_first() {
                Some((_, call)) => _ = call.send(()),
                None => _ = state.lines.remove(&self.line),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn is_at_front(place: &mut Place) -> bool {
        place.called.as_mut().is_none_or(|called| called.now_or_never().is_some())
    }

    #[test]
    fn the_oldest_goes_next_and_those_who_leave_hold_nobody_up() {
        let lines = Lines::default();
        let join = |begin: &'static str, end: &'static str, seniority| {
            lines.join(&KeyRange::new(begin, end), Version(seniority)).unwrap()
        };
        let (mut first, mut elsewhere) = (join("b", "d", 9), join("d", "e", 9));
        let (mut young, mut old, oldest) =
            (join("c", "d", 3), join("a", "c", 2), join("b", "c", 1));
        assert!(is_at_front(&mut first) && is_at_front(&mut elsewhere));

        drop((oldest, first));
        assert!(is_at_front(&mut old) && !is_at_front(&mut young));
        drop(old);
        assert!(is_at_front(&mut young));
        drop((young, elsewhere));
        let state = lines.0.borrow();
        assert_eq!((state.lines.len(), state.places), (0, 0));
    }
}

//! The simulator's two hooks in shipped code. In production each is one read of a thread-local.

use std::cell::Cell;

/// What the simulator does at a [`probe`], and answers at a [`provoke`].
#[derive(Clone, Copy)]
pub struct Hooks {
    pub on_probe: fn(&'static str),
    pub should_provoke: fn(&'static str) -> bool,
}

thread_local! {
    static HOOKS: Cell<Option<Hooks>> = const { Cell::new(None) };
}

/// Marks a rare path, so that the simulator can prove that it ran. Does nothing in production.
#[inline]
pub fn probe(name: &'static str) {
    if let Some(hooks) = HOOKS.get() {
        (hooks.on_probe)(name);
    }
}

/// Whether to take a rare path without its usual cause. Always false in production.
///
/// A simulated run has little data and little load, so it seldom fills a structure or meets a limit.
/// Put this beside such a condition if the path behind it is right at any time.
#[inline]
pub fn provoke(name: &'static str) -> bool {
    HOOKS.get().is_some_and(|hooks| (hooks.should_provoke)(name))
}

/// For this thread.
pub fn set_hooks(hooks: Hooks) {
    HOOKS.set(Some(hooks));
}

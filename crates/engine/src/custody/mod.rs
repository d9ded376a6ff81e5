//! Keeping a node's stores: where each is, whose it says that it is, and moving or erasing it whole.
//!
//! None of this depends on how an engine lays out its files. [`Custody`] only does as it is told: which
//! stores are the node's own, and which may go, is for its caller to decide.

pub(crate) mod folders;
mod header_files;

use std::fmt;
use std::rc::Rc;

use crate::{Engine, Pending, Result};

/// Where a store can be. It is shown as the name of its folder. Numbers count from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Live,
    /// A damaged or outdated store, which still answers for what is intact.
    Quarantine(u16),
    /// Where 3cd6cf4 left later quarantined stores. It let the logs be trimmed past them at once.
    EarlierQuarantine(u16),
    /// Files that an engine could not tell from a crash's leftovers. They may have writes that their store
    /// has lost, which only a person can get back.
    Leftovers(u16),
    /// A store that answers nothing, and is kept for an operator to read out.
    Kept(u16),
    /// A store that did not say whose it is.
    Unknown(u16),
}

impl Place {
    /// `None` for a name that no node gives to a store.
    pub fn parse(name: &str) -> Option<Self> {
        let number = name.rsplit(['.', '-']).next()?.parse().unwrap_or(1);
        let numbered =
            [Self::Quarantine, Self::EarlierQuarantine, Self::Leftovers, Self::Kept, Self::Unknown];
        let places = numbered.into_iter().map(|place| place(number));
        places.chain([Self::Live]).find(|place| place.to_string() == name)
    }

    /// The first place of a `kind`, such as `Place::Kept`, that is not taken.
    pub fn first_free(kind: fn(u16) -> Self, is_taken: impl Fn(Self) -> bool) -> Result<Self> {
        let free = (1..=u16::MAX).map(kind).find(|place| !is_taken(*place));
        free.ok_or_else(|| crate::EngineError::Io(format!("too many folders like {}", kind(1))))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Live => write!(f, "live"),
            Self::Quarantine(1) => write!(f, "quarantine"),
            Self::Quarantine(number) => write!(f, "quarantine.{number}"),
            Self::EarlierQuarantine(number) => write!(f, "quarantine-{number}"),
            Self::Leftovers(number) => write!(f, "set-aside-{number}"),
            Self::Kept(number) => write!(f, "kept-{number}"),
            Self::Unknown(number) => write!(f, "unknown-{number}"),
        }
    }
}

/// What a store says of itself. It travels with the store, and is read without opening that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// Where its node has put it. A store that is found elsewhere has been copied or moved by a person.
    pub place: Place,
    /// Whose it is, in the caller's own format.
    pub owner: Vec<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    /// In the order of their places. A header is `None` if it is missing or fails its checksum, and an
    /// error if the disk does not give it.
    pub stores: Vec<(Place, Result<Option<Header>>)>,
    /// What follows `owner-` in the names of files beside the stores. Before stores had headers, such a
    /// file said whose they were.
    pub owner_files: Vec<String>,
}

/// Changes are durable when they succeed, and happen in the order of the calls. A store must be
/// [closed](Engine::close) before it is renamed or erased.
pub trait Custody {
    fn list(&self) -> Pending<Listing>;

    /// The engine of [`Place::Live`].
    fn live(&self) -> Rc<dyn Engine>;

    /// A closed engine over a store that is not live, and that shares its memory with `sharers` in all. It
    /// takes writes despite bad blocks, and never makes a store.
    fn damaged(&self, place: Place, sharers: usize) -> Rc<dyn Engine>;

    /// Gives the store at `place` a header, and begins a blank one if that is [`Place::Live`] and there is
    /// none. A crash leaves the old header or the new. It takes no room to replace one.
    fn write_header(&self, place: Place, header: Header) -> Pending<()>;

    /// Replaces any damaged or missing copy of the header at `place`: by the other copy, or if that is bad too, by
    /// `header`. It changes no intact copy and makes no folder, so it may race with a move. Fails for a
    /// folder that it has never seen with a header, since somebody may have put another store there.
    fn mend_header(&self, place: Place, header: Header) -> Pending<()>;

    /// Moves a store, unchanged, to a place that is free. A crash leaves it in one of the two.
    fn rename(&self, from: Place, to: Place) -> Pending<()>;

    /// Destroys the store at `place`, if there is one. A crash leaves all of it or none.
    fn erase(&self, place: Place) -> Pending<()>;

    fn remove_owner_files(&self) -> Pending<()>;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_names_that_a_node_gives_are_places() {
        for name in ["live", "quarantine", "quarantine.2", "quarantine-2", "set-aside-1", "kept-70"]
        {
            assert_eq!(Place::parse(name).map(|it| it.to_string()).as_deref(), Some(name));
        }
        for name in [
            "live.1",
            "quarantine.1",
            "quarantine.02",
            "quarantine.bak",
            "quarantine2",
            "quarantine.20270102",
            "set-aside-1.saved",
        ] {
            assert_eq!(Place::parse(name), None, "{name}");
        }
    }
}

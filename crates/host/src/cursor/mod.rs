//! The one reader of the logs. Storage, backup and change feeds all want the same thing: the
//! committed mutations of some key ranges, in order, from some point on.
//!
//! The logs do not offer that. Batches are striped over teams, any member of a team may be dead,
//! slow or blank, and each recovery moves on to other logs. A [`Cursor`] hides all of it:
//!
//! - It yields one entry for every committed batch, in number order, or an error. It never skips.
//! - Its ranges never change, so an entry cannot be taken for one that was filtered by others.
//!
//! [`subscription`] merges the teams of one generation, and [`chunks`] puts large commits together
//! again. [`commits`] adds both that and a [`seek`] by version, for readers other than storage.
//! A cursor does not keep the logs from being trimmed: for that, its owner places a [`hold`].

mod chunks;
mod commits;
mod hold;
mod position;
mod reader;
mod seek;
mod subscription;

pub use ledgerline_client::{LEAP_MIN, Leaps};

pub use self::{
    chunks::{Assembler, Chunks},
    commits::CommitReader,
    hold::{change_hold, place_hold},
    position::Cursor,
    reader::{Hedges, NoEntry, Reader},
    seek::{Unhurried, is_other_batch, last_readable, trim_samples, was_trimmed, watermark},
};

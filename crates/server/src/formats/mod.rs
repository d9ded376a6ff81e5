//! The layout of everything that a node stores. See [`ledgerline_protocol::stored`].
//!
//! | format | where | layout in |
//! |---|---|---|
//! | `identity`, `register`, `bookmark`, `overtaken` | [twin files](ledgerline_host::twin_file) | [`node`], `coordinator/src/formats.rs`, [`ledgerline_host::formats`] |
//! | `log-frame`, `log-spooled`, `log-index` | [log segments](ledgerline_log::segment) | `log/src/formats.rs` |
//! | `manifest` | the engine's metadata | `storage/src/formats.rs` |
//! | `store-header` | each store's header | `storage/src/formats.rs` |
//! | `known-node` | system keys | `controller/src/formats.rs` |
//! | `shard`, `shard-map` | system keys | [`ledgerline_protocol::shard_map`], as clients read them |
//!
//! `samples/` has a file for each version of each format, with its schema and the bytes of some
//! values. The tests compare this build with them, and they are never edited. To change a format:
//!
//! 1. Change its layout. Conversions name every field, so a new field of a role's type does not
//!    compile until it is stored or left out on purpose.
//! 2. Raise the `VERSION` of each format that contains the layout. The tests tell which.
//! 3. Give the new field a value in `tests.rs`, and run the tests, which write the new samples.
//! 4. If a release has written the old version, keep its sample, and go on reading and writing it:
//!    see "Changing a stored format" in CONTRIBUTING.md. If none has, delete the sample.

mod node;
#[cfg(test)]
mod tests;

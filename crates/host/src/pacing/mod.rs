//! Pacing: how much work the cluster lets in, and whose. `docs/pacing.md` has the whole picture.
//!
//! Each proxy lets work through a [`gate`], which its clients share. A [`window`] bounds what is in flight, by the
//! [`latency`] that the proxy sees at once. A [`limit`] bounds the rate for the [`backlog`] that the controller works out from
//! the nodes' reports, storage's [`drain_rate`] among them. [`accounts`] say what a client's transactions cost, and one that
//! is a [`flood`] is held to what others do not feel. [`feed_debts`] slows one whose change feeds cost too much, and reads
//! that wait for a disk are served by a [`fair_queue`].
//!
//! Nothing here does I/O: `controller/src/monitor.rs` and `proxy/src/admission.rs` apply these rules. Batching
//! has one rule for clients and servers alike, which is [`ledgerline_runtime::Pacer`].

pub mod accounts;
pub mod backlog;
pub mod drain_rate;
pub mod fair_queue;
pub mod feed_debts;
pub mod flood;
pub mod gate;
pub mod latency;
pub mod limit;
pub mod rounds;
pub mod stream;
pub mod window;

//! Pacing: how much work the cluster lets in, and whose. `docs/pacing.md` has the whole picture.
//!
//! The controller works out the cluster's [`backlog`] from the nodes' reports, storage's [`drain_rate`] among them. Each proxy holds back
//! read versions with a [`rate_limiter`], which steers by that and by the proxy's own
//! [`queueing_delay`]. Those who wait at one are served by a [`fair_queue`]. A [`heavy_hitter`] is slowed
//! before any other client, and sooner if it causes a [`slowdown`]. [`feed_debts`] slows one whose change feeds cost too much.
//!
//! Nothing here does I/O: `controller/src/monitor.rs` and `proxy/src/admission.rs` apply these rules. Batching
//! has one rule for clients and servers alike, which is [`ledgerline_runtime::Pacer`].

pub mod backlog;
pub mod drain_rate;
pub mod fair_queue;
pub mod feed_debts;
pub mod heavy_hitter;
pub mod queueing_delay;
pub mod rate_limiter;
pub mod rounds;
pub mod slowdown;
pub mod stream;

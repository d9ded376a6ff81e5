//! The client against a fake cluster, on virtual time. The simulator runs it against the real
//! roles; these tests stage one situation each, and compare it with a plain model.

mod errors;
mod failures;
mod fake_cluster;
mod read_cache;
mod read_your_writes;

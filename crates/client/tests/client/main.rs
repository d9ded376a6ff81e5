//! The client against a fake cluster, on virtual time. The simulator runs it against the real
//! roles; these tests stage one situation each, and compare it with a plain model.

mod background;
mod errors;
mod failing_pipeline;
mod failing_storage;
mod fake_cluster;
mod growth;
mod helpers;
mod loaders;
mod read_cache;
mod read_your_writes;
mod waits;

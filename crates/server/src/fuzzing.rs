//! The way in to this crate's decoders for `ledgerline-fuzz`.

use ledgerline_coordinator::acceptor::Register;
use ledgerline_host::twin_file;
use ledgerline_log::{frame::Record, index::Index, segment};
use ledgerline_protocol::{
    BatchId, MutationKind, Trust, Versionstamp, atomic, codec, messages::proxy::Commit, stored,
};
use ledgerline_proxy as proxy;
use ledgerline_storage as storage;

use crate::node::Identity;

/// A commit from a client, and all that is done with one that passes the proxy's checks.
pub fn commit(bytes: &[u8]) {
    let Ok(commit) = codec::decode::<Commit>(bytes) else { return };
    if proxy::validate(&commit, Trust::Client).is_err() {
        return;
    }
    let stamp = Versionstamp { version: BatchId::ORIGIN.version, index: 0 };
    for range in commit.reads.iter().chain(commit.writes.iter()) {
        assert!(!range.to_key_range().is_empty());
    }
    for mutation in commit.mutations.iter() {
        let stamped =
            |bytes| ledgerline_protocol::Mutation::stamped(bytes, stamp).expect("validated");
        match mutation.kind {
            MutationKind::SetVersionstampedKey => _ = stamped(mutation.key),
            MutationKind::SetVersionstampedValue => _ = stamped(mutation.operand),
            MutationKind::ClearRange => assert!(mutation.key < mutation.operand),
            kind => {
                _ = [None, Some(mutation.key)].map(|old| atomic::apply(kind, old, mutation.operand))
            }
        }
    }
}

/// `bytes` as a segment, and as the body of a frame with good checksums.
pub fn log_segment(bytes: &[u8]) {
    _ = stored::decode::<Index>(bytes);
    let sealed = [&segment::header(bytes, 0)[..], bytes, bytes].concat();
    let found = [bytes, &sealed].into_iter().flat_map(|content| segment::frames(0, content, 0));
    for record in found.filter_map(|(record, ..)| record.ok()) {
        let (stripe, watermark) = record.head();
        stripe.number_from(watermark.number);
        if let Record::Whole(frame) = record {
            frame.batch.iter().flat_map(|batch| batch.mutations.iter()).for_each(drop);
        }
    }
}

pub fn small_files(bytes: &[u8]) {
    _ = twin_file::decode::<Identity>(bytes);
    _ = twin_file::decode::<Register>(bytes);
    _ = stored::decode::<storage::StoreHeader>(bytes);
    _ = storage::parts::decode_manifest(bytes);
    let (key, value) = bytes.split_at(bytes.len().saturating_sub(8));
    storage::parts::SizeSample::new().load(key, value);
}

//! The rows that a turn's holder wrote, which go to the next holder with its turn.
//!
//! A read from storage is a third of a turn at a hot key. But if the last holder set the key, its
//! value is known on the way: the proxy notes it ([`of_payload`]), the sequencer confirms it
//! ([`of_batch`]), and the resolver passes it on with a committed version.
//!
//! The invariant: a known row is exactly what storage has at the version of its batch. That holds
//! because its transaction committed, and no later mutation of the batch touches its key. Conflict
//! ranges have no part in it, since a write need not have any.

use ledgerline_protocol::{
    ConflictRange, ConflictRanges, Key, Mutation, MutationKind, Mutations, Value,
    messages::sequencer::{HolderWrites, Order},
};

/// Every later mutation of the payload is compared with each key.
const KEYS_MAX: usize = 4;
/// Every resolver is sent the rows.
const VALUE_BYTES_MAX: usize = 4 << 10;

/// What one transaction of a payload does.
pub struct Member<'a> {
    pub holds_turn: bool,
    pub reads: &'a ConflictRanges,
    pub mutations: &'a Mutations,
}

/// The values of all the keys that the payload's last holder read, if it sets them all and nobody
/// after it may touch them. With any fewer, the next holder would wait for storage anyway.
pub fn of_payload<'a>(members: impl Iterator<Item = Member<'a>> + Clone) -> Option<HolderWrites> {
    let (place, holder) = (0..).zip(members.clone()).filter(|(_, it)| it.holds_turn).last()?;
    let later = members.skip(usize::from(place) + 1);
    let mut rows = Vec::<(Key, Value)>::new();
    for read in holder.reads.iter() {
        let ConflictRange::Key(key) = read else { return None };
        let last = holder.mutations.iter().filter(|it| may_touch(it, key)).last()?;
        let is_known = last.kind == MutationKind::Set && last.operand.len() <= VALUE_BYTES_MAX;
        let is_last = later.clone().all(|it| !it.mutations.iter().any(|it| may_touch(&it, key)));
        if !is_known || !is_last || rows.len() == KEYS_MAX {
            return None;
        }
        rows.push((Key::copy_from_slice(key), Value::copy_from_slice(last.operand)));
    }
    (!rows.is_empty()).then_some(HolderWrites { place, rows })
}

/// Given a batch's payloads in order, each with the index of its first transaction. Only the last
/// payload's rows count, since nothing here can look inside a payload. And a chunked commit's
/// mutations are in none.
pub fn of_batch<'a>(
    payloads: impl Iterator<Item = (&'a Order, u16)> + Clone,
    is_aborted: impl Fn(u16) -> bool,
) -> Option<Vec<(Key, Value)>> {
    let (last, first_index) = payloads.clone().last()?;
    let HolderWrites { place, rows } = last.holder_writes.as_ref()?;
    let is_chunked = payloads.into_iter().any(|(order, _)| order.is_chunked);
    (!is_chunked && !is_aborted(first_index + place)).then(|| rows.clone())
}

fn may_touch(mutation: &Mutation<'_>, key: &[u8]) -> bool {
    match mutation.kind {
        MutationKind::ClearRange => mutation.key <= key && key < mutation.operand,
        // The last four bytes are the offset of the versionstamp.
        MutationKind::SetVersionstampedKey => {
            let (template, at) = Mutation::stamp_template(mutation.key).expect("validated");
            key.len() == template.len() && key[..at] == template[..at]
        }
        _ => mutation.key == key,
    }
}

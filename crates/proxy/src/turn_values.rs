//! The values that the holder of a turn leaves, which a resolver hands to the next holder with its turn.

use ledgerline_protocol::{
    ConflictRange, Mutation, MutationKind, SYSTEM_BEGIN,
    messages::{proxy::Commit, resolver::Values},
};

/// Whoever reads more will hardly find it all among the values, and so waits for storage anyway.
const READS_MAX: usize = 4;
const MUTATION_BYTES_MAX: usize = 32 << 10;

/// For each single key that it has read, and whose last mutation is a set or a clear.
pub(super) fn values_left(Commit { holds_turn, reads, mutations, .. }: &Commit) -> Values {
    let packed = mutations.packed();
    if !holds_turn || packed.len() > MUTATION_BYTES_MAX || reads.iter().nth(READS_MAX).is_some() {
        return Values::new();
    }
    let left_in = |read: ConflictRange| {
        // A versionstamped key could turn out to be any.
        let may_write = |it: &Mutation| it.written().is_none_or(|it| it.intersects(read));
        let Mutation { kind, key, operand } = mutations.iter().filter(may_write).last()?;
        let value = match kind {
            MutationKind::Set => Some(packed.slice_ref(operand)),
            MutationKind::Clear => None,
            _ => return None,
        };
        let is_whole = read == ConflictRange::Key(key) && !read.reaches(SYSTEM_BEGIN);
        is_whole.then(|| (packed.slice_ref(key), value))
    };
    reads.iter().filter_map(left_in).collect()
}

# bypass-hides-key

**As it stands:** fixed.

**How it showed.** After `set_versionstamped_key`, a range read with that option gave no row.

**Cause.** The option lifted the ban on reading, but the client's index of its writes had no effect for such a key. No test used the option with one.

**Fix.** With the option, the key reads as set, exactly as it was given, its offset included, as a versionstamped value already did. The index is rebuilt if the option changes.
The queue and the change log stop short of such keys.

**Test.** `bypass_unreadable_shows_a_versionstamped_key_as_it_was_given`.

**Cost.** None.

**Second reader.** By reading only: the key shows in the index of writes alone, so it cannot be committed as a plain set, and the layers' scans end before it.
By the source of FoundationDB 7.3.79, the key there has the read version in the stamp's place, or zeros until that has come. Ours keeps the given bytes, on which the layers rely. [The C API's page](../../docs/c-api.md#what-differs) says so.
Another reader judged that to be no wrong answer. FoundationDB documents the option as showing "set operations that did not fill in the versionstamp", as ours does, and in neither is it the key that is committed.

**A third reader** had `transactions_agree_with_the_model` turn the option on and off in mid-transaction, among versionstamped keys and values, clears, selectors and late reads. Answers, conflict ranges and what was committed agreed in 60,000 cases.

**Since then** the C API puts the read version, or zeros, in the stamp's place, as FoundationDB does (`capi/src/stamped_keys.rs`). The Rust client keeps the given bytes.
`write_conflict_range/` had left versionstamped keys out, and now lists them. The class `Versionstamps`, in `capi/tests/python/test_corners.py`, tests both.

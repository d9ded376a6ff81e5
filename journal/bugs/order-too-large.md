# order-too-large

**As it stands:** fixed. What a proxy copies to several resolvers is short, so all shares of a payload fit in one message.

**How it showed.** 990 keys of 10 kB that begin with their versionstamps, with seven resolvers: 11 recoveries for 11 attempts, and no commit. Wide conflict ranges with long bounds did the same.

**Cause.** A range went whole to every resolver that it might touch, and all shares travel in one `Order`. That passed the 64 MiB of a frame, the sequencer hung up, and the proxy failed.

**Fix** (`proxy/shares.rs`, `protocol/src/share.rs`).
- A versionstamped key that could be several resolvers' goes as the part before its stamp, once for all keys that share it. It counts as a write of every key with that prefix and this transaction's stamp.
  Such a prefix straddles a partition's edge, so it is no longer than one: 128 bytes.
- A bound of over 128 bytes is cut at the partition's edge.
- With over eight resolvers, a payload is full at 8 MiB divided by their number.

**Tests.** `the_largest_transaction_causes_no_recovery_with_seven_resolvers` and `wide_ranges_with_long_bounds_cause_no_recovery_with_eight_resolvers` failed before.
`a_legal_transaction_commits_with_eight_resolvers` is the case on real processes. The property test of `shares.rs` now cuts bounds too. The random runs never had both many resolvers and large commits.

**Not chosen.** Refusing such a commit: it is within every documented limit.

**Cost.** No format changes: a share could already stamp any place. A transaction that reads other keys under this one's future versionstamp may conflict needlessly, and a conflict over a long range may name only one resolver's part of it.

**Found by a second reader.** A fence also goes whole to every resolver, and one for the 20,000 attempts that a client may ask about at once is 440 kB. From 153 resolvers on, that is more than a frame:
with 160, the request failed. Now a fence that is longer than a full payload is committed in parts, one after another, which takes more rounds with 20 resolvers or more.
`resolving_the_most_attempts_causes_no_recovery_with_160_resolvers` failed before.

`resolvers_find_every_conflict_with_cut_bounds_and_stamped_prefixes` compares shares, encoded, decoded and checked, with a plain model. It missed no conflict in 30,000 cases, with edges inside versionstamps and indexes up to 65,534, the last that a batch has.

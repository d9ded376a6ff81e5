# last-copy-given-up

**As it stands:** fixed. No timer gives a key up. It was what was left of [passing-read-error-loses-keys](passing-read-error-loses-keys.md), and was in no release.

**How it showed.** Two replicas of a key were destroyed or damaged, the disk of the third refused to read it for over ten minutes, and an atomic operation needed it. The third gave the key up, so it was lost although the disk healed later.

**Cause.** Storage turns an atomic operation into a plain write at once. Without the old value it could only stop all its keys, or drop this one. The ten minutes chose between the two.

**Fix.** A quarantined store *defers* the key ([`deferred.rs`](../../crates/storage/src/store/deferred.rs)). The old value stays where it is, and the operations are stored in order, as rows above the key space. The manifest lists the key.
Reads that reach it are refused, and go to other replicas. The store keeps trying to read it, and then applies the operations. A set or a clear ends the wait. The stream and the trim point go on meanwhile.

A key is not deferred before an upgrade from protocol version 9 is finalized, since the older release would not keep its operations. Nor is it once a megabyte of keys are, which is about 7,000 short ones.
Then the store waits, for as long as it takes, until it or another replica has read the key. A key that fails its checksum is dropped, as before.

**Options that lost.**
- The operations in the manifest itself. That needs a bound, which one busy counter reaches in minutes. Additions could be folded into one, but not if they alternate with compare-and-clear.
- The recovered value written at the version that is applied. A scan that is under way at that version may have passed the old value. So it is written with the next entry.
- A command that gives the key up. A set or a clear is one.

**Tests.** `the_last_copy_of_a_key_is_kept_although_it_cannot_be_read_for_long` failed before. New are the stories in `deferred_keys.rs`, `a_deferred_key_misses_nothing_and_is_never_read_wrongly`, and the mutants `disk-deferred-key-*`.
The simulator's random runs had no read errors that passed. One wide seed in ten is now played a second time with them, on any number of replicas at once.

**Cost.** Version 3 of the manifest, which is written only while a key is deferred. Each waiting operation takes 20 bytes and its operand on the disk.
A single failed read defers a key, so that replica refuses it for about half a second, or longer if many keys cannot be read. `status` says only that the node is rebuilding: its log names the key.
Copies that can never finish were tried five times a second, by 16 copiers on each node. That went unseen while the replicas stood still. After 20 failures in a row the pause now grows, up to 3 s.

**Second reader.** Where a key cannot be deferred, two replicas could [each give it up on the other's word](key-given-up-by-both.md). That is fixed.
`a_deferred_key_misses_nothing_of_slices_and_chunked_commits` is new, and found nothing in 20,000 cases. Nor did reading how scans, digests, copies, watches and restarts meet a deferred key.
The three mutants `disk-deferred-key-*` and `disk-unreadable-key-given-up` each fail stories in `deferred_keys.rs`.

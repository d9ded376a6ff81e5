# key-given-up-by-both

**As it stands:** fixed. A second reader of [last-copy-given-up](last-copy-given-up.md) showed it in the simulator. It came with the fix of [passing-read-error-loses-keys](passing-read-error-loses-keys.md), and was in no release.

**How it showed.** An upgrade was not finalized, and one replica of a key was damaged. The disks of the other two refused the key, worked for a moment, and refused it again. It was lost for good, although both disks healed.

**Cause.** A store that cannot defer a key gives it up once another replica has read it. Both asked at the same time, both answered, and both gave it up. A store that has deferred as many keys as it may goes by the same rule.

**Fix.** A replica does not answer for a key from before it asks until it has decided ([`unreadable.rs`](../../crates/storage/src/unreadable.rs)). So whoever answers can begin to ask only later, when the first no longer answers, and the last one keeps the key.

**Wrong guess.** That one more read of its own, after the answer, was enough. That only narrowed the window.

**Test.** `before_an_upgrade_is_finalized_two_replicas_do_not_give_a_key_up_on_each_others_word` plays it with three delays. Without the fix, each delay lost the key on one to three of four seeds. The mutant is `disk-doubted-key-answered`.

**Cost.** For some seconds at a time, a replica refuses a key that its disk has just failed to read.

**Second reader.** By reading only, no circle is left: not through a cold read that was under way before the doubt, nor through three replicas, nor through a node's two stores.

**Another reader,** by reading. Nothing found. A doubt could outlast a cancelled inquiry, but only a new assignment cancels one, and a quarantined store follows none.

# write-off-of-healthy-shards

**As it stands:** fixed. After the answer it asks the servers again, and changes nothing if any has a part of those shards. It ends only when each shard has been copied from its new owner.

**How it showed.** Three frozen machines thawed at the prompt, and 4 keys of 100 were erased. With a late new owner, the shards then had no copy for good.

**Cause.** The plan was never checked again. And the command believed the deposed distributor's last report, and removed the marks before the new owner had read them.

**Fix.** `client/src/admin/write_off.rs` asks each server that answers what it holds, before each transaction. It waits for the map, and not for status. The distributor removes a mark when the shard gets more owners, so a command that is killed leaves none.

**Sibling.** A forced founding was not checked again either. Now it is planned afresh after the answer, and given up if it is no longer needed, or the cluster state or the absent logs have changed.

**What was left.** A server that returns in the milliseconds between the last question and the commit lost its copy, as the prompt warned.
It now [sets those rows aside](../erasing.md), and `ledgerline salvage` brings them back. One that is only frozen or silent [stops the command](frozen-owner-written-off.md).

**Tests.** `a_shard_is_not_written_off_if_a_copy_is_back_before_the_operator_agrees`, `a_write_off_ends_only_when_its_shards_have_been_copied`, `a_write_off_is_completed_whatever_becomes_of_its_command`,
`a_recovery_is_not_forced_if_the_logs_are_back_before_the_operator_agrees`. The one earlier story carried its plan out at once.

**Cost.** The command takes a second more for each look at silent nodes, and waits for the copies.

**Second reader.** Tried 178 and 338 lost shards, and a new owner that dies for good (`a_shard_is_written_off_again_if_its_new_owner_dies`). All held.
That the shard is started empty all the same cannot be fixed: a copy can come back at any moment after the last question, and to give up those that are out of reach is what the operator has agreed to.

**Why the shard still starts empty then.** A run in which the server returns just after the last question, and one in which it never does, give the command the same answers. A further question only moves that moment.

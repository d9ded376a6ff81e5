# trimmed-past-only-copies

**As it stands:** fixed. It lost up to a quarter of the rows, although no disk had failed.

**How it showed.** An outside check started a shard's three owners for 35 s with `storage` not mounted, and then put the intact stores back. All three were older than the logs.
The cluster stayed unavailable, and after `force-recover` the nodes deleted them. Meanwhile `status` advised to free some space.

**Cause.** A blank store follows the logs from the present. The trim point went by each owner's position, whatever that owner held.

**Fix.** The trim point stays while any shard has no whole copy: [shards without a copy](../shards-without-a-copy.md).

**Tests.** `stores_that_were_not_mounted_for_minutes_catch_up_with_all_that_was_committed_meanwhile` fails without it, and `owners_without_their_volumes_get_no_shards_and_the_logs_wait_for_them` restarts the distributor meanwhile.
The mutant is `stranded-shard-trimmed`.

**Cost.** The logs grow until an operator acts. They keep room for the write-off.

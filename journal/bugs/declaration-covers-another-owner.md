# declaration-covers-another-owner

**As it stands:** fixed. A full fallback server drops a shard only if a machine that it stands in for, in that shard, has been declared lost.

**How it showed.** Two storage machines were away, and a fallback server took shards of both. One was declared lost, and the other returned with a full disk. When the fallback server filled, it dropped copies of shards that the lost machine never had, which left them two.
By reading, the same happened if the second machine was down and a new controller had never heard from it. It was what was left of [full-disks-keep-shards](full-disks-keep-shards.md).

**Cause.** The map did not say whose shards a fallback server has, so a declaration covered all of them.

**Fix.** While a shard has fewer than three storage servers, a row under `\xff/vacated/` names the machines that have left it (`distributor/plan/vacated.rs`). It follows splits, and shards that differ in it do not merge.

**Options that lost.** A field in the shard's own row must wait two releases, since clients read that. To drop nothing while any other storage machine is full needs no row, but full machines are the usual reason for a fallback server.

**Tests.** `a_declaration_lets_no_fallback_server_drop_the_copies_of_another_owner_that_is_full` and `a_new_distributor_knows_whose_shards_a_fallback_server_has`.

**Cost.** A new stored format, `vacated`, which 3cd6cf4 never reads, and one more read when a distributor takes over. A fallback server keeps the other machine's shards although it is full, which can stop commits until there is room.
It also keeps a shard that a distributor of 3cd6cf4, or a forced recovery, was the last to change.

**Second reader.** By reading only, the rows stay right through splits, merges, moves and changes of address. But after any declaration, each turn of the planner searched all the shards of every full server. Now it searches only a fallback server's.

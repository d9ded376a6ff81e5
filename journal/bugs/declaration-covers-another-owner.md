# declaration-covers-another-owner

**As it stands:** open. It is what is left of [full-disks-keep-shards](full-disks-keep-shards.md). No data is lost by it.

**How it shows.** Two storage machines are away, and a fallback server takes shards of both. One is declared lost, and the other returns with a full disk. When the fallback server fills, it drops copies of shards that the lost machine never had, which leaves them two.
By reading, the same happens if the second machine is down and a new controller has never heard from it.

**Cause.** The map does not say whose shards a fallback server has, so a declaration covers all of them. No fix was tried: to tell them apart takes a change to the map's format.

**Test.** `a_declaration_lets_no_fallback_server_drop_the_copies_of_another_owner_that_is_full`, which is expected to fail.

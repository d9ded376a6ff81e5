# collectors-stop-each-other

**As it stands:** fixed. While a disk has less than twice its reserve free, each of its stores [claims the room](containers-take-no-turns.md) that it needs. The turns below went with RocksDB's engine.

**How it showed.** `a_small_clear_frees_a_full_disk_that_several_stores_share` failed in 2 of 19 runs after the fixes of [collector-fills-disk](collector-fills-disk.md) and [small-clear-frees-nothing](small-clear-frees-nothing.md).

**Cause.** Each store must move values before it can free a file. Two that begin at once can each take the room that the other needs to finish.

**Wrong guess.** That it is enough if each store draws its own limit, keeps it for a whole file, and takes small steps: 1 failure in 234 runs. Steps of half that size did no better, with 2 in 217.

**Fix.** `turn.rs` of [RocksDB's engine](../patches/rocksdb-engine.patch). A turn is a lock on the disk's top folder, at the byte whose offset is the time of day. Its holder moves it on at each step, and others heed only the last ten seconds.
So a frozen holder stops them for ten seconds, and they still take turns afterwards. A holder that has had three seconds makes way when it has next freed a file.

A plain `flock` cannot be taken from a frozen holder, and a waiter cannot tell one from a store whose sweep takes an hour. A lock file needs a folder that all the stores may write.

**What it does not reach.** Stores that see no folder of the disk in common, as in containers that each mount a subfolder, cannot take turns. They claim their room instead: [containers-take-no-turns](containers-take-no-turns.md).

**Tests.** The same one, which fails on a standstill again. It passed 510 runs of 510, three at a time on a busy machine. The tests in `turn.rs` have a frozen and a dead holder.

**Cost.** On such a disk only one store collects at a time, and a store that is alone there pauses for a twentieth of the time. No format changes.

**Second reader.** Two stores that step together stop each other without a turn, and not with one: the tests in `room.rs` show both. Any local user who can read the top folder can hold the turn, and so keep a nearly full disk from being collected.

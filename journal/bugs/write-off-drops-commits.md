# write-off-drops-commits

**As it stands:** fixed. The new owner clears the range itself, once it follows it, and has it from that commit on.

**How it showed.** A counter was 3285 in the cluster, and 3288 by its feed. A restore differed in the same way.

**Cause.** The command cleared the range at one version, and the new owner started it empty at a later one.

**Wrong guesses.** A second clear at the command's end would leave the versions before it wrong in a backup, and would be missing if the command was killed.
The empty range first had the clear's own version. That lost the commits which follow the clear in its batch, as the test showed.

**Test.** `a_change_feed_agrees_with_a_shard_that_is_written_to_while_it_is_written_off`. The earlier story wrote nothing meanwhile.

**Cost.** One more commit for each lost shard.

**Second reader.** Read the clear against a late commit and a stale mark: it reads the mark in its own transaction, and a mark counts only while the shard has that one owner. Played its story on 40 seeds. Found nothing.

**Another reader,** by running on 20 seeds, with machines restarting in the seconds after the write-off began, and the old owners coming back. The feed, the cluster and its replicas agreed.

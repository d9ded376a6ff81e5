# cleared-data-outlives-purge

**As it stands:** fixed for restarts, idle nodes and disks above their reserve. Below it, a store's purge waits for room, and stores that are kept aside stay until they are discarded. What is left of it is [a known issue](../../docs/known-issues.md).

**Found by** a review of the guide's caveats, and of a test that had been eased: it pushed an idle store's purge on with up to 20,000 empty writes.

| cause | fix | test |
|---|---|---|
| A restart began the logs' wait anew | Each start marks all segments to be removed once they are spent | `a_restart_does_not_put_off_the_purge_of_the_logs` |
| A store first looked at its files' ages a minute after its start, and went only by their times of birth | It looks at once, and goes by the last write too | `a_store_that_was_last_written_long_ago_is_purged_when_it_starts` |
| The journal was purged last, so never if the node restarted more often than its store could be rewritten | It goes first | `the_journal_is_purged_before_any_value_is_moved` |
| An idle collector rested after every step, however small | It rests after 4 MiB | `a_purge_of_two_megabytes_never_rests` |
| Nothing was purged with under twice the reserve free | One file at a time is, if its copy fits above the reserve | `a_purge_ends_on_a_disk_with_little_more_than_its_reserve` |

Each test failed without its fix. The eased one waits without writes again: it took 83 s before the fixes, and 3 s after.

**Cost.** After a restart, a log makes new files in place of its spares, and syncs a little more slowly until they have been filled once. That was not measured.

**What cannot be fixed.** A purge must copy a file's live values before it can remove the file, and the reserve is the room that clears need. A store that is kept aside may be the last copy of some rows, and does not follow later clears.
Where files have no time of birth, restarts can double a store's wait.

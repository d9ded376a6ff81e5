# slow-check-blinds-next

**As it stands:** fixed. For seconds after a `check` that had made a repair, or had run on a busy machine, another `check` passed a store whose checkpoint had been damaged meanwhile.

**Found by** `each_kind_of_file_of_a_running_store_is_repaired_before_check_passes`, which failed once on a loaded machine. The cause is from reading.

**Cause.** A store reads its checkpoint and journal again only after thirty times as long as the last look took, and that time included repairs and waits.

**Fix.** The pause is at most a quarter of a second, and one more for each 16 MiB of journal.

**Cost.** On a slow disk, a long `check` reads the journal more often.

**Left.** Damage that comes within that pause is found only after it.

**Test.** The one above, which is unchanged.

# last-copy-given-up

**As it stands:** open. It is what is left of [passing-read-error-loses-keys](passing-read-error-loses-keys.md).

**How it shows.** Two replicas of a key are destroyed or damaged, the disk of the third refuses to read it for over ten minutes, and an atomic operation needs it. The third gives the key up, so it is lost although the disk heals later.
By reading, the same happens if the other two are only down and never return.

**What was tried.** Replicas that are all failing now wait for each other without a limit. The limit stays for one that is alone: if its sector is bad for good, all else that it holds, perhaps also as the last copy, would wait for ever, and no command could end that.
Left to try: keep the old value on the disk, and the operations that wait for it beside it, or let an operator give the key up.

**Test.** `the_last_copy_of_a_key_is_kept_although_it_cannot_be_read_for_long`, which is expected to fail.

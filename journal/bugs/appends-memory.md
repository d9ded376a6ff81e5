# appends-memory

**As it stands:** fixed. Large bases count towards a batch's weight even if the window has them.

**How it showed.** 11,400 tiny appends to values of 66 kB took three nodes of 2 GiB to 3.1 GiB. In a unit test the window held 3,968,943 bytes of 1,048,576.

**Cause.** Only bases that came from the engine made a batch heavy. An append copies a value that is in the window just the same, and a second append copies it again, with padding.

**Fix.** `gather_step` also counts each base in the window that is larger than its operand, and slices are chosen among those keys too. That also bounds what must be read
when such bases leave the window mid-entry. A segment now counts the unused ends of its slabs.

**Tests.** `one_batch_of_appends_to_values_in_the_window_does_not_overrun_the_budget`, which failed before. The older tests of heavy batches wrote their values to the engine first.

**Cost.** One more search of the window for each atomic operation on a key that it has, not measured. Such a batch is now applied in slices, which refuse older reads of their keys.

**Second reader.** Read how bases are counted, and ran the search's appends [under a hard limit](../hostile-clients.md#under-a-hard-limit) of 256 MiB. The largest node had 220 MiB. Nothing was found.

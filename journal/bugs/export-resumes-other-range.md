# export-resumes-other-range

**As it stands:** fixed. An export of all keys went on with an interrupted one of a prefix, and succeeded with that prefix.

**Found by** an independent test of exports.

**Cause.** No prefix was taken to mean all that the snapshot has, also for the export's own snapshot.

**Fix.** With its own snapshot, the keys must be the same. The last line of an export or an import names its keys, unless those are all.

**Test.** `an_export_of_all_keys_does_not_go_on_with_one_of_a_prefix`.

**Cost.** None.

# export-launders-half-written-store

**As it stands:** fixed. A store that `restore --abandon --keep-partial` had left half written answered queries once it was exported and imported elsewhere.

**Found by** an independent test of the clients, before `--abandon` cleared such keys by default.

**Cause.** Only a notice among the system keys told of it, and an export has none of those.

**Fix.** An export lists the ranges that were left half written, each with the version at which that happened. An import writes a notice for each, just before its last.
A store there is then judged as it was at the source: it is refused if it has rows from before that version.

| not taken | why |
|---|---|
| To refuse the export | It is how data is rescued, and a range stays marked after its stores have been made anew |
| To end the import as abandoned | Sound stores in that range would be refused too |

**Test.** `an_export_and_an_import_leave_a_half_written_store_refused_and_a_newer_one_sound`.

**Cost.** One more transaction for an export, and one for each such range in an import. The commands and layers of protocol 11 ignore the list and its notices.

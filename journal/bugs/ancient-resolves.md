# ancient-resolves

**As it stands:** fixed. Each client waits in a line of its own, and a log makes long searches one step at a time.

**How it showed.** With 180 MB in the logs, a client asked 200 times a second what had become of an attempt at version 0. Users went from 1,008 commits a second to 118, and a node from 81 to 225 MiB.

**Cause.** Each request had four logs read all that they keep. A proxy allowed 312 at once, in one line for everybody, and the logs took them for a node's.

**Fix.** A proxy works on 16 requests of a client at a time, and a relay on one (`ClientLines`). The line that all share now covers only the fence.
A log makes searches that are long, or need the disk, in steps of about a megabyte, one search after another, and rests for as long as each took (`log/searches.rs`). It drops those beyond a bound.

Searching only the window after the read version would not have been enough: a client can name any version, or 20,000 of them. What a search answers is unchanged.

**Tests.** `resolving_ancient_commits_slows_nobody_else` failed before. Now users keep 1,000 commits a second, and the largest node takes 92 MiB. The earlier flood resolved only recent versions.

**Cost.** A search that goes to the disk takes up to twice as long, and longer beside others.

**Second reader.** Read the fix, and ran its tests on real processes again, on a loaded machine. Nothing was found. No variation was tried.

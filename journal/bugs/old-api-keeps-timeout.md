# old-api-keeps-timeout

**As it stands:** not a bug. Below API version 610, a timeout and a retry limit outlive `on_error`, as they do in FoundationDB 7.3.

**Found by** an independent test of the clients, which went by FoundationDB's guide, and did not run it.

**Why it stays.** That guide says that `on_error` resets these options below 610, but the library keeps them at every version: `ReadYourWritesTransaction::setOption` lists them as persistent without looking at the API version.
We once followed the guide, and 0c675daa changed that to match [the reference](../c-api-conformance.md). The source was read again for this report, in two releases. FoundationDB was not run again.

**Test.** `api_versions.c` demands at version 510 that a retry limit outlives `on_error`.

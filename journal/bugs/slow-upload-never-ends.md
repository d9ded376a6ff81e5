# slow-upload-never-ends

**As it stands:** fixed. On a link of under 140 kB/s, no snapshot ever completed.

**Found by** an independent test against an S3 server on loopback.

**Cause.** The timeout of 30 s for silence ran from the start of a request to its answer.

**Fix.** An upload gets 30 s, and for each byte twice what the last large one took or had taken when it was given up. Measuring progress was not chosen, since the kernel's buffers take megabytes at once.

**Test.** `an_upload_that_timed_out_gets_longer_until_the_link_is_fast_again` has the rule. The suite has no slow upload, which would take over a minute.

**Cost.** The first slow upload still fails once.

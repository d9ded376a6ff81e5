# s3-blip-ends-restore

**As it stands:** fixed. Once the store has answered, `restore`, `verify` and `expire` try each request for ten minutes. A wrong URL still fails at once.

**Cause.** Commands shared the worker's client, which gives up within a second because the worker tries again. Its limit on retries was also below its read timeout, so a stalled request was never repeated.

**Test.** `a_command_outlasts_more_refusals_than_a_worker`.

**What is left.** After a longer outage, a restore that had not begun to write verifies everything again.

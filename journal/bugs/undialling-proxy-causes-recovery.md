# undialling-proxy-causes-recovery

**As it stands:** fixed. A proxy that could open no new connection caused a recovery at its first large payload.

**Found by** a review of [the bulk transport](../bulk-transport.md).

It has the cause, the fix and the test of [undialling-proxies-blame-logs](undialling-proxies-blame-logs.md).

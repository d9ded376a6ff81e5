# old-api-keeps-timeout

**As it stands:** open. Below API version 610, a timeout and a retry limit outlive `on_error`.

**Found by** an independent test of the clients.

**Cause,** by reading. `capi/src/settings.rs` ignores the API version. It has no test.

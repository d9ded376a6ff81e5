# backup-url-readable

**As it stands:** fixed. Any plain client can read the backup's URL, and that could hold credentials.

**Found by** a reading of the guide against the promises.

**Cause.** A user and password were refused in the URL itself, but not in its `endpoint`.

**Fix.** An endpoint with a user or a query is refused. The URL then tells only where the backup is.

**What stays.** A plain client's certificate may read every key, as promised, so it can read that and all the rows too. A tenant cannot, and `--tenants-only` refuses plain clients.

**Test.** `a_url_carries_no_credentials` failed before.

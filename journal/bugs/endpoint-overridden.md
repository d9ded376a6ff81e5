# endpoint-overridden

**As it stands:** fixed. The URL's bucket, endpoint and region win over every variable.

**How it showed.** With `AWS_ENDPOINT_URL_S3` set, `start`, `status` and `verify` succeeded, and the store that they named had no object.

**Cause.** object_store has two settings for the endpoint, and the URL filled the weaker.

**Siblings.** `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` dropped the URL's bucket, and `AWS_S3_EXPRESS` asked AWS whatever the endpoint. A fragment, a port after the bucket and the first of two equal options were dropped, and are now refused.

**Tests.** `the_url_wins_over_every_variable` and `no_part_of_a_url_is_dropped`.

**Cost.** A backup that had been going to the other store reports that its URL has none, until it is started with the URL of the store that has it.

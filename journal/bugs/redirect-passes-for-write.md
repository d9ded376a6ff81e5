# redirect-passes-for-write

**As it stands:** fixed. A write that a gateway answered with 303 counted as stored.

**Found by** an independent test against an S3 server on loopback.

**Cause.** The HTTP client followed the redirect with a `GET`, whose 200 it took for the write's.

**Fix.** Writes follow only redirects that keep their method. The same layer turns a listing that is none, and a 404 that is not S3's own, into a failure that is retried (`cli/src/s3_transport.rs`).

**Test.** `a_write_that_is_redirected_to_a_page_is_a_failure` and `an_answer_that_is_not_the_stores_own_is_a_failure`.

**Cost.** Writes have connections of their own.

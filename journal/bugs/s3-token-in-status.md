# s3-token-in-status

**As it stands:** fixed. Of an object store's answer, an error keeps only the status and the `<Code>`. Its whole text is cut at 400 characters.

**How it showed.** A stand-in for S3 quoted the request in its refusal. The token was then in `status`, in `\xff/backup/progress` and in the nodes' logs.
With an answer of 120 kB, no trouble was recorded at all.

**Cause.** The store's error text, with the server's whole answer, became the backup's `trouble`.

**Test.** `an_error_is_short_and_has_nothing_that_the_store_quotes`, for each operation, with a token in `<Message>`. No earlier test read a refusal from S3.

**Cost.** The server's `<Message>` is no longer shown, since it may quote the request too.

**Second reader.** Nothing found by reading. A web identity's token travels in a URL, which the S3 library leaves out of its errors.

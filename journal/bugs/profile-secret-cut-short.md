# profile-secret-cut-short

**As it stands:** fixed. A secret key in an AWS profile ended at `#` or `;`.

**Found by** an independent test against an S3 server on loopback.

**Cause.** The parser had comments within lines turned on.

**Fix.** Such a comment begins only after a space.

**Test.** `a_profile_gives_what_the_variables_leave_out_or_a_clear_error`.

**Cost.** None.

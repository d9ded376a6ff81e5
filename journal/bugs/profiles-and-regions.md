# profiles-and-regions

**As it stands:** fixed. Credentials and the region come from variables, then from a profile. Without a region, the bucket is asked.

**How it showed.** By reading: with `AWS_PROFILE` set, the S3 client went on to the machine's role, and without a region it signed for us-east-1.

**Cause.** The `object_store` crate reads only variables.

**Fix.** `cli/src/aws.rs` reads the two files. A profile that needs SSO, a role or a program is an error, since going on would act under another identity. AWS's own configuration crate would support those, at the price of dozens of dependencies.

**Tests.** `a_profile_gives_what_the_variables_leave_out_or_a_clear_error`, `requests_name_the_buckets_own_region_and_suit_object_lock`. Both use mocks: nothing ran against AWS.

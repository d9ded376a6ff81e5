# foreign-authority

**As it stands:** fixed. The issuer's name and key id come from the authority's certificate. A sample is signed and verified before any file is written.

**Cause.** The issuer's name was fixed. Nothing checked that the key was the certificate's, or that the certificate was an authority's and valid.

**Test.** `ones_own_authority_issues_files_that_verify_or_is_refused`.

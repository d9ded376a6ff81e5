# no-ca-certificates

**As it stands:** fixed. The package depends on `ca-certificates`, and the image installs it. An `http://` endpoint with a static key needs none.

**Cause.** The S3 client loads the system's authorities when it is made, and fails if there are none. Debian's slim image has none.

**Not run.** The image was not built.

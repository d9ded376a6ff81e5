# releases-share-a-number

**As it stands:** fixed. Four releases, some of them incompatible, were all 0.1.0, so no package manager could tell them apart.

**Found by** trying to pin a client to its cluster's release.

**Cause.** Releases went by their protocol, and nothing tied the version to that.

**Fix.** A release is `0.PROTOCOL.N`, which every package, `--version` and `status` show. The earlier ones keep their number.

**Test.** `a_release_is_numbered_after_its_protocol`.

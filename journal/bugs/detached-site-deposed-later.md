# detached-site-deposed-later

**As it stands:** fixed. A detached standby had become a cluster of its own. Two switchovers at its former primary stopped it, and moved its clients.

It has the finder, the cause and the fix of [old-primary-outranks-successor](old-primary-outranks-successor.md).

**Test.** `a_detached_site_is_not_stopped_by_its_former_primarys_switchovers`.

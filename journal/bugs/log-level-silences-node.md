# log-level-silences-node

**As it stands:** fixed. `LEDGERLINE_LOG=warning` turned the log off.

**Found by** an independent test of a newcomer's first day.

**Cause.** The filter took an unknown word for the name of a module.

**Fix.** The node refuses to start, and names the levels. Spaces around a level are ignored.

**Test.** `a_level_is_understood_or_refused`.

# import-from-other-site-erases

**As it stands:** fixed. `import --overwrite` from the cluster's other site erased the rows that it was to copy.

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** The guard compared only the clusters' ids. But the source's library follows a site to its primary, and a standby repeats the clear.

**Fix.** The import is refused if either cluster names the other as its site, unless the source is no standby and is read with `LEDGERLINE_SITE=local`.

**Test.** `an_import_from_the_targets_own_standby_is_refused`, which was not run without the fix.

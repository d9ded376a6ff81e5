# import-erases-source

**As it stands:** fixed. `import` reads the source's cluster file as the C library does, and fails if it cannot read it.

**How it showed.** The source was a copy of the target's cluster file, with a comment in Latin-1. The command said `Imported and verified 0 rows`, and the cluster was empty.

**Cause.** The check for the same cluster was skipped if the file was not UTF-8, while the library reads such a file.

**Test.** `a_cluster_is_not_its_own_source_whatever_the_comments_in_its_file`. The earlier test used the target's own file.

**Cost.** None.

**Second reader.** With another id in the copy of the cluster file, the nodes refuse the source, and nothing is cleared.

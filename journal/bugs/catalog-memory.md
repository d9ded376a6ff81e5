# catalog-memory

**As it stands:** fixed. Pages and listings are streams. A restore keeps only the entries of one snapshot and its log.

**How it showed.** A backup of 183 days, with one log file every two seconds, took 2,654 MB to load.

**Cause.** `Catalog::load` read all pages into memory. `expire` also held the whole listing of each folder.

**What still grows.** The manifest has about 50 bytes for each 256 files. `verify` remembers each object that is damaged. `start` with a new URL takes 8 bytes for each object.

**Test.** `the_newest_version_of_a_backup_of_half_a_year_is_found_within_a_gigabyte` also goes through all entries and expires them, and the process's peak rises by under a megabyte. No earlier test had a backup older than minutes.

**Cost.** `verify` and `expire` read the pages twice, the second time for the times that they print.

**Second reader.** Nothing found by reading.

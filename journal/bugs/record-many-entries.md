# record-many-entries

**As it stands:** fixed.

**How it showed.** Replacing its words was retried until the timeout of 60 s.

**Cause.** The new entries were searched one by one for each old one, which outlasted the five seconds of a transaction.

**Fix.** Both are sorted sets now, and their differences are written.

**Test.** `a_record_with_many_index_entries_can_be_saved_again`. No earlier test had more than a few entries.

**Cost.** None.

**Second reader.** Read the fix, and found nothing. No new attack was run.

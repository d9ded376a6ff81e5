# backup-damaged-page

**As it stands:** fixed. A restore reads only the pages from its snapshot's start to its version. `verify` names a damaged page and goes on, and `expire` and `--time` do without it.

**How it showed.** One bit of the oldest page was flipped. Several snapshots later, `restore` still refused the newest version, and `expire` failed too.

**Cause.** `Catalog::load` read every page, and failed for any.

**The limit.** A restore knows that it has all its log once it has seen a log file at or above its version. If nothing was committed between that version and a damaged page, it cannot know, and names the page.
No reader could do better. Take two backups that differ only in one commit just below the version, whose file that page alone lists. Destroy the page in both, and that file. What is left of the two is the same,
and their right answers differ. So the only right answer is the refusal. Nothing is lost by it: if there was no such commit, the version of the last log file before the page restores the same rows.

**Test.** `a_damaged_page_costs_only_the_versions_that_need_it`, in the simulator. The drill there, and the test on real processes, damaged files and the manifest, but never a page.

**Cost.** `verify` no longer knows the total size while it works.

**Second reader.** The story passed on 40 seeds. The mutants `planted-restore-skips-straddling-log` and `backup-expires-needed-log`, which the fix had changed, are still caught.

# backup-damaged-page

**As it stands:** fixed. A restore reads only the pages from its snapshot's start to its version. `verify` names a damaged page and goes on, and `expire` and `--time` do without it.

**How it showed.** One bit of the oldest page was flipped. Several snapshots later, `restore` still refused the newest version, and `expire` failed too.

**Cause.** `Catalog::load` read every page, and failed for any.

**What remains.** A restore knows that it has all its log once it has seen a log file at or above its version. If nothing was committed between that version and a damaged page, it cannot know, and names the page.

**Test.** `a_damaged_page_costs_only_the_versions_that_need_it`, in the simulator. The drill there, and the test on real processes, damaged files and the manifest, but never a page.

**Cost.** `verify` no longer knows the total size while it works.

**Second reader.** The story passed on 40 seeds. The mutants `planted-restore-skips-straddling-log` and `backup-expires-needed-log`, which the fix had changed, are still caught.

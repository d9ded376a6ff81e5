# switchover-leaves-no-hold

**As it stands:** fixed. An old primary that went down right after a switchover had to be seeded again after 80 s.

**Found by** an independent test of the standby, on real processes.

**How it showed.** The standby said that the logs no longer had its commits.

**Cause.** The hold was first placed when the standby asked.

**Fix.** A primary with a standby places it when its generation begins, if there is none.

**Test.** `a_site_that_goes_down_as_soon_as_it_has_handed_over_is_held_for`.

**Cost.** None.

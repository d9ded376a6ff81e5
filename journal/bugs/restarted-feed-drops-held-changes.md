# restarted-feed-drops-held-changes

**As it stands:** fixed. Running `changes --hold NAME` again without `--after` skipped all that the hold had kept.

**Found by** an independent test of suspected bugs.

**How it showed.** It printed none of 100 held changes, and moved the hold past them.

**Cause.** The command moved the hold to its starting point, by default the present, before it had looked at the hold or checked that point.

**Fix.** It first asks for the hold in a way that spares one that exists. Without `--after` it then refuses. With it, the hold moves only once the feed has accepted the position.
Going on from the hold was not taken: the hold trails the reader, so some changes would come twice, and an `add` would count twice.

**Test.** `a_hold_keeps_what_its_reader_has_not_got_while_it_hangs_and_when_it_is_restarted`.

**Cost.** A supervisor must pass the saved position. Nodes of protocol 11 move the hold as before.

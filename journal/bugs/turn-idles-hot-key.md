# turn-idles-hot-key

**As it stands:** fixed. A client whose claims have kept a line idle for a sixth of the time loses its seniority there.

**How it showed.** It was a lead from [turn-over-any-range](turn-over-any-range.md). In a story, five workers change one key, and so lose conflicts. One other client took them from 100 commits a second to none, in either of two ways, and never wrote that key:

- It claims the hot key and a key of its own, as the oldest of all, while another of its claims has the turn at its own key. It leaves before it is called.
- It takes its turn at both keys, and at once writes only its own. Such a turn was quick and ended in a write, so it was free.

Each worker that lost a conflict then waited four seconds for a turn.

**Cause.** A claim in several lines could keep one of them idle, and nobody was charged for that.

**Fix.** The resolver keeps a second account, by client and line, of the time for which others waited in a free line behind such a claim, or behind a turn that did not write there (`wait_in_lines` in `resolver/turns.rs`).
When the credit is spent, that client's claims of several lines go to the back. They lose no turns, since honest claims of several hot keys keep lines idle too.

**Tests.** `claims_that_are_first_at_a_hot_key_and_wait_elsewhere_stop_nobody` and `turns_that_write_only_elsewhere_do_not_keep_a_hot_key_from_others` failed before, and now keep 95 of 100.
In the earlier stories, those who had to go on never lost a conflict, and so never stood in a line. It has not been tried on real processes.

**Cost.** Where honest transactions of several hot ranges keep lines idle for over a sixth of the time, they are served in order of arrival, behind those of one range, and may wait longer. Not measured.

**Seen by reading, and not tried.** Seniority is whatever the client says. One that really writes the hot key in each of its quick turns could therefore always be first, which has since been shown and fixed: [oldest-claims-keep-hot-key](oldest-claims-keep-hot-key.md). And among claims that have gone to the back, one can still hold up the others.

**Second reader.** By reading only, the new wait neither spins nor panics, whoever joins or leaves a line. No further attack was run.

**Another reader,** by reading. No panic, busy loop or lost call was found in the new accounts of `lines.rs` and `turns.rs`.

# trickling-sequencer

**As it stands:** fixed. A sequencer whose links carried only some 100 kB a second kept its role, and commits stopped for over ten seconds. No answer was wrong.

**How it showed.** In the wide check of progress, on one seed of the first 200: three generations in a row were stuck, each for over 3 s. On six machines with links of 30 kB a second,
one commit of 400 kB stopped all others for over ten seconds, with no recovery at all.

**Cause.** The sequencer complained in time. But the controller's node was also a log, so the complaint went on the same connection as the payload that was late, and waited behind it.

**Fix.** Complaints go on the connection that heartbeats use (`health/complaint.rs`). Commits then resume within 2 s, after one or two recoveries.

**Wrong guess.** That the second complaint came too late to count as a repeat, since a role waits for up to 3 s while the accused keeps answering. 5b7ec30 therefore counted 5 s after a recovery as soon, in place of 2.25 s.

**Second reader.** About a hundred variants of the story (5 to 16 machines, 10 kB to 1 MB a second, one writer or 200) ended alike with 5b7ec30 and without, so it was undone. Those that failed both ways showed the cause above.

**Test.** `a_complaint_does_not_wait_behind_the_payload_that_is_late` fails without the fix.

**Cost.** None known. A sound log is still blamed first.

**Another reader,** by reading. No other place sends a complaint, and nothing was found.

# idle-versions-lag

**As it stands:** fixed. It needs a window of under two seconds, which only the simulator sets.

**How it showed.** Once status counted the logs of held commits, seeds 60 and 216 did not heal in 60 s: an abandoned hold, with a limit of at most 20 s, was not broken.

**Cause.** A hold's age is told by versions. A batch moves them by at most an eighth of the window, and an idle cluster committed one every 250 ms. With a window of 300 ms, they ran at 0.15 of the clock.

**Fix.** An idle sequencer waits no longer than a batch may move the versions.

**Wrong turn.** 0a460cc had the story release its hold after the storm. That was a weaker test, since no run then showed that the cluster heals by breaking a hold, and it is reverted
for all runs that draw a limit. Wide runs with the shipped hour released it for longer: see [held-logs-not-copied](held-logs-not-copied.md).

**Test.** `an_idle_cluster_with_a_short_window_breaks_a_hold_when_it_is_due` failed without the fix.

**Cost.** None with the shipped window.

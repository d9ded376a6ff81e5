# peak-not-held

**As it stands:** partly fixed. 120 storage machines hold 250,000 commits a second, but their backup fell 145 s behind in ten minutes.

**Found by** [the runs at the peak](../peak.md), which did 235,000 and 215,000, with medians of 10 and 60 s (S9).

[The last run](../where-the-time-goes.md#the-peak-for-ten-minutes) has the cause, and a remedy that it did not have yet. Only `scripts/machines` shows it.

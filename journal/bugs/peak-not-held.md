# peak-not-held

**As it stands:** open. With default settings, 120 storage machines do not hold 250,000 commits a second.

**Found by** [the runs at the peak](../peak.md), which did 235,000 and 215,000, with medians of 10 and 60 s (S9).

That entry has what is known of the cause. It needs work on speed, and only `scripts/machines` shows it.

# fenced-backup-hides-gap

**As it stands:** open. The backup of a primary that its witness had fenced restored times at which the other site had served, without its commits.

**Found by** an independent test of the fix of [failed-over-backup-hides-gap](failed-over-backup-hides-gap.md), on real processes. `restore --time` lacked a commit from 8 s before that time.

**Cause.** A fenced primary serves nobody, but has the role still, and commits its own keys. So its backup went on reading the clock.

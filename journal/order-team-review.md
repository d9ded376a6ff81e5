# A review of the order team

**As it stands:** a second reader attacked [the order team](order-team.md) as it was at 2ceea792, by reading, with a model, in the simulator and on real processes. That found one loss of acknowledged commits, which is fixed.

| finding | now |
|---|---|
| [A recovery that waits for bad blocks loses commits if the logs restart quickly](bugs/restart-hides-unread-parts.md) | fixed |

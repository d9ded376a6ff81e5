# large-commits-starve-others

**As it stands:** open. On a starved machine, Quillbox kept only 32% and 51% of its rate beside commits of 10 MB.

**Found by** the benchmark `neighbours`: see [the bulk transport](../bulk-transport.md). One run before that change had kept 94%.

**Cause.** Not traced. A guessed cure went in, and the case was not repeated, so it is not known to be fixed. No test shows it.

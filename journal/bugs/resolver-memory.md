# resolver-memory

**As it stands:** fixed. The history counts what it allocates, and frees sooner when it is over its share.

**How it showed.** In two ways, on nodes of 256 MiB. Commits with 540 kB of ranges written and 9.3 MB read took one to 345 MiB. Spans with bounds of 65 kB, and then keys of 1 kB inside them, took one to 669 MiB in six seconds.

**Cause.** A list of writes was a slice of the share that it came in, and kept all of it. Each bucket that was split under a span got a copy of its bounds, which nothing counted.
Nor were the unused ends of slabs counted, or the buckets' bounds. And what the floor had passed stayed for a sweep of one second, however fast more came.

**Fix** (`resolver/`). A list copies its writes. The history counts each write where it is stored, with every copy, and each split by what it added. The checker no longer estimates any of that.
When the floor rises for want of memory, the sweep goes on by the bytes that it has passed.

**Tests.** `many_ranges_written_beside_many_more_read` and `conflict_ranges_keep_a_resolver_within_its_memory` on real processes, and `the_copies_of_a_span_count_against_the_memory`.

**Cost.** One copy of each large transaction's writes. A resolver that is at its share keeps somewhat fewer seconds than it did, since it now counts more.

**Second reader.** Read that the counts change no verdict but `TooOld`, and that a copied list keeps its offsets. Ran the tests on real processes again, and the model of `order-too-large` with and without lists. Nothing was found.

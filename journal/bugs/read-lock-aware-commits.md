# read-lock-aware-commits

**As it stands:** fixed. Every option of FoundationDB 7.3.79 that decides a result is honoured or refused.

**How it showed.** A transaction with `READ_LOCK_AWARE` committed its writes. FoundationDB makes it read-only, and fails the commit with 2023.

**Cause.** The options for locks were ignored together, since a database is never locked here. Their descriptions say nothing of being read-only: only `Transaction::setOption` does.

**Fix.** Each option was followed into FoundationDB's code. These changed:

| option | before | now |
|---|---|---|
| `READ_LOCK_AWARE`, `LOCK_AWARE` | ignored | the first makes the attempt read-only, unless the second is set |
| `SPECIAL_KEY_SPACE_RELAXED` | ignored. With or without it, a range of special keys silently gave only the rows of the kind where it began | all of `\xff\xff/transaction/` reads as one. Leaving a module is 2112, or 2108 with the option |
| `KNOB`, for the four limits on sizes | ignored, so a write over the lowered limit committed | 2108 |
| the checks of replicas, from later versions of FoundationDB | ignored, so a program took unchecked reads for checked | 2108 |

The others stay ignored. The risky shortcuts and the cache of read versions permit weaker answers, and ours are among the permitted ones. `RAW_ACCESS` allows keys eight bytes longer, which fail here with 2102.
A bad value for an ignored option is accepted, where FoundationDB may give 2006.

**Test.** `test_options.py` plays one transaction under each option, and compares every step's outcome with a table.

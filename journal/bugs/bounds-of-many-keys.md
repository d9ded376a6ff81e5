# A bounded add beside writes with no conflict range

**As it stands:** fixed, but for the span of a very large transaction, which [the manual](../../docs/bounded-add.md#what-conflicts-with-it) states.

**It took a stock of 0 to -1** if its transaction had bounded adds to 1,000 other keys, and the stock was emptied by a write with no conflict range. A commit lists only so many, and the rest were ordinary reads, which no such write aborts.
Now all reads of a commit whose list is full meet those writes (`reads_meet_unlisted`). Refusing such a commit would have added a limit, and listing every key would have cost a resolver too long a pause.

**It starved beside writes of other keys.** From 1 KiB of keys without conflict ranges, one span stood for them all. Beside transactions of 100 such keys, 3 attempts of 32 committed. With 16 KiB, all 272 did.
More would have resolvers file the keys of a restore one by one.

The stories `a_write_with_no_conflict_range_takes_no_key_of_very_many_past_its_bound` and `writes_with_no_conflict_range_leave_the_keys_between_them_alone` fail without the fixes, and the model check has the races.

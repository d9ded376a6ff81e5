# promises-list-incomplete

**As it stands:** fixed. The list of promises lacked 95, and several had been narrowed to fit a bug.

**Found by** an independent audit of the documents at 252a0406. Tenants and purges had no promise, and most known issues stood against none.

**Cause.** Features and caveats were added to the guides, and not to [the list](../../docs/verdicts.md).

**Fix.** It has all 337, each with its checks and the known issues that break it. The checks of the new rows were matched by the tests' names and by reading a part of them, and not by breaking the code.

U1, U3 and X30 have their stronger wording again, and G21 covers every narrower link. D6, B24, L8, L12, N14 and Y14 have lost an exception. N4 follows a fix that changed what it said.

The first version of that list narrowed P2, X2 and A1 by its table of limits, and L11 to fit a fix. A second reader noticed. They have their words again, and the list names the bugs that break them.

X2, X29, P1 and P2 keep an exception that takes an operator's explicit word. X18, X32, O18 and O20 once spoke of running beside 3cd6cf4: see [upgrades-break-old-programs](upgrades-break-old-programs.md).

B10 and B11 once spoke of a resumed restore's check, which the lock has replaced.

**Test.** None: nothing compares the guides with the list.

# Bugs

One file for each bug that was found at 3cd6cf4 or later: how it showed, its cause, the fix, the test, the wrong guesses, and what the fix cost.
[bugs.md](../bugs.md) has the earlier ones.

| bug | what happened | now |
|---|---|---|

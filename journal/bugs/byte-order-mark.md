# byte-order-mark

**As it stands:** fixed. The mark is skipped. `Ledgerline:`, or that word with a quote or an invisible character, is refused.

**Cause.** Whatever did not begin with exactly `ledgerline:` was taken for FoundationDB's form, whose id is a hash.

**Test.** `what_an_editor_adds_names_no_other_cluster`.

**Cost.** A cluster that was founded with such a file has the hash for its id, and its file must now name that id.

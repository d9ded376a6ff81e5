# many-adds-to-few-keys

**As it stands:** fixed.

**How it showed.** The commit failed with 2101. FoundationDB merges the adds.

**Fix.** The compaction that drops overwritten mutations now also merges an atomic operation into the set, the clear or the like operation before it. It runs only for a transaction that seems over a limit.

**Test.** `any_number_of_adds_to_few_keys_commits`, with 2.5 million. `transactions_agree_with_the_model` compacts half of its random transactions.

# one-older-save-stops-queries

**As it stands:** fixed for up to 50 such records in a store. After an index was built, one save by the application's previous release failed all its queries.

**Found by** writing a note service from the guide.

**Fix.** The query [makes up for those records](../record-layer.md#a-few-saves-by-the-previous-release). With more of them, or for an index without a version, it fails as before. `build_indexes` then looks only at the changes since its last run.

**Test.** `queries_are_exact_while_a_few_records_are_of_the_previous_release`, and under faults `records_follow_their_model_beside_the_previous_release`.

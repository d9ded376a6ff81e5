# early-client-hangs-after-attach

**As it stands:** fixed. A client of the new cluster took the primary's generation for an old one, and got no more answers.

It has the finder, the cause and the fix of [transaction-spans-attach](transaction-spans-attach.md).

**Test.** `a_client_of_the_new_cluster_goes_on_at_the_primary_but_its_transactions_do_not`.

# client-confirms-with-two-logs

**As it stands:** fixed. A busy client with a stale record read stale data.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** Transactions that began up to 4.3 s after an acknowledged write read the old value, although every node dialled rightly.

**Cause.** Nothing checked which node a connection had reached. The client counted replies to `ConfirmUnsealed`. Clients of protocol 11 still do, so proxies now confirm for them.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `a_client_that_takes_one_log_for_all_four_gets_no_stale_read_version` and `a_client_that_names_no_addressee_is_never_left_to_ask_the_logs_itself`.

**Cost.** A busy client of protocol 11 takes two round trips for a read version, in place of one.

# available-while-storage-waits

**As it stands:** fixed. `status` called the cluster available, and exited with 0, while no key could be read.

**How it showed.** The outside check set up [unread-segment-reused](unread-segment-reused.md) on real processes. Storage waited for a batch whose only copy was in blocks that a log could not read.
It was 54 s behind, and blind writes still committed. Status said "Available, but DEGRADED", and named no log. Its margin, zero, was true.

**Cause.** Availability went by the watermark, and by whether each shard had an owner that was up. Nothing asked whether that owner could answer.
The story of that bug never asked for status, and the random runs ask only whether the cluster has become available again.

**Fix.** The cluster is unavailable while every member of a team that is up, or every holder of the map, has been over five seconds behind for two seconds (`lagging_storage`).
Status names them, and the logs that have reported a gap which they may need.

**Test.** `a_log_that_is_recruited_again_keeps_the_blocks_that_it_could_not_read` now asks, and failed before on six seeds of six.

**Cost.** `status` fails, and `check` refuses to start, during such a lag.
A feed takes nothing for lost while the cluster is unavailable, so one whose logs are gone gets its gap only once such a lag has ended.

**Second reader,** by reading. They found that cost to feeds, and no other false "unavailable". A new controller, or a copy that has restarted, shows "available" for its first two seconds.

**Another reader,** by running on 20 seeds. Two or three owners of a key were held back, cut off from the logs or off. From ten seconds on, `available` agreed with whether the key could be read.

**The first two seconds.** A new controller, and each new boot, began the count again. Now only a store that this controller has seen keep up gets that allowance, which is for leaps of the version.
`only_a_store_that_has_kept_up_is_excused_a_moment_of_lag` tests it.

**A new controller** judges only the holders of the shard map, until the distributor has reported to it. `ledgerline status` now asks again for up to four seconds, until it has (`a_change_of_controller_does_not_make_a_cluster_without_a_shard_available`).

So do the console and the C API's status. The metrics cannot wait, and give 0 until then: `a_new_controller_calls_no_cluster_without_a_shard_available` was expected to fail. It tests their rule, and `the_page_calls_no_cluster_available_before_the_controller_knows_its_shards` tests the page.

**A store that restarted blank** counted until the distributor had heard of its new boot, for about 200 ms. The distributor now says which boots it goes by, and any other is no copy. `a_store_that_has_restarted_blank_never_counts_as_a_copy` failed before. The field needs protocol 12.

**Not shown.** By reading, three lagging destinations of one move could make `status` say unavailable, which errs on the safe side. A story that held three back, with slow disks, did not show it before they had become owners, so nothing was changed.

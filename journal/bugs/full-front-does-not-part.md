# full-front-does-not-part

**As it stands:** fixed. It cost only speed.

**How it showed.** At 3c85dc73, in the scenario `growing-front`, at a load of 90 on 32 cores. Under 48 writers of 1,000 conflict ranges each, a lone front was about 93% busy for 40 s, beside four idle pipeline nodes.
For most of that time `status` said that its processor was saturated, and no role was added. In ten more rounds, and at the start of all three runs, it parted within 16 s. One of those runs had four times the writers.

**Cause,** by reading. The front parted on two of three signs. Writers that wait for their answers keep it just under `LOAD_SATURATED`, and their queue counts only if it is longer than a batch. That leaves one sign.

**Fix.** A fourth sign: 90% over ten seconds, which is where `status` calls the processor saturated. A large cluster [has no lone front](../peak.md) at all.

**Test.** `a_lone_front_that_stays_nearly_full_parts_without_a_queue` has the load that was seen. The scenario `growing-front`, which failed only now and then, has not been run since.

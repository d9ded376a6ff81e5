# full-front-does-not-part

**As it stands:** open. It costs only speed.

**How it showed.** At 3c85dc73, in the scenario `growing-front`, at a load of 90 on 32 cores. Under 48 writers of 1,000 conflict ranges each, a lone front was about 93% busy for 40 s, beside four idle pipeline nodes.
For most of that time `status` said that its processor was saturated, and no role was added. In ten more rounds, and at the start of all three runs, it parted within 16 s. One of those runs had four times the writers.

**Cause,** by reading. The front parts on two of three signs. Writers that wait for their answers keep it just under `LOAD_SATURATED`, and their queue counts only if it is longer than a batch. That leaves one sign.

**Not tried.** A full load over the long period could count as a second sign.

**Test.** `growing-front` demands another role within 40 s, and fails only now and then.

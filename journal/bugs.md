# Bugs that the simulator and the fault runs found

Each entry gives the symptom, the cause and the fix. A seed replays a bug only at the commit named.

## `init` reported success for a cluster that a power cut could still erase

Seed 2616 at bd3afb2. Two seeds were destroyed and the third lost power 24 ms after founding; it came
back knowing no cluster. A node answered `Learn` before it had written the record. It now answers after.

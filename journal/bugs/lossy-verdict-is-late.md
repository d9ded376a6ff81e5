# lossy-verdict-is-late

**As it stands:** open. A log that loses a few percent of its packets sometimes keeps its role for over five seconds. Commits go on meanwhile, and no answer is wrong.

**How it showed.** At 9d21692, the lossy machine's story failed on seed 27, and on no other of 223. With 3% loss we then timed 700 seeds: 2.3 s on average, over 4 s on four, and 5.2 s at worst.

**Cause.** The verdict needs a loss of 1% without the two worst links. A node counts only the connections that it has dialled, and a log dials nobody but by probes.
So it goes by some 160 packets a second, and by chance those can show too little for seconds.

**An attempt that failed.** We doubled the probes while three links had just lost a packet. The mean fell to 2.27 s, and the worst of 700 seeds still took 4.8 s, so that was left out.
Our guess is that each loss holds up its link's probes, so that more of them mostly wait.

**What a fix needs.** A node would have to count the connections that it has accepted too, which carry a log's traffic. The runtime does not know which peer each of those is from. That has not been tried.

**Test.** `a_log_that_loses_two_packets_in_a_hundred_loses_its_role_within_five_seconds` is expected to fail. It has less loss than the story, so that one seed in ten or twenty shows the delay. It plays up to a hundred.

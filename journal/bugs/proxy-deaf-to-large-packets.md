# proxy-deaf-to-large-packets

**As it stands:** open. A wrong MTU on one proxy's machine stops commits, while `status` is healthy.

**Found by** an independent test of the pipeline, on 252a0406. It has no test in the suite yet.

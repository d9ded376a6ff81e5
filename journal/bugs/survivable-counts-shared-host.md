# survivable-counts-shared-host

**As it stands:** a limit. Virtual machines on one host or network disk count as separate machines, unless they are given one `--machine`.

**Found by** the fix of [one-disk-five-machines](one-disk-five-machines.md), which reaches containers.

**Why no system can prevent it.** A hypervisor may show a guest the same devices, whichever host and disk are behind them. So five guests on one host and five on five hosts can get the same inputs, and `status` must give both the same margin.

To be right for the first it would have to say 0 for every cluster of virtual machines. Only the operator knows, and says so with `--machine` or `--zone`.

A machine that has just died also counts for a second or two: [dead-machine-counted](dead-machine-counted.md) has that proof.

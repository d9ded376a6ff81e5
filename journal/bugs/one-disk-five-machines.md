# one-disk-five-machines

**As it stands:** fixed. In a container, a node with a new folder does not start without `--machine`. One whose folder is in use keeps its name, and status counts all such nodes of one kernel as one machine.

**How it showed.** Five containers on one kernel and one file system were "Healthy", and could "survive the loss of 2 more machines". One disk had every copy.

**Cause.** The default machine name is the host name, and each container has its own.

**Fix.** `cli/src/commands/node/machine.rs` takes the host name only in the kernel's first UTS namespace. A node that was given no `--machine` reports its kernel's boot id, and `redundancy.rs` charges the loss of a host with
every name that it goes by. A name that the operator gives is believed, as `dev` and the test rigs need.

**Options that lost.**

- Name the machine after the boot id, which is all that a container can see of its host. The name would change at each reboot, which ends an exclusion and leaves the old name listed as down.
  A cluster of containers on one host would also become one machine at its upgrade, and never commit again.
- Only correct the margin. Copies would still be placed on one disk, and the operator would be told of it afterwards.

**Tests.** `a_new_node_in_a_container_must_be_told_its_machine`, and `containers_that_have_data_go_on_and_count_as_one_machine`.

**What it does not reach.** Virtual machines on one host, and machines on one network disk. Hiding that is what a hypervisor is for, so no guest can tell. Give them one `--machine` or one `--zone`.

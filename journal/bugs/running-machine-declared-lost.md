# running-machine-declared-lost

**As it stands:** fixed. The test of life called a running machine stopped.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** The machine was cut off, and `declare-lost --yes` went on with no `--assume-gone`.

**Cause.** Nothing checked which node a connection had reached. Any other machine's answer was taken to show that it had taken over the address.

**Fix.** A node that gives another address as its own, and is of another machine, counts as silence. See [addressees](../addressees.md).

**Test.** `a_machine_whose_name_leads_to_another_does_not_pass_for_stopped`.

**Cost.** A machine that is gone, and whose name leads to another node, must be named in `--assume-gone`.

# assume-gone-splits-cluster

**As it stands:** a limit. `declare-lost --assume-gone` of a machine that is only cut off can split a cluster of three or four. That breaks P2, and naming a frozen machine breaks X2, so it is among the known issues.

**Found by** reading: see [the leads](../leads.md).

**Why no system can prevent it.** A machine that is cut off from all that the command reaches, and one that is destroyed, give the command [the same silence](../signs-of-life.md#what-silence-proves).

The command exists so that the rest can go on without the destroyed one, where they could not by themselves. So it lets them in both cases, and the machine that is cut off cannot be told. That is why the operator must name the machine.

**Test.** `naming_a_machine_overrules_every_sign_of_life_but_its_own_answer` checks that no word overrules a machine that answers.

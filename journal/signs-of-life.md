# Signs of life

**As it stands:** one test, `Liveness` in `client/src/admin/liveness.rs`, says whether a machine is gone. A declaration, a new founding and a write-off are each a `Plan`, which says whom it does without.
A plan runs only as `Cleared` (`clearance.rs`), which the test returns. The command line shows the plan, tests, asks for a yes, and after a prompt tests again.

The operator's process dials each absent node, over connections that belong to no founding, and has every other node do the same.

| what some witness finds | verdict | the command |
|---|---|---|
| a node answers under that machine's name, in this founding | running | refuses |
| a node of another founding, any other refusal in our protocol, or a port that takes connections | listening | refuses, unless `--assume-gone` names the machine |
| most witnesses are on the port's computer and find it free, or find another machine's node that has that very address, and none finds the above | stopped | goes on |
| anything else | silent | refuses, unless `--assume-gone` names the machine |

## The problem

There were three tests and a gap, and an outside check on real processes got past each.

| command | its test | what got past it |
|---|---|---|
| `declare-lost` | `sign_of_life`: a request, from the operator and from the nodes | A machine of another founding refused the request, which counted as silence: [declare-lost-takes-living](bugs/declare-lost-takes-living.md) |
| `declare-lost` | `sign_of_freeze`: a mute port, then datagrams, from the operator alone | A full backlog behind a firewall: [declare-lost-frozen](bugs/declare-lost-frozen.md) |
| the write-off | `Servers::seek`: a request, for a second | A node that had been frozen for 8 s: [frozen-owner-written-off](bugs/frozen-owner-written-off.md) |
| a forced founding | none, but status did not offer it beside mute coordinators | Any frozen log, or node with a later state |

`declare-lost` also went on unasked without a terminal, and so did `force-recover` if it only gave shards back: [force-recover-unconfirmed](bugs/force-recover-unconfirmed.md).

## What silence proves

Nothing. Take two runs, in which a machine is switched off at some moment in one, and has all its packets dropped from that moment in the other. Every other process gets the same inputs in both,
so any test gives the same verdict in both. A frozen process whose backlog is full is the second run, and needs no firewall for TCP.

The old tests began from "gone", and looked for more and more signs of life, so each new way to be silent was a new bug. This one begins from "not known", and needs evidence of a stop.
A network gives none, since [a firewall can forge a reset](bugs/firewall-passes-for-stopped.md). Only the command's own kernel does. The rest has to come from somebody who can see the machine, and `--assume-gone` is how they give it.

## Options

| option | why not |
|---|---|
| Keep the datagrams | They told a full backlog from a machine that is off only where no firewall dropped them. Both are now "silent", so they decide nothing |
| Each node keeps a connection to a frozen peer, with TCP's keepalive | It passes firewalls, but is forgotten at a restart, which is just when `declare-lost` is needed. And it cannot see a machine that is cut off |
| Let `--yes` cover silence | Scripts pass `--yes` always, and with `force-recover` the operator may not know which machines the plan does without. A name is a claim about one machine |
| One witness of a closed port is enough | A firewall that rejects the operator's computer would then speak for a node that all others find silent |
| All witnesses must find it closed | One broken link would call for `--assume-gone`, and operators would learn to add it always |
| Let `--assume-gone` overrule an answer too | No forwarder answers under the machine's name. Stop the node |
| Let nothing overrule a node of another founding | This was the first rule. But a clone's shard map names the original's addresses, so a clone could never write a shard off while its original ran |
| Leave it to each command to call the test | This was the first design, and the very next command forgot: [choose-skips-test-of-life](bugs/choose-skips-test-of-life.md) |
| Run the test inside `carry_out` | The operator must see the verdicts before the prompt. And stories give up living machines on purpose, so they need a way past it anyway: `Cleared::untested`, which Clippy bans outside one module of the simulator |

## What it costs

The commonest disaster, a machine without power, now takes one more flag. The refusal prints it. The test takes 2 s if a machine is silent, and 4 s if a witness is too.
Each node dials each absent node that it knows three times, once for each command.

## What no test can do

- An operator who names a machine that is only cut off can still split a cluster of three or four. By the two runs above, a system that never allowed that could never go on without a dead machine either.
- "Stopped" says nothing of tomorrow. That the machine will not come back with its data is what the operator says yes to.

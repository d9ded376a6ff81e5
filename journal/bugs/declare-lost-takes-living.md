# declare-lost-takes-living

**As it stands:** fixed. A machine that answers, in any founding, counts as running.

**How it showed.** Two of five machines were force-recovered while three were only off. The three booted, status said "No answer from" the two, and `declare-lost` took them: 4 runs of 4.
They were the machines with the new commits, and the command said to erase them.

**Cause.** The command had joined the founding of the three. The two refused its requests, and a refusal counted as silence. The search for a frozen process counted only a port that said nothing.

**Fix.** The [one test of life](../signs-of-life.md) dials over connections of no founding, and any other refusal is a sign of life too. Only `--assume-gone` with its name overrules that, as a clone needs while its original runs.
The three now [stop as they boot](dropped-history-returns.md), so the command joins the two, and a stopped node ignores a declaration. `status` no longer counts a coordinator that refuses as silent.

**Test.** `a_machine_that_answers_for_another_founding_cannot_be_declared_lost`, on real processes.

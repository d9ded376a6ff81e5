# dropped-history-returns

**As it stands:** fixed. A history stops serving once any of its nodes hears of its successor, and keeps its data. No newcomer joins it.

**How it showed.** One zone of three failed, and the others went on. Then those failed, and the first was force-recovered. When the two had power again, new clients read the dropped history and wrote to it, and `status` called it healthy: 2 runs of 2.

**Cause.** A newcomer joined the founding of most seeds, and the lost coordinators usually are that majority. Foundings only refused each other, and nothing told one that it had been replaced.

**Fix.** Each founding names its ancestors, and nodes exchange that when they start, when they are refused, and twice a second with the former addresses. [foundings](../foundings.md#which-founding-serves) has the rule and the options.

**Siblings.** Two forced recoveries from one parent both served, and now wait for an operator. An original could lose its nodes to a clone that had taken one of its addresses.
`status` advised `declare-lost` for coordinators that refused it: [declare-lost-takes-living](declare-lost-takes-living.md).

**Tests.** The stories in `staged/supersession.rs`, with the mutants `lineage-*`, and on real processes `a_dropped_history_that_boots_is_stopped_and_can_be_read_out_and_taken_back`.
Earlier stories erased the lost machines, or brought back only one.

**Wrong guess.** A stopped node first named only its own successor. The story of the rivals then got its status from a node of their parent, which did not say that anybody had to choose.

**Cost.** Identities and registers have format 7. A coordinator starts up to 300 ms later if a recent peer is silent.

**The limit.** While no node of either history can reach one of the other, the old one serves the clients that reach only it. No system could prevent that and survive two failures: to the old majority, the forced machines look just as they would if they were off.

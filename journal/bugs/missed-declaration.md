# missed-declaration

**As it stands:** fixed. Only voters count in the pre-vote, and from cluster version 10 nodes pass declarations on. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** Of three machines, C lost its disk, and was declared lost while B was restarting. With all three up again there was never a controller.
And after a power cut, a declaration was undone once each node that had heard it had restarted.

**Cause.** A, which knew, could win with B alone. B needed three votes, but its pre-vote counted C's answer, although C could not vote. So B stood once a second, always failed,
and each time made A give way. Declarations were only in the memory of the nodes that the command had reached.

**Fix.** The pre-vote counts only coordinators that have caught up. And when a node looks for the controller, it and those that it asks exchange their declarations, if they have the same
cluster state. One about a machine that a controller has heard from since is not passed on. Status on a machine that was declared lost says so, where it took the others' refusal for silence.

Declarations are still not stored, because an old disk would bring back one that has expired. If all nodes restart at once, the command must be given again, and the guide says so.
The model check has no pre-vote, and already lets every node know of a declaration, so it is unchanged.

**Tests.** `staged/incidents/declared_lost.rs`, where three stories failed before. The simulator's operator repeats a declaration for as long as status asks for it, which hid both.

**Cost.** One field in `FindController`, and one in its reply.

**Second reader.** Read for a declaration that outlives its machine's return. It spreads only between nodes of one revision, and each forgets it with the next generation, so it cannot reach a log that was recruited later. Nothing was found.

# old-disk-blamed-for-silent-machine

**As it stands:** fixed. With one old disk and one machine gone, `status` called a folder one of another run, and never named the machine.

**Found by** the simulator, on seeds 1799511284057144 and 810002368 of 262b3e54: about one seed in ten thousand. [The rule of runs](../runs.md) had brought it in.

**Cause.** An old disk believes in a run that it has missed only once enough of that run's coordinators and logs have answered or been declared lost.
`status` put its advice on other runs before that on silent machines, so an operator who followed it never declared the machine lost, and the cluster stayed down.

**Fix.** It first names the silent coordinators, and the later run's silent logs.

**A wrong guess.** Asking a moved disk at its new address was built and dropped: with three coordinators, the cluster [needs that declaration anyway](moved-coordinator-is-needed.md).

**Test.** `status_first_names_a_silent_machine_that_could_vouch_for_a_run`. Its first form failed without the fix.

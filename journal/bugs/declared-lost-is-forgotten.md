# declared-lost-is-forgotten

**As it stands:** open, and its cause is not established. After a change of controller, a machine that was declared lost can be expected again. `status` then lists it, and `salvage load` refuses on its account. Nothing is lost.

**Found by** `ledgerline-sim --seed 770012147` and `--seed 1799597699364565`, at 208e7036. That is two of about 26,000 fresh seeds, so **it should fail about one run of CI in five.** No story shows it yet.

**What is known.** In the first seed, two machines are destroyed at 0.3 s and declared lost at 3.25 s. Controllers change at 3.7, 5.4 and 28.5 s. At 47 s the status has both as `unheard`, and no machine as declared lost.

| tried, and not kept | result |
|---|---|
| The controller keeps a declaration while the stored list of nodes names its machine | Both seeds ran as before, to the same hash |
| `salvage` passes over an unheard node that is neither in `missing` nor a server in use | The same. So they are in `missing` or in use, or the status waits for something |

Look next at how a node enters `Roster::unheard` and `Roster::missing` again, and whether the declaration reached the controller at all.

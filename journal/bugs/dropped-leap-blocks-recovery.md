# dropped-leap-blocks-recovery

**As it stands:** fixed. Once a forced recovery is over, no position from before it is reported or remembered.

**How it showed.** After a forced recovery, the next ordinary one waited for ever, and said that more disks were lost than the cluster can survive. No data was lost.
The dropped commits had to include a leap of over nine years, as in an import or a restore. A store that had them was stopped so that the forced recovery could go on, or came back during a later recovery.

**Cause.** An ordinary recovery refuses to end below any position that a node has reported, even one that is down by now. Positions compare by version, and the dropped leap is above the new history.

**Fix.**

- A node marks its stores as *inherited*, by two empty files, before it moves to a forced founding (now [its header](../store-identity.md) says so instead). A store loses its mark, durably, before it applies a batch of the new history.
  Once the forced recovery is over, a marked store reports no position.
- The controller that forces a recovery forgets the reports that are beyond its leap. A successor never hears them.

The check is as strong as it was. A position from before the forced recovery was either kept, and so is below every later end, or was dropped at the operator's word.
It knows only what the controller has heard: see [recovery-outruns-stores](recovery-outruns-stores.md).

**Sibling.** A log of the forced generation that came back reported the dropped watermark from its disk, with the same effect. It now leaves that generation out.

**Wrong guesses.** To ignore stores that are down, or that have applied nothing since they started. After a power cut, those are the only witnesses that the logs have gone back.
To have the forced recovery leap past what it has heard of does not help with a store that was off. And a position cannot be judged by itself, since the new history may leap too.

**Tests.** In `staged/histories.rs`: the three `..._whose_dropped_history_had_leapt_holds_up_no_...`, and for the check itself, `stores_still_keep_a_recovery_from_shortening_the_history_after_a_forced_one`, with the mutant `history-store-stays-inherited`.

**Cost.** Two empty files in a data folder, which 3cd6cf4 ignores. No format or message changes. A node that joins the forced founding while it runs 3cd6cf4 gets no mark.

**Second reader.** Read the marks against a crash between any two steps, and against quarantine, and found nothing. The story of the check had been changed to avoid a race, which was a bug of its own. It cuts the power of all machines again.

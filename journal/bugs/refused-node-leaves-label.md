# refused-node-leaves-label

**As it stands:** fixed. A node that was two releases from the cluster version exited, but first made one empty file in a folder of 3cd6cf4. It is promised to change nothing.

**How it showed.** On real processes, in `scripts/check-promises two-releases` at 2b590f4.

**Cause.** The fix of [leftover-files](leftover-files.md) wrote the label as the identity was loaded, which is before the cluster version is checked.

**Fix.** The label is written after that check (`node/identity.rs`).

**Test.** `a_release_that_is_refused_leaves_no_label_in_the_folder` failed before. The scenario now holds, on the same seed. The earlier tests began with a folder that had its label.

**Cost.** None.

**Second reader.** `two-releases` held at ce14c02, on a fresh seed. By reading, the check comes before the identity and the label are written, and a folder that was accepted still is.
A damaged folder can still gain a file first: a missing twin of `identity` is made anew, empty, and a bad block in one leaves `sector-test`. Nothing that was there is changed.

# large-sectors

**As it stands:** fixed. Value files and logs ask the kernel what a direct request must be aligned to (`statx`), and write whole sectors.

**How it showed.** On XFS with sectors of 16 KiB, a cluster was healthy until its first value of 256 bytes. Then every node had "DISK ERROR: Invalid argument".

**Cause.** Value files were written directly in units of 4,096 bytes, although their reads already used the kernel's alignment.

**Two more of its kind.**

- A store that was copied to a disk with larger sectors was called corrupt. Its value files may end inside a sector, and a read wanted the whole of that. Now it wants only the records.
- A log's direct write was refused there too, and went through the kernel's cache. That worked, but wrote the sectors of acknowledged commits again, which the padding is there to prevent.
  Now a log pads to `File::block_bytes`.

**Not chosen.** Falling back to the kernel's cache, as the log did. It hides the refusal and keeps the hazard.

**Tests.** `engine/tests/sector_sizes.rs` and `runtime/tests/folder.rs`, on loop devices with sectors of 512 B, 4 KiB and 16 KiB.

**Cost.** None up to 4 KiB. Above that, each write of a log takes at least a sector. No format has changed: readers never knew the padding's size.

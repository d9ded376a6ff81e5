# idle-logs-read

**As it stands:** fixed. A log takes from the disk just what it checks, and nothing once it keeps no batch there. That is within 40 s of the last commit, unless storage is behind or a hold is in force.

**How it showed.** Four logs read 63 to 70 MB/s from the disk after a load had ended.

**Measured** in `/proc/PID/io`, over five nodes with 256 MiB each, after 225 MB of commits. One run each, in MB/s.

| seconds since the last commit | asked for | from the disk, at 7f152596 | now |
|---|---|---|---|
| 0 to 30 | 32 to 35 | 65 to 73 | 32 to 34 |
| 30 to 40 | 5 to 6 | 10 | 6 |
| from 40 | 0.07 | 0 | 0 |

**Cause.** Half was the kernel reading ahead. `read_uncached` went through the cache and emptied it after each megabyte, so what had been read ahead was read again. It is now a direct read.

**Wrong guess.** That the reads never end. The other half is the [read-back](unread-log-damage.md) at its least rate, 8 MB/s a log, of the 30 s of history that logs keep. It ends when that is trimmed.

**Not chosen.** To read that history less often, or to skip what storage has. Clients learn the fate of their commits from it, and a new hold may begin in it, so it is among what a log must keep.
The [time in which damage is found](../../docs/runbooks.md#a-damaged-or-lost-log) would have had to grow.

**Test.** `an_uncached_read_takes_from_the_device_what_was_asked_for_and_no_more` counts a loop device's reads. Before, it saw 41 MB for 16.

**Left.** A file system without direct I/O still goes through the cache, and reads ahead.

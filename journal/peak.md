# The peak with default settings

**As it stands:** a large cluster keeps a quarter of its roles, and gets them all in a surge. The first run on 120 machines did 235,000 of 250,000 saves a second.

## Questions for 120 machines

One machine of 32 cores carries a sixth of the peak, and its roles never part, since they share cores. So only separate machines can say:

1. Do the defaults follow 250,000 saves a second from a cold start, with TLS and a backup?
2. What binds a save's time there: the sequencer's messages, the rounds' intervals, or the slowest of many hosts?
3. How long do commits pause when machines lose power at that rate, and is anything lost?

The scripts, and a backup to several sinks, are first tried on 18 machines.

The first run showed that logs, the backup and one proxy fell behind. The second asks whether the changes for those hold the peak for ten minutes, and has the power cuts.

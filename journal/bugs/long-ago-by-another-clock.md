# `restore --at 10s` loaded a cut of 30 s ago

- **Found by** a model testing the fixes to backups.
- **How it showed.** All clocks were once 20 s fast. Later, `--at 10s` restored far fewer payments than had been acknowledged by then.
- **Cause.** [An earlier fix](cut-dated-by-a-clock-that-stepped.md) dated cuts by the cluster's clock, which stays ahead after a step back. "Ago" was still counted from the machine's.
- **Fix.** While the cluster's clock is over a second ahead, each cut gets an empty object that names both times. "Ago" is turned into the cluster's time by those.
  The machines' time is the later of the box's and the command's, since one slow clock must not let a later mistake into a restore. The objects' own dates would have needed no format, but rest on the store's clock alone.
- **Test.** `SeriesOfCuts.IsFoundByHowLongAgoItWasThoughTheClustersClockIsAhead`.

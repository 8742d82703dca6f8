# Open: a split of hundreds of MB stops both halves, and may not end

**Found by** a model testing the core.

**How it showed.** With no fault, on a busy machine, small processes waited 18 and 26 s while one process of 200 MB moved over links of 1 Gbit/s. With a group of 640 MB both halves were still stopped after 60 and 90 s, and boxes were taken out in turn. Shards with 300 MB of kept output cost 8 and 14 s when a box was added.

**Cause.** The node gives its lane the whole seed at once. The lane is taken out as stuck while it copies that, and the next primary sends the seed from its beginning. Kept output does not count towards a shard's size, so such a shard is not split while it is small.

**What a fix needs.** None was tried, for lack of time. Handing the seed to the lane a window at a time would end the going round. A bound of 5 s needs the state to be copied before the processes stop.

**Test.** `KnownBugSplits.AHalfThatIsLargeForItsLinkPausesNobodyForFiveSeconds`, which is expected to fail. Some inputs are still unanswered when it ends. It shows the pause, but not the stuck lane, since a simulated turn takes no time.

# Open: converting one large state can stop its shard for over 5 s

**Found by** the model that fixed deploys. One process had 220 MB of small structs, and the deploy added a field to them. At a load of 75 to 91 on 32
cores, its neighbours waited 24 s, and the command gave up with nothing switched.

**Cause.** A state is converted in one step of the log, on trial and again at the switch. That took 3.4 s of processor time, and 5.9 s to remove the
field again. A check that outlasts the gateway's 10 s is then begun afresh by the command.

**Fix.** Converting in one pass where fields keep their order gave those figures, which is not enough. The cure is to convert beside the log while
only that process waits, and a hook cannot be run in pieces.

**Test.** The expected failure `KnownBugLargeState.IsConvertedWithinThePauseThatIsPromised`.

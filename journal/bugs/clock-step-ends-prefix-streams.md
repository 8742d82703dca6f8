# A step of the clocks by 30 to 35 s ended prefix streams

**Found by** a model testing the gateway.

**How it showed.** The stream ended though its reader had kept up. A step of an hour did no harm.

**Cause.** The lease is 30 s, and only a silence of over 35 s was excused.

**Fix.** From protocol 8, at most 5 s of a silence count against a reader that read just before it.

**Test.** `ConsumerStreams.APrefixStreamOutlastsAStepOfTheClockButNotItsReader`.

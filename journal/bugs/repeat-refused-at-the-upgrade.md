# A true repeat could be refused just after the upgrade

**Found by** a model testing the fixes of repeats.

**How it showed.** A box was cut off for 0.2 s across `tandem upgrade`. It answered 422 to a repeat that had `1e3` or `-0.0` in it.

**Cause.** Under protocol 7 a gateway sends only the former digest, and the shard held the new one.

**Fix.** That code is deleted, since 0.6.0 [never speaks protocol 7](../opening-old-data.md).

**Test.** None, as no cluster of 0.6.0 can be in that state.

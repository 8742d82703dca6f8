# A process that is not deterministic did not park if its primary changed

**Found by** a model testing digests: [one of 300 runs](../digests.md#the-second-byte) of `InARecord.*` raised the alert and parked nothing.

**Cause.** A primary judged only differences from its own term. After a take-over, the copies that had named the process compare themselves with the new primary, and can no longer name it. One of the two accusers is usually the new primary itself.
That this explains the one run is still inferred.

**Fix.** A new primary notes what its own copy and the others found against the earlier digests. If two name the same process at the same entry, it parks that.
A verdict may so be logged twice, which does nothing to a parked process. An operator who resumes it before the copies are repaired, amid a take-over, may see it park again.

**Test.** `OneProcess.OneThatIsNotDeterministicParksThoughItsPrimaryDiesBeforeTheVerdict`.

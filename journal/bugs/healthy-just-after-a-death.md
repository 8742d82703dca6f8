# Open: the status says healthy just after a death, and while a stuck shard is idle

**Found by** the models that wrote that code, which noted it as a limit.

**Cause.** A box that was heard within the last second counts though it does not answer. A shard counts as stuck only once it leaves a request
unanswered.

**Fix.** None was tried. Wanting an answer from every box would make the verdict flicker on a busy fleet.

**Test.** `KnownBugStatus.IsNotHealthyInTheMomentAfterADeath`, which is expected to fail.

# A member that caught up over two splits was reported as differing

**Found by** the simulator, on seed 11024578.

**Showed as** a divergence in the figures, and the alert "its parent's half is not at hand". The copy was fetched again, and nothing was lost.

**Cause.** A node keeps only its latest half. The lane heard of the first, and ordered it handed to the child, but by then the node had run the second split.

**Fix.** A half is not offered once the log has a later split. The child has saved by then, so its copy fetches a snapshot.

**What failed.** Six versions of a story never hit the moment: the second split must fall in the node's very next turn.

**Test.** `NewPrimary.GivesAChildNoHalfOnceTheLogHasTheNextSplit`, and the seed.

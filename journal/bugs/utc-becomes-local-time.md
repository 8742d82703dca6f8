# A time in UTC became a local time with no hook

**Found by** a model testing deploys. The deploy was accepted, and the end of a curtailment moved by two hours.

**Cause.** A time's description left out its clock.

**Fix.** A module now remarks on every clock but the system's. Units and fingerprints stay, since older modules, boxes and clients compare them. So a
module built with 0.5.0 still matches either clock, which the manual says.

**Test.** `ChangedState.ATimeInUtcDoesNotPassForALocalOne`.

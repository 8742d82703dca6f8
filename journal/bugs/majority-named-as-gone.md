# Open: a majority that is wrongly named to `recover` serves on

**Found by** the models that wrote that code, which noted it as a limit. There are then two clusters.

**Cause.** Neither side can tell a cut from the other's death.

**Fix.** None exists. Three boxes of five must serve when two die, and `recover` must let two go on when three are destroyed. Under a full cut each
side sees exactly one of those cases.

**Test.** `KnownBugSeats.AMajorityThatIsWronglyNamedAsGoneStops`, which is expected to fail.

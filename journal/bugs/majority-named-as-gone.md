# A majority that is wrongly named to `recover` serves on

**Found by** the models that wrote that code, which noted it as a limit. There are then two clusters.

**Cause.** Neither side can tell a cut from the other's death.

**Fix.** Nothing can stop it. From protocol 9 on the rest become a new cluster, and the majority keeps its own ([naming-boxes-as-gone.md](../naming-boxes-as-gone.md)).

**Test.** `NamedAsGone.AMajorityThatRanOnKeepsItsClusterAndTheRestAreANewOneThatIsHeld`, and with an operator's etcd `OperatorsEtcd.HoldsBothMapsWhenAMajorityIsNamedAsGoneAndRunsOn`.

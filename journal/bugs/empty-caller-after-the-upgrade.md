# A handler could get no caller just after the upgrade

**Found by** reading the code. It was never seen on a running cluster.

**Cause.** A box logs the caller only once its map shows protocol 9. An input over HTTP was safe, because it names the module that read it, and a shard with a later module leaves it to be sent again.
A binary input that needs no conversion named none. A module that reads its caller could also be deployed before the upgrade, and then got none at all.

**Fix.** Such a module is refused until `tandem upgrade`, and every input without a caller names its module. A box that has not heard of the upgrade knows no module that reads the caller, so none gets its inputs.

Having the shard turn away every input without a caller was rejected. It is a new rule of replay, and the test kit and the simulator send such inputs on purpose.

**What remains.** Mail that a parked process kept from before the upgrade has no caller, since none was logged. Two tokens that sent the same input left the same bytes, so no rule can tell which it was. From protocol 11 on, a resume of such a process is therefore refused if the module reads callers, until `--caller` names one (`OldMail.*`). Only a gateway's resume is checked, since the test kit's inputs never have a caller.

**Tests.** `MixedCluster.AModuleThatReadsItsCallerWaitsForTheUpgrade`, and `Catalog.KeepsAnInputWithoutACallerFromModulesThatItHasNotHeardOf`. No test holds a real box's map back.

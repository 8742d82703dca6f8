# A listed input meant its opposite after a deploy

**Found by** a model testing the operator's tools. `tandem inputs` listed `{"to":"closed"}` as `{"to":1}`. A deploy had renumbered the enum, so sending that again opened the switch.

**Cause.** Numbers were those of the module that had made the message. `replay --json` mixed numberings in the same way.

**Fix.** `inputs` gives names, since its lines may go to another cluster. `replay --json` keeps numbers, which programs read, and gives all of them as the running module has them, as the HTTP interface does.

**Test.** `PlantCluster.NamesEnumeratorsCallersAndDeploysAndCatchesMistypedNames`.

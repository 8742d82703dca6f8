# An export that a deploy overtook had two numberings of one enum

**Found by** a model testing backups. It ended whole, and `"position":1` stood for both open and closed switches.

**Cause.** Each page was numbered by the module that ran when it was converted.

**Fix.** A scan keeps the numbering with which it began. With `fields` the shards write the JSON, and do not say by which module, so there a deploy
breaks the scan off.

**Test.** `Deploys.AScanThatADeployOvertakesHasOneNumberingOrBreaksOff`.

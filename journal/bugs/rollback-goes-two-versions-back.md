# A rollback went two versions back

- **Found by** a model testing deploys.
- **How it showed.** Just after the third deploy had returned, `POST /v1/rollback` to a box with a stalled disk brought back the first module.
- **Cause.** The box took the previous module from its own map. It also checked a deploy's enums against the module that this map called current.
- **Fix.** An order carries the modules that it was worked out from. If the shards' check shows that they run another, nothing begins, and the answer is 503, or 409 if the box has heard of that deploy by then.
- **Test.** `Commands.ARollbackIsNotBegunFromAMapThatMissedADeploy`.

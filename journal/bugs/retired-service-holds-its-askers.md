# A service that was removed with a full quota held its askers for good

- **Found by** a model testing connectors.
- **How it showed.** The operator removed a dead service, and deployed a module without it. The asker's asks of 15 s had not timed out after 45 s, and it took no input.
- **Cause.** Only a gateway's request for calls has a shard drop those that have expired and let their askers go. No gateway asked for a service that was neither declared nor set.
- **Fix.** A gateway asks for each service that any of the cluster's modules has declared. That needs no new protocol, and holds after a restore too.
- **Cost.** A retired service costs each shard a request every 5 s, as an idle one does.
- **Test.** `Services.ThatAreRemovedAndDroppedFromTheModuleLetTheirAskersGo`.

# A deploy that changed the type of a call's name gave the call another key

- **Found by** a model testing connectors.
- **How it showed.** `idempotency_key` became an optional string, and one invoice was paid twice.
- **Cause.** The key is a hash of the field's encoded bytes, which depend on its type.
- **Fix.** From protocol 10 on, a shard lists at each deploy the type that each request's name had, and backups keep the list. A name is hashed in the oldest listed type that can hold it. One that fits none keeps its own bytes,
  with a mark if those are another name in an older type, as when a new enumerator takes an old one's number. A request that is renamed inherits its list. Before the upgrade, the gateway refuses such a deploy of a new module.
- **What was rejected.** Hashing a form that does not depend on the type changes the key of every invoice that 0.6.0 paid under an optional or a number. Refusing such deploys for good would freeze an enum that is used as a name.
  Deriving the list from the modules that a shard has run fails in a restore, whose cluster has first run a module of its own.
- **Cost.** After a deploy, a named call converts its name once for each listed type. A cluster that never ran the earlier type gives the later type's keys.
- **Test.** `CallKeys.ANameKeepsItsKeyWhenADeployChangesItsType`, and the three after it.

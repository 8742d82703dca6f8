# A deploy passed, and its hook never ran

**Found by** a model testing types that move between C++ and TypeScript.

**How it showed.** A hook that summed a `Store` into a new field left 0 for 300. A message's hook that turned "high" into "critical" was skipped, so the highest alarm arrived as a lesser one.

**Cause.** A hook is chosen by an exact match, and matching by name took over in silence when there was none. The first hook's fields were in another order. The second's two types had one fingerprint, so nothing was converted.

**Fix.** The gateway refuses a deploy that brings a new hook which would not run (`module/schema/precautions.cpp`). `--drop` with the name of the hook's struct passes it by. No replay depends on this, so it holds before the upgrade too.
The test kit has no gateway, and at first still passed such deploys. It now applies the same rules.

| Option | Verdict |
|---|---|
| Match a hook's fields by name | An old hook would run again on states that have moved on |
| Refuse such hooks in the build | It would refuse unchanged source, and a build does not know what runs |
| Put a string's choices into the fingerprint | Waiting messages bear the old one |
| **Judge only the hooks that the running module lacks** | Chosen. A rollback is spared, since its hooks were written for another time |

**Test.** `Precautions.ANewHookForAStateMustRun`, `.ANewHookForAMessageMustHaveOneToRunOn` and `.AHookThatHasHadItsTurnStopsNeitherADeployNorARollback`.

# The new rules for deploys refused two sound changes

**Found by** a model testing those rules. No release had it.

**How it showed.** Adding an enumerator was refused if a spent hook's struct held that enum. Adding `unknown = 0` was refused though messages held the enum only in an optional and a vector.

**Cause.** A hook counted as new if any type inside it had changed. An element has no default, and that was read as a default of 0.

**Fix.** A hook is not new if the running module has one whose struct has the same name and field names. Only a field has a default.

**Test.** `Precautions.AnEnumMayChangeInAnOptionalAListOrASpentHook`.

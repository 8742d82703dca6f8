# Four kinds of enum changed their meaning in a deploy

**Found by** a model testing deploys. An enumerator was put in front of an enum that lay wholly above 1,023, one that began with an alias, one that
saw a generic `operator|`, and one of flags with a named mask. Each deploy was accepted, and the stored value meant something else.

**Cause.** The first was not described at all. The compiler gives only the first name of a number. The third was taken for flags, and the fourth was
not.

**Fix.** A module now remarks on an enum of which it found no enumerator, and the comparison of debug information covers those, and aliases that part
from their first name. A named value goes by its name unless both enums change as flags do. Where the two readings differ and either could be right,
the deploy is refused.

**Test.** `UndescribedEnumerators.ChangeTheirMeaningOnlyOnRequest`, `Enums.AnOperatorForEveryEnumDoesNotTurnAPlainOneIntoFlags` and
`Enums.AUnionOfFlagsDoesNotKeepItsNumberWhileTheyMove`.

Two suggested cures were not taken. Describing the far enum with an empty list would make boxes of 0.5.0 refuse inputs that the others accept.
Matching every named value by name would give a value that happens to be `all` each new flag.

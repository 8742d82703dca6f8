# Open: a package that fills a cache parks its process

**Found by** a model listing the limits that the manual admits. zod does so, until the program names it with `scratchPackage`.

**Cause.** Every event begins with the engine as it was after loading, and [a write that would be forgotten is an error](../typescript-forgetting.md). A cache may be forgotten, and a counter such as lodash's `uniqueId` may not.

**Considered, and not built.**

| Cure | Why not |
|---|---|
| Forget whatever a package writes | The counter would give each event the same id, in silence |
| Forget only additions to a collection | A package that drops repeats adds to a set in just that way |
| A list of known packages | It would hold only for the releases that were read |

**Test.** `KnownBugPackage.ThatFillsACacheWorksUndeclared`.

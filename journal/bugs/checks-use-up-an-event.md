# Open: the checks of 0.6.1 used up events that 0.6.0 could run

**Found by** two models testing TypeScript's new checks. Rebuilt programs parked with "the event did more work than TypeScript may do in one event".

**Cause.** The checks burnt the program's fuel, in three ways.

| The program | The work | Now |
|---|---|---|
| About 160 calls of `ctx.state` over 1,000 rows | Each call looked at every object for getters, aliases and the order of its keys | Those looks burn no fuel, and each `ctx.state` gets back what its digest costs. Each order of keys is worked out once for all its objects, to limit the time that this adds |
| 600 calls that each store `rows[i]`, or 200 that each store ten rows | Each listed all the rows, to find its way to one | The engine's `indexOf` finds it |
| Hundreds of rows with no `id` are dropped and then changed, while others stay | Each was compared with every other | The array is indexed by the first fixed field, as it was by `id` |

These are the most calls of `ctx.state` that one event could make over 1,000 rows, to within three:

| Each row has | 0.6.0 | Before the fix | With its keys' order kept | Now, either way |
|---|---|---|---|---|
| Two numbers | 658 | 560 | 470 | 662 or more |
| Six numbers | 232 | 212 | 173 | 232 or more |
| Six strings | 134 | 125 | 109 | 134 |

A higher limit for every event was not chosen, since it would bring each endless loop nearer to the node's own limit of one second.

**Cost.** An event that spends all its fuel on such calls takes longer than in 0.6.0. With kept orders it took 0.26 to 0.59 s on a crowded machine, where 0.6.0 took 0.24 to 0.41 s. With five times as many threads as cores it took 1.3 s, with or without them.

**What stays.** The search for a stored object's copy still burns fuel, and so does the way to one that lies deeper than a list's item, as in `rows[i].item`. See [the cost of the watch](kept-alias.md).
So do the check for a locale in each `localeCompare`, and [the digest](changed-past.md) of each message that an async handler sends. A sort of 16,000 names and 800 sends of 1,000 rows ran in 0.6.0, and now park. So does one `ctx.state` that stores an object of 200 rows under 2,000 keys. With 1,000 keys it runs. No fix was tried for those.
Nor for a handler that stores a growing list again and again, as in `p.rows = [...rows]`. Each call notes every row in the journal. With a wait after each, 150 rounds took 27 times as long as in 0.6.0, and 450 parked.

**Test.** `tests/typescript/sound.test.ts`: "as often as 0.6.0 could", "eight hundred objects", "ten at a time" and "five hundred objects with no id". `KnownBugWorkLimit.*` shows the sort, the growing list and the 2,000 keys.

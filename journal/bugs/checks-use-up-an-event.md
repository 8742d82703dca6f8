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

## Three more programs

Each of these ran in 0.6.0 and still parked. The figures are the most that one event could do, to within 1%.

| The program | The work | The fix | 0.6.0 | Before | Now |
|---|---|---|---|---|---|
| Names that are sorted with `localeCompare` | A wrapper in JavaScript looked for a locale in each call | The engine looks, for all ten methods that take a locale | 21,700 | 11,800 | 21,500 |
| Messages of 2,000 rows | For [its digest](changed-past.md), each was written again and read back into the engine | The bytes that were sent are hashed, without the engine. The hashes are the same | 913 | 335 | 898 |
| Keys under which one object of 200 rows is stored | It was copied and compared once for each key | Its places share one snapshot and one comparison | 3,900 | 1,400 | 3,500 |

No rule about stored objects changed.

**Why the checks are not simply free.** That was tried twice, on a crowded machine, and each time it let an event pass the node's limit of one second.

- With a digest that burnt nothing, an endless loop that emits lists of booleans ran for 1.6 to 1.8 s, where it had run for 0.9 s. Writing a plain item burns only two units, and hashing it takes longer than writing it.
  So the digest still burns fuel for such items, for long texts, for the names of enumerators and for absent fields. An event can send 7 million plain items, where 0.6.0 could send 14 million.
- With ample fuel given back for each `ctx.state`, 400 rounds of a growing list in one event ran for 1.0 to 1.4 s. 0.6.0 took 0.05 s.

## Dropping outdated notes, which was undone

A list may be stored again and again, as in `p.rows = [...rows]`, with a wait after each round. Each call notes every row in the journal, and each event replays all those notes.
We let a note leave the journal when its object was stored in that place again. After 60 rounds of a growing list the journal had 60 notes for 1,830, and 450 rounds ran. So did 80 rounds of 1,000 rows.

But a deploy can make two objects of one, as by turning `const twin = parcel` into `{ ...parcel }`. The first then had no note, and on a real cluster a change to it was lost with no parking.
A note does not say whether the later call replaced the earlier copy, moved it or added to it, so no narrower rule is safe. "Were one before a deploy" in `sound.test.ts` guards against that loss.

## What stays

- A list of 1,000 rows that is stored after each wait parks in its 18th round, and 0.6.0 ran 80. A list that grows by one row parked at its 188th, after 23 s, where 0.6.0 did 300 in 1.6 s.
- With no wait between its rounds, the growing list parks after about 160, and 0.6.0 ran 990. Each call works out the way to every row, which burns about 2,000 units for each, where loading and saving the row burns 60.
  Skipping the rows that are already watched is not safe: the watch goes by when each was last stored, and would excuse more lost changes.
- The search for a stored object's copy burns fuel. An object of 200 rows that is changed and stored again can have about 700 keys, where 0.6.0 allowed 2,000.
- So does the way to an object that lies deeper than a list's item, as in `rows[i].item`. See [the cost of the watch](kept-alias.md).

**Test.** `tests/typescript/sound.test.ts`: "as often as 0.6.0 could", "eight hundred objects", "ten at a time", "five hundred objects with no id", "sixteen thousand names", "eight hundred times" and "two thousand keys".
`KnownBugWorkLimit.*` shows both lists and the changed object.

Since 0.7.0 [objects have a real identity](../shared-objects.md), and the checks that this page describes are gone.

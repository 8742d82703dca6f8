# Checking the fixes of 0.6.1

Six models that had written none of the fixes read them, and tried to break them on real clusters. They made 40 finds. About half were caused by a fix, and most of the rest were other cases of a bug that a fix had claimed.
Their storms of faults gave no wrong answer. Nearly every find came from reading one change.

| Part | Commit | Finds | What held |
|---|---|---|---|
| The core | 24046e2f | 6 | 16 storms with about a million inputs, 2,100 scans and 23 restores. Three rolled from 0.6.0. The record was checked against promises 1 to 6, 8 to 17 and 19. The machine was too busy to judge pauses |
| TypeScript, services and Kafka | 24046e2f | 12 | 3,144 invoices were each paid once, through an upgrade, six deploys, 15 kills, a split and a restore |
| The operator's tools | 24046e2f | 5 | A roll from 0.6.0 and back, 27 outages of an etcd over TLS, two sites, and 16 revocations amid faults |
| The bridges | c9fbd7eb | 3 | 5,627 commands and 7,054 readings through 69 faults |
| Deploys and the status | c9fbd7eb | 7 | Five storms of slow timers and broadcasts, and 30 erasures with late answers |
| Cuts, links, secrets and replays | 6fa84eb7 | 7 | 3,305 consistent cuts and 400 right replays amid faults, splits and upgrades |

Each find has its entry in [the list of bugs](README.md#bugs-that-061-fixes). The fixes for these finds have had little testing by others, or none.

## Six more models

Three tested f08e0b2f, and three the fixes that followed. They made 40 finds, and nine of those were caused by a fix that was under an hour old. Again no storm of ordinary faults gave a wrong answer.

| Part | Commit | Finds | What held |
|---|---|---|---|
| Clients' records against the promises | f08e0b2f | 3, all through `recover` | 52 storms, some with a roll from 0.6.0. Promises 1 to 10 and 12 to 19 held, and 11 for tokens. The longest wait was 4 s on a crowded machine, and 6.9 s where processes were parked on purpose |
| A new application in TypeScript | f08e0b2f | 13 | 11,901 payments and 125,740 ordered inputs, through 47 faults and 12 deploys |
| The operator's tools | f08e0b2f | 7 | Two sites, tokens across versions, an etcd over TLS, and blackouts during splits and restores. Memory levelled off over 40 kills, but [not over 300 deploys](bugs/deploys-keep-their-modules.md) |
| Broadcasts, links and cuts | 1b5d24c3 | 4 | Six storms, two of them half rolled. The fixes to deploys were only read |
| Access, erasure and consumers | An early form of 86a05cf2 | 6 | Erasing beside a box that lags, sealing through a change of keys, and full backlogs through splits |
| TypeScript's fixes | The same | 7 | About 40 deploys over many waiting handlers, amid kills, splits and backups |

The fixes for the last three's finds were checked only with their scripts.

Of 79,777 new simulator seeds from 11,000,000 at afd7898c, eight failed, against five of 131,491 for 0.6.0. Five waited 5.1 to 11.7 s: 11000685, 11017328, 11020355, 11067402 and 11067727.
In 11005033 and 11056169 a copy was given up over a fault that all share, and the first of those came from [the limit on slow inputs](bugs/slow-inputs-stop-a-shard.md). In 11024578 a split's child fetched its copy again. None gave a client a wrong answer.

## Seven more

Three tested 0fe9ca6c for an hour, and four the fixes that followed for half an hour. Again their storms of faults lost nothing.

| Part | Commit | Finds | What held |
|---|---|---|---|
| Clients' records against the promises | 0fe9ca6c | 7, none with a fault | 35 storms, twelve with boxes of 0.6.0. The check left out the clients' libraries, the bridges, TypeScript, buckets and security |
| A new application in TypeScript | 0fe9ca6c | 17 | It matched Node over a million events and 646 deploys |
| Connectors and the operator's tools | 0fe9ca6c | 14 | Nine storms with a roll, recoveries and restores. They counted the repeats of `kafka out`, up to 1,345, and did not judge them |
| The runtime's fixes | 71c569f4 | 5, of which a fix had caused 3 | Clock steps amid faults, which event parks, and timers against replies |
| Erasure and access | 71c569f4 | 7, and 1 | Four storms, and an upgrade with clients of 0.6.0 and 450,000 inputs |
| Deploys and connectors | 71c569f4 | 9, and 6 | About 120 deploys in each language, through a roll, splits and backups. Kafka was a mock |
| TypeScript's fixes | About 5e4ad4c9 | 24, and 20 | Each deploy of unchanged source over 0.6.0, with handlers waiting |

Nearly all of TypeScript's new faults came from rules that guess which stored object is a copy of which. The fixes for the last four's finds were checked only with their scripts.

Tracing single seeds paid better than running more. Waits that had passed for overload hid [retries that filled the log](bugs/retries-fill-a-full-log.md) and [a verdict that waited for a laggard](bugs/verdict-waits-for-a-laggard.md), and five more seeds showed faults of splits.

| Commit | New seeds | Failed |
|---|---|---|
| 0fe9ca6c | 103,491 | 9, none with a wrong answer |
| 5e15dac5 | 88,711 | 12. Two lacked an acknowledged input, and the one that was traced came from [a misplaced parking](bugs/park-hits-another-event.md). Six read an empty state |
| About 71c569f4, with uneven handler times on every seed | 47,419 | 24. Nineteen waited 5 to 8 s, and those that were looked at had tight windows. One sound box was replaced. In 14039873 a record bore the time of a box whose clock had stepped back at the founding. Those two were not traced |
| d274ed32 | 37,602 | 1, which is fixed |

## Six before the release

| Part | Commit | Finds | What held |
|---|---|---|---|
| Clients' records against the promises | 373099f5 | 3, one [a loss that a fix had caused](bugs/viewer-acknowledges.md) | 26 storms with about 400 faults. A 27th hung, likely through its harness. Seven runs waited 6 to 18 s, on a machine too busy to judge that |
| The release | 373099f5 | 3, one of them as above | 15 rolls from 0.6.0, back and forward again, with 107,850 calls to services and 43,140 TypeScript handlers. The folders of e863c47, 8bf2345, cc92af2 and ba46442 opened whole, and the backups of the last three were restored |
| A new application in TypeScript, and the connectors | 373099f5 | 8, of which 7 were new since 0.6.0 | 21,891 answers as in Node, through kills, deploys, splits and restores |
| The fixes to erasure, consumers and `kafka in` | 017ae23b | 6, none caused by them | Storms of parts, refusals and large outputs, also in a roll |
| The fixes to TypeScript, `kafka out` and the vanguard | 5d531413 | 8, of which 6 were caused by TypeScript's. Four of those are mended | 21,626 inputs amid 133 failing handlers, and 4,900 records of two clusters |

The first three stopped after 30 to 58 minutes. Of 33,299 new seeds from 16,000,000 at 5d531413, none failed.

## The last eight

Three tested f243f209 for about an hour, and five what followed for half an hour. Storms of ordinary faults still lost nothing, and all the losses needed a restore, a recovery, a parked process, a cut-off caller or TypeScript.

| Part | Commit | Finds | What held |
|---|---|---|---|
| Clients' records against the promises | f243f209 | 5, three of them losses of a consumer's records | 30 storms with 414 faults and 59 restores. The storm that had hung after a restore did not in 45 more restores, so that was never traced |
| Clients, connectors and TypeScript | f243f209 | 8 | 374,127 Kafka records amid parking, and 364,508 inputs through the client libraries |
| The operator's tools | f243f209 | 3 | 15 rolls from 0.6.0, and 31 runs on the folders and backups of every earlier release |
| The fixes to erasure, ids and TypeScript | e89b5196 | 3, of which TypeScript's had caused 2. Those two rules were undone | 372 repeats of erasures through recoveries |
| The fixes to services and Kafka | eb2e8c65 | 8, none caused by them | 7,127 late answers through cuts, some in a roll |
| The fixes to recoveries | cd0dbc95 | 5, of which they had caused 4. Two are mended, and one touched no release | 432 resumptions after recoveries without a majority |
| The mends of those, and more of Kafka's | 0039240d | 3, of which they had caused 2. Both are delays, and stay | Recoveries beside an etcd that took 0.96 s for each request |
| Clients' records against the promises | 0039240d | None | Nine storms with 77,992 inputs and three rolls. The longest wait was 4.1 s. It left out `recover`, scale, the bridges, the client libraries and security |

One fix came after those, and was checked only with its test and its finder's script: that [a 503 of etcd's is no silence](bugs/knock-lost-beside-a-swap.md).
The last check also saw a zone's two boxes stay out for 9 and 17 s after several failures, with the reason that their zone was cut off, which it was not. That was not traced.

Of 100,000 new seeds at f243f209, [seven failed](bugs/failed-seeds-of-0.6.1.md), none with a loss or a wrong answer. Of 64,807 from 31,000,000 with the fix for one of those, none failed.

## The finders' scripts

Of the 201 scripts for bugs of 0.5.0 and 0.5.1, 200 held at 6fa84eb7. The other shows [what a restore cannot know](bugs/what-a-restore-cannot-know.md).

Of the 120 for 0.6.0, 116 held with a build of 69822c00 and the fix of 825baf46, without their extra flags. One more timed out on the busy machine, and held when it was run again. The other three showed pauses: a large output on narrow links, and two of [many waiting handlers](bugs/many-waiting-handlers.md).
Two of the 116 roll from the previous release, which is now 0.6.0, and so [prove less](checking-the-changed-tests-of-0.6.1.md).

With the code of 91dc76a9, all 120 held in one run, and again with `--control`, as did nine runs with extra flags. The same 200 of the older 201 held.

At 5d531413, 119 of the 120 held with and without `--control`, again with 0.6.0 as the previous release. The other often timed out while it opened 200 connections on a crowded machine, as it did with the build before, and held on quiet cores.
Of the older 201, 199 held. One shows what a restore cannot know. `saved_behind_mail` gave up in two of three runs on a busy machine, since a resumed process still answered 429 while it worked off 15,000 inputs.

At cd0dbc95, 112 of the 120 held on a crowded machine, without `--control`. Four lacked their S3 server, two had 0.5.1 as the previous release, and two timed out while they opened a hundred connections or more. All eight held with the last code, on quiet cores and with 0.6.0.

## What went wrong

- For a while no new backup could be restored, since a `const` overload lost to a fallback that was not `const`. The scripts of that change had last run before its final edit. The existing tests showed it at once.
- Many of the new tests were never run against the code without their fix. Where a bug has a finder's script, that failed before and holds now.

# Checking the changes and the changed tests of 0.7.0

Models that wrote none of the code had half an hour each on the records and moves, on inputs and upgrades, on Kafka and on TypeScript. They then read the changes to existing tests in their areas. Another read the remaining ones, and the fixes that came after those testers.

## What they found

| Area | Found | Fixed |
|---|---|---|
| Records | Quiet processes escaped `memory_bytes`. An erased timer's message could stay in memory | Both |
| Inputs | Keyed inputs were reordered after a lost refusal. A backup of a held cluster let timers fire that had been called off. Two tokens could lock each other out of a position, and still could after the first fix if shard 0 was silent | All |
| Kafka | A fenced part exited. A flag for added partitions stayed in force | Both |
| TypeScript | [Seven ways](bugs/objects-after-a-deploy.md) in which objects differed from Node's, six of them through a deploy | Three, and a fourth is now refused |

Nobody but its author has run `tandem migrate` on a real cluster. Also untried by a tester: late replies in C++, packed frames through relays, damaged journals under the new index, and the erasure of a live process with flat records. The fixes above were only read.

## Tests that now cover less

None hides a broken promise, as far as its reader saw. These should get their cover back.

| Test | What is no longer shown |
|---|---|
| `KafkaWrites.AreNotRepeatedThoughARecoveryHasChangedTheirIds`, deleted | `kafka out` across a recovery. A tester's run of that was exact |
| The `KafkaWrites` that stalled or failed Kafka at a bridge's start, deleted | That a new bridge outlasts those while it looks up its predecessor's progress |
| `HeldRepeat` | The purge after a repeat that got 503 from a held cluster |
| `Owners.ADeniedOrDifferentInputOrdersNoPurge` | The same under protocol 11 |
| `Cuts.ABackupRunsOnInAClusterOfAnotherSize*` | That a held cluster of protocol 10 holds back a kill |
| `orders.test.ts` | That an object's hidden notes go with its entry |
| `pasts.test.ts`, and the deleted tests of lost changes | What happens to a handler that 0.6 began |
| `Halves.HoldWhat*` | It compares with the product's own `shed`, and no longer with a seed |
| `KnownBugRepeatedErasure` | It asserts the cause, and no longer the loss |

`Spares.OneThatGetsNoCheckpointTakesItsOwnSnapshot` has a shorter patience, because a spare now waits much longer by design.

Two changes were undone. The test of late keys had been deleted with the old rules, though its bug is open. A test of a silent site had been replaced by a looser one after it failed; the product was fixed too, and the first test passes again.

## A calm death

`tandem bench --full --fault kill --seconds 15` ran in turn with 0.6.1 on a quiet machine of 32 cores, at 8e0a7293.

| | Cores | p99, ms | Longest wait, ms | Until the repair, ms |
|---|---|---|---|---|
| 0.6.1 | 14.1, 14.2, 13.7, 13.4 | 143, 74, 143, 160 | 225, 150, 198, 212 | 191, 162, 161, 164 |
| 0.7.0 | 14.1, 14.8, 14.0, 13.9 | 139, 238, 160, 123 | 191, 330, 215, 173 | 538, 490, 570, 557 |

Clients' waits are alike but for one worse run, whose cause is unknown. The repair is later because a silent box [now gets half a second](suspecting.md). The grid takes about 2% more cores.

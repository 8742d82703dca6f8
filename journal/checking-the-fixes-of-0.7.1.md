# Checking the fixes of 0.7.1

Each group of fixes went to a model that had not written it, with half an hour on real boxes. It also read the group's changes to existing tests.

## What the fixes broke

Nearly every group had broken something that 0.7.0 got right, and the groups' own new tests had noticed none of it. These are cured, but for one form of the kept receive, which is a known issue.

| Fix | What it broke | Entry |
|---|---|---|
| `erase` refused a type that no module has | `tandem upgrade`, which erases a made-up name to get new snapshots | [Erasures](bugs/erasures-miss-restores-and-places.md) |
| Each backup told the other places of erasures | A backup that follows stalled while another store was down | The same |
| A key's digest no longer depended on spelling | After a deploy renumbered an enum, a different input was called saved | [Keys](bugs/a-key-depends-on-its-spelling.md) |
| No line passed a refused one | A batch with many refused lines ended as `unknown` | [Refused inputs](bugs/refused-inputs-land-later.md) |
| A race ended its functions' receives | The winner's later receives, a loser's cleaning up, and a reader that keeps its receive for the next race | [Receives](bugs/receive-loses-its-message.md) |
| A struct with only unknown fields was refused | `kafka in` stopped at a topic that had grown | [Avro](bugs/avro-conversions-change-values.md) |
| `kafka out` kept a mark in the cluster | It wrote nothing while a restored cluster was held | [Kafka's defaults](bugs/kafka-defaults-repeat-records.md) |
| Nothing aged on full disks | A closed stream's lease never ended, so an acknowledged backlog stayed | [Ageing](bugs/keys-age-while-no-repeat-can-come.md) |
| Deadlines ignored others' broadcasts | A deadline passed its own broadcast after a parking | [Broadcasts](bugs/slow-broadcast-holds-up-bystanders.md) |

Four of the nine are new refusals or waits that a sound caller met. So when you add one, first list who calls that path, the product's own commands included.

**Only read, or not seen by a second model:** the cures of these regressions, and the fixes for slow boxes, probation, long deploys and drains, pods, and the historian.

## Changed tests

| Test | Verdict | Since |
|---|---|---|
| `SignOn.TheHistoryAndHandlersNameThePerson` | It had lost the fallback of names that a setting of 0.7.0 still has | That is in `SignOn.ASettingWithNoNameClaim*` |
| `Reviver.GivesAConsumerItsStamps*` | It ran only under protocol 11 | It runs under both |
| `sign_on.test.ts` | Two cases allowed more | They are as in 0.7.0 again, so a stall of 6 s can still fail them |
| `Eras.ShowWhereAReadersHistoryLeftTheOutputs`, `Client.ReadersAreResetThough*` | As exact, but a reader of an unlisted era now goes back to the start | That is [the fix](bugs/positions-judged-by-clocks.md) |
| `Room.AShardThatFillsALaneByItselfStaysWhereItIs` | Stricter in time, but its cost went from 2,000 to 1,800 µs | Unchanged |
| `KnownBugNarrowLinks.LargeReads*`, `TwoDeaths*` | They judge one input, and not the checker's limit on pauses | Put that limit back when they are cured |
| `ErasureAndBackups.APlaceThatTheClusterNoLongerListsIsTold` | It no longer asserts that `backups_not_told` is empty | Unchanged |
| `planted.output-one-entry-early` | Four threads were a larger budget | [The planted bug is mended](the-gate-tells-the-truth.md#a-planted-bug-that-was-found-by-luck), and has one thread |
| `Bundles.*` | They no longer ran under protocol 11 | One case does |
| Python's and Java's tests of a reset | Unchanged, but a new primary during their backup would now fail them | They expect the exact records for either case |
| The tests of lenient structs | A nested struct with only unknown fields passes again | As in 0.7.0 |

All others were judged as strict as before, or stricter. Nobody has read the last column's changes a second time.

## The finders' scripts of 0.7.0

All 128 ran once at 60f1acaf, beside the gate's build, and 114 held. Two more, on [slow boxes](bugs/slow-box-costs-more-than-a-dead-one.md), held when they ran again on a calmer machine. Their further flags ran only as each fix was made.

| Still failing | Why |
|---|---|
| `slow_readers_take_gigabytes`, `long_queries_swamp_the_logs`, `scan_of_a_field_stops_its_shard`, `erasures_starve_a_query`, `split_behind_a_query`, `inputs_behind_a_query` | Queries and scans are still worked out inside the log's entries. No cure has been tried. `queries_never_answer` held this once, and had failed before |
| `death_amid_slow_work`, `blackout_reads_every_copy`, `dead_box_keeps_prefix_streams`, `second_pod_moves_under_stale_names` | No cure has been tried |
| `u1_restart_without_keys` | A stated limit |
| `broadcast_misses_a_restart` | The broadcast's turn comes between two lives of the process. A second model judged that the manual had promised it the message, and the manual now says what happens |

The whole set was not run on the code that this release began with. Of those that were, 13 held there already: `hook_misses_a_filled_list`, `deploy_changes_a_noted_enum`, `holes_become_undefined`, `declared_field_reads_blank`, `declared_field_parks`, `retry_queue_parks`, `table_object_is_stored_frozen`, `receivers_out_of_turn`, `in_refused_record_is_applied_too`, `out_avro_wrong_enumerator_after_deploy`, `out_avro_added_field_is_incompatible`, `times_in_two_units` and `time_loses_nanoseconds`.

## The finders' scripts of earlier releases

351 were run at e961e5d9, on a machine with a load of 50 to 100. These failed, besides those that could not judge 0.7.0 either:

| Script | Why |
|---|---|
| `v061/kafka/lag_never_zero` | It watches the group's old name. A copy with the changelog's step, `group.id=plant`, passes, and a second model found it as strict |
| `clients/broker_loses_two_seconds` | The manual had lost that limit, and has it again |
| `v060/libraries/full_backlog_after_restore`, `log/moved_claimant_crashes`, `v061/limits/ended_processes_stay`, `gateway/saved_behind_mail` | Each fails in the same way on 0.7.0 under that load |
| `v060/typescript/many_waiting` | A wait of 6.2 s under that load |

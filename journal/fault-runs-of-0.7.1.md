# Fault scenarios with new seeds, for 0.7.1

The gate plays each scenario with one seed, and 0.7.0 failed `guild_faults` after its blackout now and then. So once the causes ([one](bugs/flipped-bit-passes-for-an-old-format.md), [two](bugs/mended-disk-counts-as-lost.md), [three](bugs/common-pauses-keep-a-box-out.md)) had been cured, the scenarios with a blackout were played with new seeds, two at a time, on one busy machine of 32 cores. The others here press on the cures for [slow boxes](bugs/slow-box-costs-more-than-a-dead-one.md) and [replaced boxes](bugs/returning-box-drops-the-last-copy.md).

Every run is listed, and none was repeated. So few runs cannot show that a failure of one in 150 is gone. The tests in the bugs' own files show that.

| Build | Commit |
|---|---|
| A | b1571e34, "Date each disk's loss, so that it is no bad disk in later blackouts" |
| B | "Serve through a missed take-over, and end a blackout beside a cut link", before it was rebased to 9724b011 |
| C | "Keep a replaced box's copies for as long as it is down", before it was rebased to the parent of eaa148dc |
| S | a49c289d, under the sanitizers |

The load is the machine's average over a minute, as the run began.

| Scenario | Seed | Build | Load | Seconds | Outcome |
|---|---|---|---|---|---|
| `guild_faults` | 7101 | A | 47 | 50 | Passed |
| `blackouts` | 7102 | A | 47 | 22 | Passed |
| `bad_boots` | 7103 | A | 56 | 11 | Passed |
| `three_boxes` | 7104 | A | 57 | 22 | Passed |
| `guild_faults` | 7105 | A | 53 | 55 | Passed |
| `one_spare` | 7106 | A | 54 | 45 | Passed |
| `no_spares` | 7107 | A | 83 | 54 | Passed |
| `slow_recovery` | 7108 | A | 83 | 42 | Passed |
| `exits` | 7109 | A | 98 | 49 | Passed |
| `blackouts` | 7110 | A | 97 | 26 | Passed |
| `guild_faults --backups --cold` | 7111 | A | 97 | 81 | Passed |
| `interrupted_splits` | 7112 | A | 90 | 161 | Passed |
| `recover` | 7113 | A | 58 | 11 | Passed |
| `blackouts --spares 0` | 7114 | A | 61 | 23 | Passed |
| `guild_faults` | 7115 | A | 52 | 44 | Passed |
| `interrupted_loading` | 7116 | A | 59 | 39 | Passed |
| `blackouts --lanes 2` | 7117 | A | 57 | 25 | Passed |
| `erasing` | 7118 | A | 62 | 124 | Passed |
| `heavy_handlers` | 7119 | A | 62 | 63 | Passed |
| `guild_faults` | 7120 | A | 59 | 35 | Passed |
| `blackouts --boxes 7` | 7121 | A | 48 | 27 | Passed |
| `deploys` | 7122 | A | 58 | 57 | Passed |
| `bad_boots` | 7123 | A | 59 | 13 | Passed |
| `one_spare` | 7124 | A | 64 | 38 | Passed |
| `guild_faults` | 7125 | B | 66 | 76 | Passed |
| `three_boxes` | 7126 | B | 67 | 25 | Passed |
| `recover` | 7201 | C | 71 | 14 | Passed |
| `no_spares` | 7202 | C | 71 | 45 | Passed |
| `two_sick` | 7203 | C | 78 | 357 | Passed |
| `three_sites` | 7204 | C | 90 | 48 | Passed |
| `slow_disks` | 7205 | C | 101 | 69 | Passed |
| `erasing` | 7206 | C | 89 | 215 | Passed |
| `probation` | 7207 | C | 100 | 45 | Passed |
| `sick_boxes` | 7208 | C | 96 | 42 | Passed |
| `return_with_disk` | 7209 | C | 86 | 17 | Passed |
| `overload` | 7210 | C | 86 | 84 | Passed |
| `no_wait_for_a_copy` | 7211 | C | 83 | 45 | Passed |
| `guild_faults` | 7212 | C | 88 | 64 | Passed |
| `rebuild` | 7213 | C | 89 | 79 | Passed |
| `lagging_member` | 7214 | C | 107 | 34 | Passed |
| `blackouts --boxes 7` | 7215 | C | 97 | 28 | Passed |
| `slow_joiner` | 7216 | C | 95 | 94 | Passed |
| `guild_faults` | 7301 | S | 41 | 47 | Passed |
| `blackouts` | 7302 | S | 52 | 28 | Passed |
| `bad_boots` | 7303 | S | 60 | 18 | Passed |
| `guild_faults` | 7304 | S | 65 | 49 | Passed |
| `three_boxes` | 7305 | S | 76 | 30 | Passed |
| `blackouts` | 7306 | S | 78 | 25 | Passed |

## The simulator

Four sets of new seeds ran beside them, 22,871 in all. Seven failed, and each of those fails at 035aaba6 too, before any of these cures. None gave a wrong answer or lost anything.

| Seeds | What fails |
|---|---|
| 184731822, 184733385, 184736505, 500004726, 600000921, 600005241 | A wait of 5 to 12 s after the faults have ended. The four that were looked at have one shard and syncs of up to 30 ms, and three of those have windows of 750 bytes. They were not traced |
| 600005252 | After a split beside two restarts, two members flicker between complete and not for good. It was not traced |

# The delays of a real fleet, in the simulator

**Problem.** On one machine a box is late only when it is broken. On 400 real ones some box is always late, and the simulator's even delays could not say
whether members should replace their own primary, or how soon the map should drop a box.

## The model

It is fitted to a log of every delay of 50 ms or more that a bare prototype met on 400 machines, at full load with direct links, in three rounds of about 10 s.
The log is not in the repository. `tests/simulation/fleet.cpp` has only these figures.

| | The log | The model |
|---|---|---|
| Late acknowledgements | 6,483, or 216 a second. Each box had one observer, and either end may have been the slow one | 108 spells a second, in which a box's links hold every packet, both ways |
| Slow syncs, and stalls of a whole box | 254 and 77 | 7% and 2% of all spells |
| Share of 100, 200 and 500 ms or more | 12%, 1.9% and 0.2%. The longest was 1,275 ms | Pareto from 50 ms with exponent 2.8: 14%, 2.1% and 0.16%, cut off at 1,300 ms |
| Which boxes | 20 boxes had 55%, the next 20 had 23%, and 218 had none | A twentieth have 3.3 spells a second, a twentieth 1.3, and 35% have 0.19 |

The log cannot show whether all of a box's links were late together, so that is an assumption. Delays under 50 ms are left out, so the lower percentiles are too good.

## Measured

`tandem-simulate --fleet-delays BOXES --from SEED` runs two shards for each box: 2 s to adapt, 6 s with no fault, and then a silent death. Waits are of
records, acknowledgements, messages and timers, in simulated ms. These runs were made just after `4e30381`. "Only the map" is a scratch change in which
a member does not miss its primary for lack of heartbeats. It drops a box after 0.18 s, however noisy the fleet.

| 100 boxes, six seeds | p99, median | p99.9, median | Longest | Take-overs a minute | Boxes taken down a minute | Longest wait after the death |
|---|---|---|---|---|---|---|
| Members take over; drop after 0.18 s | 37 | 108 | 348 | 653 | 40 | 108 to 177 |
| **Members take over; drop after 1 s when noisy** | 36 | 130 | 497 | 647 | 15 | 74 to 257 |
| The same, with `least_patience` at 85 ms for 35 | 45 | 143 | 764 | 255 | 10 | 92 to 298 |
| Only the map | 56 | 166 | 703 | 112 | 67 | 180 to 304 |

| 200 boxes, two seeds | p99 | p99.9 | Longest | Take-overs a minute | Boxes taken down a minute | After the death |
|---|---|---|---|---|---|---|
| Members take over; drop after 1 s when noisy | 49, 45 | 136, 144 | 242, 247 | 1,640 | 10 | 250, 100 |
| Only the map | 52, 58 | 143, 187 | 288, 345 | 180 | 110 | 155, 335 |

The waits after a death include the fleet's own delays in that second, and a few seeds cannot rank the three rows in which members take over.
The simulated map store is never slowed by the delays, which flatters "only the map".

On 400 boxes only that variant ended within three minutes of one core, and only on the code before `4e30381`: p99 47 and 55 ms, and 170 and 190 boxes taken down a minute.
When members take over, each take-over is recorded in a new map that every box decodes, and the run took too long. Real boxes would pay for those maps too.

## Chosen

Members keep taking over: the p99 is a third lower on 100 boxes, and a death is hidden sooner. The price is six to nine times as many take-overs.

Dropping a box after 0.18 s took down sound boxes all the time, and two of one shard at once cost a copy. With a spare nothing waits for the drop.
So once three boxes have failed and come back within two minutes, a box must be away for a second. The map's strikes already say that, so a new coordinator knows it too.
Two deaths at once then cost 0.8 s more. With no spare the drop is what ends the wait, so it stays quick.

A sound box's state was still copied in one of those eight runs, against two of six without the rule. The rule begins only after three wrong verdicts,
and lapses when their strikes are forgiven.

# A drained box's replay passed for the present

**Found by** a model testing the operator's tools. `replay --at TIME --json` on a box that had been drained before that time exited 0 with a total of 5. It was 105.

**Cause.** The tool did not know that the box had given the shard up, and its JSON had no times in `begin` and `end`.

**Fix.** [The mark](replay-tells-an-undone-event.md) of a dropped shard says until when its log was complete. A later `--at` fails, and any other replay says where the log ends and why. `begin` and `end` have times.

**Test.** `ReplayAt.ADrainedBoxSaysWhereItsLogEnds`.

# Three tests failed the gate on a disk that was nearly full

- **Found by** CI, on code that had passed the whole gate twice on the same machine.
- **How it showed.** `Load.ABusyProcessOf200Megabytes...` waited in vain for a joiner, in both builds. In `ReplayAt.ReachesBackPast...` the past began 1.6 s too late. Each cluster was healthy.
- **Cause.** Other builds had left 34 GB of the machine's 252 free, and CI's own took 17 more. A box with under 16 GiB free takes no copy in place of a dead box's, unless the shard would have fewer than three. With under a twentieth of its disk free, it keeps only 64 MiB of past for each lane. Both are intended, and nothing said that the tests need that room.
- **Shown** with `TMPDIR` on a loop device of the same size. The free space in CI itself was not recorded.

  | Free | `ABusyProcess...` | `ReachesBackPast...` |
  |---|---|---|
  | Over 30 GB, on the real disk | Passed | Passed |
  | 15 GiB | Failed at the same line | Passed |
  | 12 GiB | Not run | Failed at the same line, in both builds |

- **Fix.** The other builds were deleted. The gate now ends by saying how much room it lacked, and [the manual](../../docs/testing.md) gives the need. No test changed.
- **Not chosen.** Keeping the tests' data in memory would hide the pauses that their own writes cause. A setting for the boxes' thresholds would be one that only tests use.
- **Wrong guess.** That [the new choice of a vanguard](throw-amid-slow-inputs.md) had changed the members' order.

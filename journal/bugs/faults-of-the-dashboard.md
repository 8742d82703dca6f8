# Small faults of the dashboard

**Found by** a model testing the dashboard in Chromium. The tests are in `tests/web`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A process that was held still lost its output at a deploy or an erasure | The one redraw came before the records | The records that belong to that reading pass the hold | `dashboard.test.ts` |
| A tab that the page opened signed both out | It ended the session in its copy of the storage | It drops a session that its opener still has, and asks for a token | `dashboard.test.ts` |
| A reload forgot the sorted column | It was not kept | It is in the address | `dashboard.test.ts` |
| The chart of waits lay at 0 during an outage | The history has such a wait only afterwards | The page draws it from the present wait | `figures.test.ts` |
| A box that never started was "down since 00:00:00" | Its time is zero | It says "never started" | `figures.test.ts` |
| Frozen boxes stayed "up" for 3.6 s | Only a healthy status was withdrawn after 0.9 s | The cards turn "unknown" after any status | None, since it would assert on wall time |
| An erased process's reason for parking stayed for 4 s | The lists were read every 5 s | An erasure has them read at once | The same |

The keys `.` and `..` still cannot be opened, since no URL can hold them.

# The dashboard showed what was no longer so

**Found by** a model testing the dashboard in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| Records and a large state stayed after an erasure, and kept an enum's old numbers after a deploy | They were never read again | They are, whenever the module or `erased_through` changes |
| "Safe" stayed for 11 s with three boxes frozen | One try can outlast the client's patience | A timer replaces the verdict after 3 s without an answer |
| "The other boxes may be well" through a whole outage | Boxes that had just died were taken for ones that the browser cannot reach | A browser that has once reached another box stops doubting |
| An outage that went on read as a short incident | The history has an outage only once it is over | The list says that one is still going on |
| "Live from" and "May be switched off" with no answer | Only the verdict was redrawn | Both are redrawn |
| "99 no longer kept" of 500 | The page asks only for the last 100 | It counts all records before the gap |

**Tests.** `Dashboard.WatchesARealClusterInChromium` checks the erasure, the count, the incident and the silent page, and `Dashboard.WorksOutRatesAndVerdicts` the dead boxes. The deploy and the 3 s have no test.

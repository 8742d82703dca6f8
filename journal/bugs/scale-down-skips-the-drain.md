# Seven boxes that got SIGTERM together exited undrained

- **Found by** a model that read public reports of other systems' failures, and tried them here.
- **How it showed.** The last 7 of 15 boxes were stopped at once. All exited with 0, and 6 of 45 shards stopped and waited for them.
- **Cause.** A box told only its next four that it was leaving, and took three such neighbours for a stop of the whole cluster. Scaling down removes neighbours.
- **Fix.** It tells every serving box, and skips the drain only if fewer than three will stay. Once three others are leaving it waits a second, in place of 100 ms, before it asks for its drain, so that a stop of the whole cluster seldom begins one.
- **Rejected, by reasoning.** A sample of boxes that lie far apart makes the mistake rarer, and does not remove it.
- **Cost.** When a whole cluster gets SIGTERM, each box opens a link to every other.
- **Tests.** `DepartureTest.*`.

# Keeping few records

**Problem.** An output kept its last 1,000 records whatever their age, so a meter that emits a little with each reading grew to 67 KiB on every copy. All of the choices below are reasoned.

| Question | Decision |
|---|---|
| Do the five minutes go too? | No. A reader that changes boxes, or is told to fetch a burst, reads from the kept output. With nothing kept, every failover would give it a gap. Consumers have copies of their own |
| What does 10 mean in a module of 0.5.1? | Still 1,000, or an upgrade would delete records and old logs would replay differently. Zero also meant "not set". So a new module adds a remark that its number is exact |
| And in a new module, before `tandem upgrade`? | 1,000, since a box of 0.5.1 passes over the remark. A process at rest is marked for the sweep by the smaller number all the same, or after the upgrade only the copies on which it is awake would trim it |
| A time for each record? | No, that changes the saved form for all. A block is trimmed from its front, and ends early once it has half of the number to keep and its writer pauses |

# A broadcast or an `Exited` started a process that had ended, and a watch went unanswered

Models testing the runtime and a history of requests found these, with no fault. Each needs mail that waits behind the message on which a process exits.

| What showed | Cause | Fix, from protocol 8 |
|---|---|---|
| A broadcast started a new life | Life was checked on arrival only | The mail marks it, and it is dropped if nothing runs at its turn |
| An `Exited` started a new life, or reached the next | It was matched with its watch on arrival | It is matched at its turn |
| A watch got no `Exited`, and a read found a process with no state | Mail left over counted as a life | Watches, reads, listings and `starts_on` go by whether it runs |
| A kill did not stop a process that sends to itself | Its next message waited among its unsent letters | A kill drops those, and keeps the rest |

Clearing the mail at the exit was rejected. A process that exits on every message would pass over its mail each time, and a broadcast must reach a life that its sender started just before it.

**Tests.** `Lives.*` in `tests/runtime`.

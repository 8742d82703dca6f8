# A skipped result left its handler waiting for good

**Found by** a model that listed what the manual admits. After `tandem resume --skip` on the end of a sleep or on a timeout, the handler's journal stayed in `flows`, where every later deploy had to fit it.

**Cause.** A skip runs none of the module's code, and the timer that it drops was the only thing that could wake the handler.

**Fix.** A module remarks which of its timers it must hear about. From protocol 10 on, a skip puts that message back as a late reply, on which the handler ends, its client is let go, and a line is logged.
Rejecting the await was not chosen: a handler that did not catch that would park its process again. A skipped reply needs nothing, since its ask still times out.

**Cost.** It needs `tandem upgrade` and a rebuilt module.

**Test.** `tests/typescript/awaits.test.ts`: "a handler ends once an operator has skipped what it waited for".

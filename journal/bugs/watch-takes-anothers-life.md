# A watch that came with a job was told of another's life

**Found by** a model testing the core.

**Showed as** `Exited` for 20 of 1,000 bosses before their jobs had run. Their worker lived for one job each time, and a client sent it 20 more while it worked off its mail.

**Cause.** A watch is applied as soon as it is first in the mail, but the message behind it may wait for the next Tick. An input overtook that, and started and ended a life in between.

**Fix.** While such an input runs, the watch is back in the mail. The test then showed the same for a skip of a process's first event, which now ends that life before it applies such a watch.

**Not done.** Making the input wait would starve it for as long as such jobs keep coming.

**Test.** `Lives.AWatchWithAMessageIsNotForALifeThatAnInputSlipsInBeforeIt`.

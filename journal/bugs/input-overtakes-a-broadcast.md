# An input overtook a broadcast in a busy process's mail

**Found by** a model testing the core, with no fault. A process had 2,000 slow messages waiting, and a broadcast behind them. An input closed it without the broadcast, and its next life got that.

**Cause.** An input overtakes mail, since its answer must tell what its handler did. A timer that is a second late does too, and had the same fault.

| Option | Verdict |
|---|---|
| The input waits until the broadcast has had its turn | Reasoned. One broadcast would close a flooded process for as long as its backlog lasts, and regular ones for good |
| A broadcast always goes to the front | Reasoned. It would pass its own sender's messages |
| **Before an input or a late timer, the broadcasts move to the front, with the earlier mail of their senders** | Chosen. Order is promised only for each pair |

Up to 16 of those pieces run just before the input. If more are left, the input is answered `Busy`, and the process remembers how many broadcasts were ahead of it. Its repeat waits only for those. Timers do the same.
Mail keeps its order while it has inputs, a timer, or notes from a failed replay. The input then waits.

**A wrong first version** had the input wait until no broadcast was left, and pressed their senders to bring that about. A model testing the fix used a sender that is driven by replies, which pressure does not stop. Its receiver took no input and fired no timer.

**Cost.** The mail, at most 4 MiB, is copied once for each broadcast that an input meets. A sender that both floods a process and broadcasts to it holds up that process's inputs.

**Tests.** `Lives.ABusyProcessGetsABroadcastBeforeALaterInput` and the three after it.

# A slow broadcast held up other processes' deadlines and broadcasts

A model testing the runtime had 30,000 processes take 3 ms each over a broadcast. A deadline of another type had not fired 30 s later, and a quick broadcast to that type had not reached 6,169 of 20,000.

**Causes.** Two holds covered the whole shard.

- A roll call's result went no further than the oldest broadcast that the shard was still handing out.
- While a thousand receivers had a broadcast waiting in their mail, no large broadcast was handed to anybody.

**Fix.** We had planned to keep the first hold by prefix, but it was not needed at all. A process gets its pending broadcasts before any timer of its own runs, and a late timer never passes one. So from protocol 12 a roll call ignores them.
One case was left: a timer remembers how many broadcasts it waits for, and a deadline could have inherited a count from before its broadcast arrived. Releasing a deadline now forgets that count.

The second hold counts only the receivers under a broadcast's own prefix. Many different prefixes could each leave a thousand copies, so it counts all again once those could take 64 MiB. That is the primary's choice, and needs no protocol.

The finder's two waits became 0.09 and 0.67 s, in one run each.

**What the fix broke.** A model testing it made a deadline fire before the last of 15 broadcasts, by parking its process on the seventh. That count fell when a broadcast was taken from the mail, and did not rise when the failed one was put back. So inputs and ordinary timers could already pass a broadcast in 0.7.0, and only the shard's hold had covered deadlines. It rises again now.
Our first two tests of that passed without the cure: one never got its timer a turn, and the other repeated its input under a new key each time.

**Tests.** `LargeStorms.ASlowBroadcastHoldsUp*` and `LargeStorms.AnInputPassesNoBroadcast*`.

# Retries kept an overloaded shard's log full

**Found by** the simulator: seed 7283206 of 0.6.0, and nine of 6,921 later seeds that had windows of 750 bytes, syncs of 30 ms and a heavy load.

**Showed as** waits of 5 to 12 s, long after the last fault. In 7283206 no input was saved for eight seconds, while the shard logged over 300 a second and answered each with `Gap`.

**Causes.** Three things fed the overload.

- A gateway sent a turned-away series again in bursts that doubled every 20 ms, answered or not. With a round trip of 100 to 200 ms the whole series was in the log before the first answer came. That slowed the commits, and so the messages whose delay had pressed the process.
- A primary that could hold no more inputs refused them, but went on granting the gateway 32,768 of credit, which replaced the gateway's own halving. Up to 2,500 inputs a second were refused, and those that got in met gaps.
- A message that found the log full was dropped, and waited for its sender's next probe. Inputs were held, and so took the room first.

**Fix.** A burst of up to 256 waits until the one before it has been answered, or for a second. An overflow cuts the gateway's credit to half of what is held for it. Messages wait at the primary for room in the log, as they already did for the node, and go before inputs.
On odd seeds the simulated gateway now also learns that its client has left, as a real one mostly does. Seed 7283206 passes without that.

| On those 6,921 seeds | Waits of 2 s or more | Of over 5 s |
|---|---|---|
| Before | 42 | 9 |
| Answered bursts, sized by what the process last took | 24 | 3 |
| The same, with the cut in credit | 21 | 1 |
| Answered bursts of the old sizes, with the cut in credit | 27 | 2 |
| The same, but a second refusal shrinks the burst to one | 36 | 2 |

The sizes make less difference than chance does, and the new ones would slow a series after one passing refusal, so the old ones stay.
On 65 seeds that still waited long, the mean wait was 1.69 s. It was 1.67 s with waiting messages alone, 1.21 s with departed clients alone, and 0.94 s with both.

**Wrong guess.** That the log was full of repeats, and that a primary would have to answer one without logging it. Nobody had counted the answers: in those eight seconds none was `Duplicate`.

**Tests.** `CreditTest.ASlowShardIsSentNoFurtherBurst*`, `AdmissionTest.AGatewayThatOverflows*`, `AdmissionTest.AMessageThatFindsTheLogFull*`.

# An erasure that waited behind another was never answered

- **Found by** a model testing commands' guards.
- **How it showed.** A box was cut off for 3.5 s while four erasures reached it. Three had no answer after 40 s, and their connections stayed open.
- **Cause.** The queue dropped an erasure that was no longer wanted, and took that to mean that its client had left. It is also so when the box has lost touch.
- **Fix.** The queue ends each as withdrawn, which is a 503.
- **Test.** `Erasures.ReachAShardOneAtATimeAndOnlyWhileTheirClientsWait`, which had expected the silence.

# A box with a host name did not start while the name server was away

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** The host ended with "cannot listen for other boxes".
- **Cause.** It looks up its own name to know where to listen.
- **Fix.** It keeps that address in its data folder, and uses it if the look-up fails.
- **Rejected.** Listening on every address would open the ports on networks that the operator has not chosen.
- **Not enough at first.** It learnt the other boxes' addresses from their calls, so after a blackout nobody could call. Now it keeps theirs too, and uses them until a look-up succeeds.
- **Tests.** `NameServerAway.*`.

# A revoked token made two boxes that were cut off a second cluster

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** Two of five boxes were cut off, and the others revoked an admin token. That token then got 200 for a recovery at one of the two, which named the three as gone.
- **Cause.** A recovery must work in an outage, so it was judged by the last map that the box knew.
- **Fix.** A box that does not hear most boxes takes a recovery only from the `admin_token` of its own configuration. A box with no map begins none until it has one, and that map then judges the token.
- **Wrong guess.** Having every box judge the token does not help. No box on that side has heard of the revocation, so to them a revoked token and a valid one are the same.
- **Cost.** Recovering a minority needs that token. If it has been retired, the operator writes a new one into one box's file and restarts the box.
- **Still open.** The first token itself, if it is revoked while those boxes are cut off, can do the same there. Nothing that such a box can check tells it from the operator's.
- **Test.** `EndingAccess.ABoxThatIsCutOffTakesARecoveryOnlyFromItsOwnToken`.

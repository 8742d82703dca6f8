# Open: the first admin token cannot be revoked

- **Found by** the model that built the rotation of keys, which noted it as a limit.
- **How it showed.** `tandem token revoke admin` finds no such token, and `tandem rotate` leaves it. A removed box's certificate also stays valid until a rotation, though the other boxes shut that box out.
- **Cause.** The token is in each box's configuration and not in the map, so that it works when the cluster has stopped. It also signs sessions.
- **Fix.** None was tried. `tandem recover` needs a token that a box can judge with no current map, so revoking this one needs another such token first. [Operating](../../docs/operating.md) says how to change it by hand.
- **Test.** `KnownBugAccess.TheFirstAdminTokenCanBeRevoked`, which is expected to fail.

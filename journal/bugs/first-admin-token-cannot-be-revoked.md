# The first admin token could not be revoked

- **Found by** the model that built the rotation of keys, which noted it as a limit.
- **How it showed.** `tandem token revoke admin` finds no such token, and `tandem rotate` leaves it. A removed box's certificate also stays valid until a rotation, though the other boxes shut that box out.
- **Cause.** The token is in each box's configuration and not in the map, so that it works when the cluster has stopped. It also signs sessions.
- **Fix.** The map [lists its hash](../ending-access.md), and other tokens now work in an outage. A removed box's key still needs a rotation.
- **Test.** `EndingAccess.TheFirstAdminTokenCanBeRevoked`.

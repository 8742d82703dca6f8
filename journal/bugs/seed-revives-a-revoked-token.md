# Repeating a request brought a revoked token back

- **Found by** a model testing tokens.
- **How it showed.** A script sent `POST /v1/tokens` again with the same `Tandem-Seed` after the token had been revoked. The revoked secret worked again, and so did its sessions, even one that had signed out.
- **Cause.** The secret was a hash of the seed and the body alone.
- **Fix.** From protocol 10 it also depends on the cluster's origin and on how many tokens have been revoked. The map keeps that count beside the token, so a repeat gets the same secret for as long as the token exists.
  A request that was on its way during a revocation gets 503, and its repeat gets a new secret.
- **Rejected.** A list of revoked hashes grows without bound. With a random salt, a first try and its repeat at two boxes would draw different secrets, and one of them would get 409 in place of the secret.
- **Tests.** `EndingAccess.ARepeatWithASeedGetsTheSameSecretOnlyUntilItsRevocation` and `Revoking.ATokenKeepsOutARepeatThatWasOnItsWay`.

# `rotate` could not finish with `client_certificate`

**Found by** a model testing the operator's procedures. The first step shut the clients out, and with their `ca` put back every run was the first
step.

**Cause.** It replaced the whole `ca` of `cluster.json`, and read the step from it.

**Fix.** It adds and removes only the cluster's own authorities, and reads the step from the boxes' files.

**Test.** `KeyRotation.ClientsGoOnTrustingTheAuthorityOfTheSitesOwnCertificate`.

# Unnamed calls got new keys in a restore of a backup from before their service

- **Found by** a model testing connectors.
- **How it showed.** A service was first deployed after a backup. The restored cluster got that deploy again, and 30 calls that it made again in the same order had 60 keys.
- **Cause.** The salt lay only in a service's queue, so that backup had none, and the new cluster offered its own. A call that came before a gateway had asked the shard for calls had a random salt.
- **Fix.** From protocol 10 on, each primary logs the cluster's origin, a shard keeps the first, and every backup has it. A restore replaces it. A queue that has a salt keeps that, so no key changes.
  The first version still failed on a real cluster: one that starts with the service has salted its queue before the restore begins. A restore now takes that salt away.
- **Cost.** Ten bytes in the first entry of each term.
- **Test.** `Services.GetTheSameKeysFromTheRestoreOfABackupThatDidNotKnowThem`, and `CallKeys.ABackupFromBeforeTheServiceHasItsSaltAndSoHasACallBeforeAnyGatewayAsks`.

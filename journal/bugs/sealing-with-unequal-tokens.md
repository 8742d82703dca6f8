# Open: an upgrade stops calls to services if the boxes' admin tokens differ

- **Found by** a model testing upgrades.
- **How it showed.** One box of 0.6.0 had been given a new `admin_token`. Calls worked until `tandem upgrade`, and then timed out. Setting the service again did not help.
- **Cause.** It came with [sealing](service-secret-in-the-clear.md). Without a `sealing_key` each box uses its own admin token, and nothing checks that they agree.
- **Fix.** None yet. Each box would have to report a fingerprint of its key, and sealing wait until all agree. That needs a new field in the boxes' reports and in the map.
  The call's error now names the way out: give every box the same `sealing_key`, and set the service again.
- **Rejected.** Sealing only with a `sealing_key` would leave the secrets of every upgraded cluster in the clear, to spare those whose files differ.
- **Test.** `KnownBugSealedHeaders.*`. It shows only that the keys differ, so a fix by agreement must replace it with one on a cluster.

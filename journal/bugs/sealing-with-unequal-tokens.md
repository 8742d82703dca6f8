# An upgrade stopped calls to services if the boxes' admin tokens differed

- **Found by** a model testing upgrades.
- **How it showed.** One box of 0.6.0 had been given a new `admin_token`. Calls worked until `tandem upgrade`, and then timed out. Setting the service again did not help.
- **Cause.** It came with [sealing](service-secret-in-the-clear.md). Without a `sealing_key` each box used its own admin token, and nothing checked that they agree. Changing the token after the upgrade, as the manual of 0.6.0 describes, did the same.
- **Fix.** Such boxes list two public keys in the map, derived from their token and from their private key. Three boxes do so, and any whose token is not listed yet.
  A listed box that can open a service's headers seals them again whenever the list changes, with a copy of its key for each listed one (`gateway/key_copies.hpp`).
  Headers stay in the clear until three boxes are listed, so that no two deaths lose them.
- **Rejected.** Waiting until all tokens agree would leave secrets in the clear, and not help with a later change. Sealing only with a `sealing_key` would do so in every upgraded cluster.
  Passing keys over the links and keeping them in memory would not outlast a blackout.
- **Cost.** Three more changes of the map after the upgrade, and 64 bytes for each listed key in each service. A box whose token did not seal the headers makes a key exchange for each call.
  Whoever can write to etcd could list a key of their own, so boxes with a `sealing_key` make no copies.
- **Still so.** If every token and every private key is replaced while all boxes are stopped, nobody has a key, and the service must be set again.
- **Tests.** `KeyHolders.*`.

# A removed box's file had the first admin token

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** The `admin_token` of a removed box's `.toml` file still listed the cluster's tokens.
- **Cause.** Every box's file had the token itself, though a box needs only its hash.
- **Fix.** `tandem init` and `tandem up` write `sha256:` and the hash there (`io/config/first_token.hpp`). Sessions are then signed with the `sealing_key` too, since the map may hold that hash.
- **Rejected.** Revoking the first token whenever a box is removed would shut out operators who have no other. Rewriting an earlier cluster's files would keep 0.6.0 from reading them, and the copies that were made stay.
- **Cost.** The token can no longer be read from a box when `cluster.json` is lost. The operator writes a new one.
- **Still so.** A cluster from before 0.6.1 has the token in its files until they are edited. See [what else such a file opened](removed-box-gets-the-map.md).
- **Test.** `RemovedBox.ItsFileHasNoToken`.

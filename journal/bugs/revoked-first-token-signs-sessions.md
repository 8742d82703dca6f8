# The revoked first token still signed people in

- **Found by** a model testing tokens.
- **How it showed.** With a retired box's `.toml` and map, it signed a session for any token in that map after `tandem token revoke admin`. That session read every state.
- **Cause.** Sessions are signed with the first token, which every box has, whether or not it is revoked.
- **Fix.** From protocol 10, revoking it stores a random salt in the map, and sessions are signed with both. A key in the map alone would let any data folder sign.
- **Cost.** That revocation ends every session, so people sign in again. A cluster that revoked the token before its upgrade must repeat the command.
- **Test.** `Revoking.TheFirstTokenEndsWhatItCanSign`.

# A revoked token finished a request that it had begun

- **Found by** a model testing the gateway.
- **How it showed.** A client sent its headers, and its body 20 s after its token had been revoked. It saved an input and made itself a new admin token.
- **Cause.** The token was checked at the headers alone, and a body may take 60 s.
- **Fix.** It is checked again when the body is whole. A box that has lost touch meanwhile answers 503, as it does at the headers.
- **Test.** `Holder.WhoseTokenIsRevokedCannotFinishARequestThatHadBegun`.

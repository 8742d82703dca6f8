# A revoked token worked at a box that was cut off for a moment

- **Found by** a model testing tokens.
- **How it showed.** A box was cut off for 0.4 s, and a token was used there 0.1 s after its revocation had been confirmed. When the link returned, its input was applied and its new admin token was made.
- **Cause.** A box serves for up to two seconds after a cut, and a revocation was confirmed without it. A change that the box had taken was repeated without another look at its token.
- **Fix.** A change of tokens or sessions is confirmed only once [no box can serve without it](../revoking-everywhere.md). A command is asked for only while the box's newest map lists its token,
  and a coordinator uses a request only on the map that it names. So no change is made on a map that has revoked its token.
- **Cost.** Such a change takes about 2.2 s just after a box has fallen silent.
- **Tests.** `ConfirmedRevocation.*` and `RightToServe.*`.

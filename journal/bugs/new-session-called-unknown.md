# A valid session got 401 from a box that had not heard of its token

- **Found by** a model testing the gateway.
- **How it showed.** A box with a slow disk answered a new session's stream with 401, at which a browser gives up for good.
- **Cause.** A secret names a map that lists its token, so that a box can tell that it is behind. A session's key did not.
- **Fix.** From protocol 8 on it does. The number is not signed, since a false one can only turn a 401 into a 503.
- **Test.** `Tokens.ASessionThatIsNewerThanTheMapIsNotCalledUnknown`.

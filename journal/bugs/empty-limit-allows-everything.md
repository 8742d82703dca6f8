# A token with an empty list of messages could send all of them

- **Found by** a model testing tokens.
- **How it showed.** `POST /v1/tokens` with `"messages":[]` or `"consumer":""` made a token with no limit.
- **Cause.** The map stores "no limit" as an empty one.
- **Fix.** A limit that is given but empty gets 400. Tokens that were made so have no limit, as `GET /v1/tokens` shows.
- **Test.** `Access.AnEmptyLimitIsRefused`.

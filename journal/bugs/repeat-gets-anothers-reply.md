# One token got the reply that was made for another

- **Found by** a model testing the gateway.
- **How it showed.** Two tokens sent the same body under the same producer and number. The second got 200 with the first's reply, which depended on `ctx.caller()`.
- **Cause.** Only an idempotency key was tied to its token.
- **Fix.** A token with other limits is [denied](narrow-token-drops-inputs.md). For any other, the input is a repeat, since a producer must outlive its token. But from protocol 10 a process knows whose its kept replies are,
  and a token of another name is told that the reply is forgotten.
- **Rejected.** The token in the input's digest would call a true repeat `reused` after a new token, and its client would send it again under a new number.
- **Test.** `Owners.AReplyGoesOnlyToItsCaller`.

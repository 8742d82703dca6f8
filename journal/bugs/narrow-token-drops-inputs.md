# A token for one message made another token's inputs vanish

- **Found by** a model testing the gateway.
- **How it showed.** A token with `--messages Put` sent one blank under another token's producer, with `"after":0` and the number 10^9. That producer's later `Approve` inputs got 200 as duplicates, and were never applied.
- **Cause.** A producer was a bare name, under which any sender could use up numbers. Plain blanks did the same, and the frame `Received` dropped another's replies.
- **Fix.** From protocol 10 every input carries its token's limits, and a process keeps those of each producer's latest input (`protocol/sender_limits.hpp`). A token whose limits do not cover them is denied, and uses no number.
  A narrow token may also come first. So a wider token's repeat that nothing can vouch for is answered `reused`, unless both count from 1 and the narrow token may send that message. The first input is then compared.
  A narrow token's `Received` is ignored, and its replies expire by themselves.
- **Rejected.** The token's name in the producer's id would apply every repeat again after a new token. One owner for a whole shard would set tenants with different prefixes against each other.
- **Nearly wrong.** At first an input without limits counted as unlimited. But a gateway may hear of the upgrade after a shard does, and its narrow clients would have been shut out of their own producers. So "no limits" is a note too.
- **Wrong at first.** The exception was the other way round, for inputs with `after`. A model testing tokens then had one blank drop a bridge's payments, and had 96,499 true repeats refused after a token was widened.
- **Not enough.** Tokens with equal limits counted as one owner, and a foreseen first input vouched for any gap. See [the sequel](repeats-after-a-lesser-token.md).
- **Cost.** One byte for each input in the log, and 8 bytes for each process that is awake. A narrow token's producer takes about 200 bytes in each such process.
  A producer cannot move to a token with fewer rights under its old name, nor to one with more if it numbers with `after`. A producer of 0.6.0 has no owner until its next input, and nothing is checked before `tandem upgrade`.
- **Tests.** `Owners.*`, and `Rights.*`, which tries every kind of token on every route and frame.

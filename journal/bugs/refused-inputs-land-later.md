# An input that was refused or given up was applied after later ones

- **Found by** models testing the gateway, the Java client and the record of clients' requests.
- **How it showed.**
  - A batch had `Lock`, which does not start its process, and then `Open` from another producer. After a failover or a split the gateway sent `Lock` again, and thousands of processes ended locked.
  - A library gave up an input with a key while its network was down, and then saved a later one. TCP delivered the first afterwards.
  - A program with keys was restarted, and a row that had been refused was now applied, after the later rows.
  - Of several refused keys in one batch, all but the first were reported as `unknown`.
- **Cause.** A refusal left no trace in the shard. A number can be closed with a blank, but nothing closed a key. The shard let later lines pass a refused number, and relied on a list of the last 1,024 lines to refuse its repeat.
- **Fix.**
  - From protocol 12 no line passes a refused one until the gateway has that refusal and no other copy is open. To forget a batch now only makes a line wait.
  - A shard keeps its refusal of a library's input among its keys (`KeptRefusal`). The id is made of the key and the digest, so the key stays free for a mended input, several refusals of one key are all kept, and no format changes. Splits, backups, expiry and erasure treat it as any key.
  - A library keeps an input with a key that it has given up, and sends it again for nobody before the next input to that process. Later inputs wait behind it, so a long outage adds no more. After 12 hours it is dropped, since the cluster may have forgotten the key.
  - A line with a key that the gateway denies holds back later lines, as an invalid one did.
- **What failed.** The first version held back every line behind a refused number for good, as behind a key, so that the repeat of a whole batch would be safe too. But a client that sends each batch once then never had its second line applied, with no fault at all.
  Then each line behind a refusal waited for a round trip, and a model testing the fix found that 200 lines to a process that was not running ended as `unknown`. So a shard notes how far a batch's refusals go, and refuses the next line at once if it cannot start its process either.
- **Still open.** That repeat of a whole batch, with two producers for one process, can still apply the refused line last (`KnownBugRepeatedBatch`). A shard cannot tell it from a new input that is followed by an old one's repeat, or from a rightful second try after a refusal. It would have to keep the refusal under a digest of the whole batch. The libraries never send such a batch.
- **Not kept** are a full table's refusal, a denial, the answer to an erasure's probe, and anything at a shard with no code, which a restore needs unused. Plain HTTP keeps nothing, since such a client may rightly try again after a 404.
- **Cost.** A library's user must give a refused input a new key to have it judged again. A line behind another producer's refused line waits for a round trip and 20 ms. A refusal takes the room of a key.

**Tests.** The storms of `Conformance.*`, `KeptRefusals.*`, `Batches.NoLineIsAppliedBehindARefusedNumber*` and `Inputs.ALibrarysRefusedKeys*`.

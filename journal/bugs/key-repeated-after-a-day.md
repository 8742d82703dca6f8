# An input is applied twice once its identity is gone

- **Found by** a model that listed the limits which the manual admits.
- **How it showed.** An `Idempotency-Key` is repeated after 24 hours. Or a program restarts, and its client library sends an input again under a new producer.
- **Cause.** The shard has dropped the key, or never knew the producer.
- **What was built, and taken out.** With keys that never expire, the test passed. But at one key a second, a shard's table closed for good after 1,048,576 keys, which is 12 days. With expiry it was still open after five million.
  Any bounded table must either forget a used key or refuse an unused one.
- **The restart** is cured: every library's `send` [takes a key](../keys-in-libraries.md).
- **No system can do better** with keys that a client chooses freely, so [the promises](../../docs/promises.md#keys-that-have-expired) state it.
- **Test.** `LateKeys.*`.

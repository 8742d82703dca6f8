# An operator's etcd that was full and slow got too many writes

- **Found by** the gate, on a busy machine.
- **How it showed.** It logged 23 entries in 3 s, where 17 are allowed.
- **Cause.** As read from the code: the pause begins only when a refusal arrives, and swaps went on until then.
- **Fix.** After a refusal, only one swap is under way at a time.
- **Test.** `UnhelpfulEtcd.OneThatIsFullIsNotFlooded`.

# A key's repeat was not known through another build, token or client

- **Found by** models that ran a prepaid utility from the manual, and that tested the gateway.

| How it showed | Cause | Fix |
|---|---|---|
| A C++ program was rebuilt with a new enumerator in front, and its repeat of an applied payment was `refused` | The digest had enumerators by the client's numbers | It has their names |
| Two texts that differ in a byte that is not UTF-8 passed for one input | The digest was of JSON, which has U+FFFD for each such byte | Such a text is hashed as its bytes |
| An operator gave a held cluster a payment with a token that stands for the program's, and the program's repeat was `refused` | The digest had the token's role and prefix | It has only the owner. A token that cannot reach the process is denied before that matters |
| A key in quotes was applied twice, once from Python and once from `tandem send` | A box takes the quotes off a header, and not off a line | The command quotes such a key |

A shard stores one digest for each key, and that of JSON must stay as it was spelt, so that no deploy changes it. With names alone, a JSON client that sends an enumerator's number would no longer have matched a C++ client. So an input whose type has an enum brings a second digest, spelt the other way by the running module's numbers. Every input with a key also brings the digest of the other side of protocol 12.

**A bug in that fix.** A model testing it sent a debit by its number, and deployed a module that gave the number to `credit`. A credit under that key then passed for the repeat. So nothing is respelt by numbers once a box knows two modules that disagree on one. A repeat that is spelt as the first input was still matches.

**Cost.** The gateway hashes an input with a key twice, and writes it as JSON up to twice more if it has an enum.

**What is left.** A build whose message has a further field sends other values, so its repeat is refused. Leaving out fields that are zero would let `{"a":0}` pass for `{}`, though the field's default may be 5. A large floating-point value that a library has marked with a fraction matches what C++ sent earlier, but not the reverse. A call-off that is sent with no key is another input, which no cluster can tell from the program's.

**Tests.** `KeyDigests.*`.

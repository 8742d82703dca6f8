# Keys in the client libraries

## The problem

A library numbers its inputs under a random producer. A program that crashed and sent an input again was a new producer, so two runs that each sent 5 gave 10. Only a program that spoke HTTP itself could be exact.

## The options

| Option | Verdict |
|---|---|
| `send` takes a producer and a number | Not built. The program would have to store a count for each process, and deal with gaps and blanks. That is the work which the library exists to hide |
| A keyed input goes alone, to `POST /v1/processes/...` with `Idempotency-Key` | Not built. It works with boxes of 0.6.1, but costs a request for each input, and a second path for failover and credit in each library |
| **Batch lines and the binary protocol carry keys** | Chosen. The shard needed no change, since it already takes a keyed input in a batch's order |

## Order

A key says nothing about order, and the libraries promise order for each process.

- TypeScript and Python send a run of keyed inputs in one batch, whose lines the cluster takes in order. A run of the other kind waits until that has its outcomes.
- The binary protocol has no batches' order, so C++ has one keyed input under way for each process. That is one commit for each input to a single process, and no limit across processes. Giving a connection a `BatchOrder` would lift it.
- A numbered input that was given up can still arrive. So blanks take such numbers before a keyed input leaves, as they do before a numbered one.

At first a batch went on after a refused key. A model testing inputs sent `Count`, `Open`, `Count` to a type that starts on `Open`, and lost the answer. The repeat found the process running, so the first input was applied last and reported as saved.
A refused number leaves a gap that stops those behind it, and a key leaves none. So now the line stays open, and later ones to its process are `unknown` until the client sends them without it. Each refusal costs a round trip, as a blank does.
A shard of protocol 10 must replay as 0.6.1 does, so before `tandem upgrade` the gateway passes on one keyed line for each process from a batch.

## What a key cannot do

No blank can take a key's place, since a key that was refused must stay free for the mended input. So a keyed input that is refused after a copy of it went unanswered is reported as `unknown`. Its sender may simply send it again.

## The digest

The shard compares a repeat's digest. For a numbered binary input that is a hash of its bytes, which begin with the struct's fingerprint. Under a key, a program that was rebuilt with a wider integer would then be told that its repeat is another input.
So the gateway turns a keyed binary message into JSON and hashes the value, as it does over HTTP. The command line and all three libraries can then repeat each other's inputs.
A first test expected a struct with further fields to match as well. It does not: the digest is of what the client sent, so that no deploy changes it.

# Every numbered input has an owner, and an old repeat needs its sender's word

## The problem

Two tokens that chose one producer's name shared its numbers. Once a digest was gone, the second token's input passed for a repeat: it was acknowledged and not applied.
Protocol 10 met this with rules on tokens' limits and a `Tenure`, which told only some tokens apart, and only for some numbers ([the twin](bugs/twin-token-uses-up-numbers.md)). One producer that lost count met the same loss [by itself](bugs/different-input-under-old-number.md).

## Owners

| Option | Verdict |
|---|---|
| Hash the token into the producer's id | Every repeat after the upgrade would be new, and applied again |
| One owner for each producer in a shard | No bytes in a process. But one token would own the name in some shards and another in the rest, and a fleet whose devices all say `device` under tokens of their own would break |
| **One owner for each producer at each process** | Chosen. It is 32 bits of the hash of the token's name, in what was padding in `Producers`. A saved process grows by up to 5 bytes |

An input already carries its token's name, so only a token that was made with `--as` adds a note. The map resolves a chain of `--as` when the token is made, so revoking a link in it changes nothing.

A position has an owner too, or any token could raise it and make a bridge skip records. That owner is stored as one more position, so backups, restores and deletions needed no change.
Two tokens that raised a new position at once could each win some shards, and then both got 403 for ever. So shard 0 now takes a raise before the others, which adds one commit to its time.

`--as` needs protocol 11, because a coordinator of 0.6.1 would drop it from the map. Twins that take turns must therefore share one token through the upgrade. If they do not, the second gets 403 and nothing is lost.
Putting the owner into the token's secret would have worked before the upgrade. But the list of tokens could not show it, and a later `--as` could not follow the chain.

## What is not deleted yet

Protocol 10's replay needs `Tenure`, `is_anothers_number`, `replies_for` and `SenderLimits`. Under protocol 11 nothing writes the first three, and they guard only a stored producer until its next input. They can go with protocol 10.
Tokens that name their messages still raise positions of their own, since stored positions are there. Merging those into the prefix's would delete `own_reach` and the claims in `position_routes.cpp`.

## Repeats that cannot be compared

An earlier attempt refused them all, and failed: a shard keeps 2,048 digests, so an honest repeat was refused after one failover of a busy shard. Two things differ now.

- The answer is 428, or `unknown` in a batch, and not 422. A client that is told "reused" numbers the input anew and applies it twice. One that is sure of its count says so, and is acknowledged as before. The libraries and `after` vouch by their nature.
- For a sender that does not vouch, a shard keeps a mark of each input for a minute after the next has displaced it. The gateway notes that an input is unvouched, so the libraries' inputs pay no byte and no look-up.

A mark is one 64-bit hash of the process, the producer, the number and the digest. It can show that an input is a true repeat, and never that it is not. That halves its size, and no false match can refuse an honest repeat.
Marks lie in runs of 2,048, and a full run is sorted, so the index costs no memory and nothing to rebuild. There are at most 128 runs, which is 2 MiB in each layer of a snapshot. Above 4,400 unvouched inputs a second in one shard, they last for less than the minute.

With all 128 runs full, three runs of a loop on a busy 32-core machine gave these, by the thread's own clock. Adding a mark took 81 to 86 ns, with its share of the sort. Finding one took about 7 µs, and only an old repeat pays that. Saving them all took 1.6 to 2.1 ms.
They were not measured on a cluster under a flood of such inputs. If the 2 MiB in each layer shows there, make each run a record of its own, as a key is.

# What each client interface costs

## Method

One gateway thread, with a stand-in lane that answers at once and a client on loopback without TLS, 1.5 s for each row.
The figure is the thread's CPU time, kernel included. The machine had 32 cores and a load of 11 to 22 from other work,
so every run is given. Batches held 1,000 small inputs or 16 large ones.

| Interface | 16-byte string | 64 KiB string, at first | 64 KiB string, now |
|---|---|---|---|
| Binary input | 0.32, 0.41, 0.44, 0.33 µs | 48, 70 µs | 29, 31 µs |
| HTTP batch, a line | 1.2, 1.1, 0.9 µs | 153 µs | 56, 42 µs |
| HTTP single input | 16, 16, 18, 16 µs | 133, 174 µs | 93, 66 µs |
| Server-Sent Event | 0.17, 0.18, 0.14, 0.12 µs | 234, 249 µs | 39, 44 µs |

## The worst gap

Long strings in JSON cost several times what the binary protocol did. The profile had 54% of its samples in the loop that
escapes a string a byte at a time. Passing plain text eight bytes at a time, in both directions, closed most of the gap.
The binary row's code did not change, so its two columns show how noisy these runs were.

A small single input is mostly the kernel's time, for one read, one write and two wake-ups. Batching is the only cure.

## Through a whole cluster

`tandem bench --load interfaces --seconds 11`, five boxes, one run on a quiet machine.

| Interface | Callers | 32 bytes | 16 KiB |
|---|---|---|---|
| HTTP, singly | 1 | p50 1.1 ms | p50 1.1 ms |
| C++ `call` | 1 | p50 0.8 ms | p50 1.0 ms |
| HTTP, singly | 64 | 35,000 a second | 369 MB/s |
| HTTP batches | 4 | 2.1 M a second | 529 MB/s |
| C++ `send` | 4 | 3.2 M a second | 703 MB/s |
| Server-Sent Events | 4 | 1.7 M a second | 238 MB/s |
| C++ `follow` | 4 | 2.1 M a second | 175 MB/s |

Large records were the worst gap. A reader counted as behind once 256 KiB awaited it, even if all of that had come in the
same turn, so every larger burst paused it and the rest was fetched again. Only bytes left from earlier writes count now,
with 2 MiB as the bound on a burst. In two more runs `follow` read 250 and 244 MB/s, and a burst's p50 fell from 17 to 10 ms. The event
stream did not gain (137 and 178 MB/s, with the same p50); its trial does not read while it sends. Both readers' trials have stalls of
over 100 ms in most runs, which were not traced.

## A gateway at full size

Gateways took 1.8 cores, half of it in the kernel. Most of their own half was cache misses, since each wake-up finds the
caches cold and brings only 40 inputs.

| Change | Why |
|---|---|
| Pending calls are found through a ring indexed by their ids, with the payload inline, and are prefetched | No hash table, no second allocation, and misses overlap |
| A tick looks at a shard's calls only once the oldest could be overdue | It read three cold lines for each busy shard, 50 times a second |
| A small write is tried at once | Its completion handler was a turn of its own |
| A record's JSON is made once for all its readers | They are now on one gateway |

Together: 1.67 to 1.50 cores, one run each, with the first version of the table. That version kept the calls in the ring
itself and doubled it in a backlog. In its one run at 5 million a second, clients left healthy boxes 28 times and consoles
6,860 times, as they would if copying up to 100 MB had held up heartbeats. With calls in pages that never move, the next run had no such move, though
it also had faster lanes. What is left is mostly the kernel: 50,000 stream writes a second, whose delivery on loopback is
charged to the sender. Cumulative acknowledgements would save only a few bytes of an existing packet (reasoned).

### The prefetches were not there

On the grouped relay, half of the gateways' time was in `Calls::enqueue` and `Calls::on_answer`, stalled on a call's second cache
line. GCC had dropped the table's prefetches, [as it had the runtime's](event-path.md), so the first row above owed nothing to
them. `--load relay --grouped --nodes 4 --seconds 4`, alternately, in gateway time for each input:

| Change | Before, ns | After | Verdict |
|---|---|---|---|
| One reference to a caller for all its calls, with no atomic count, and a call in three cache lines, not four | 916, 927, 915 | 920, 899, 932 | Dropped |
| Prefetches that survive (`base/prefetch.hpp`) | 924, 1,043, 1,053 | 706, 795, 793 | Kept |
| Both | The same | 743, 736, 797 | No better |

The machine slowed from 11 to 5 or 6 million messages a second after the first of the last nine runs, for every build, so they
show no gain in throughput. Against the nodes' time in the same runs, gateways went from 0.42 to 0.31.

**Wrong guess:** the profile's hottest instructions were an atomic and a copy of the caller's pointer. They were only the first to
wait for the miss. A count of prefetch instructions misled too: all seven in the file belonged to xxHash and Boost.

### Single inputs from 64 callers

Each caller waits for its answer, so their rate is 64 divided by the wait: 23,700 a second at 2.7 ms. At 16 µs an input, that is
0.4 of a core over five gateways. The wait is the commit's, so nothing in the gateway would raise it (reasoned).

## Lossy networks and handshakes

- A record is usually a lone packet, so only a timeout finds its loss, and each further loss doubles that. With 5% loss on
  one box for 3 s, the longest wait was 1.51 s, which is three losses in a row. With `TCP_THIN_LINEAR_TIMEOUTS` on client
  sockets it was 0.77 s in 10 s of loss. A 50 ms floor in place of 200 was added on top: with both, a run on 12 boxes went from
  1.49 s to 0.45 s.
- The test machine's OpenSSL prefers P-384 for key exchange: 0.63 ms an operation against 0.04 for X25519, and a handshake
  has two on each side. The C++ client offers X25519 first. A box keeps its system's policy, and so has the last word.
- A handshake cost the client about 1.5 ms, mostly inside `libcrypto`, and a dead box's consoles make theirs one after another.
  The C++ client and the consoles now resume the session of their last connection to a box. With `--fault cut --consoles 1500` on
  a busy machine, alternately, 400 consoles had moved after 1,530, 1,055 and 643 ms before, and 250 after 510, 335 and 303 ms.
  The victims differed; beyond the first 160 ms that is 3.4, 2.2 and 1.2 ms each against 1.4, 0.7 and 0.6. Each gateway has its own key for
  tickets, so on a box with several lanes only some connections resume (reasoned).
- Reno in place of BBR changed nothing on loopback (p99 47 against 47 and 49 ms).

## Choices

- **Sessions see no socket.** They append to a buffer, and the turn ends with one write for each connection and at most
  one wake-up of the lane. Beast only parses; its asynchronous reads and writes would cost a write for each answer.
- **Bodies are checked in the gateway**, against the module's description, so a log never holds an invalid input and
  nodes never parse JSON.
- **Alarms are rounded to 10 ms** and pushed back lazily, so keepalives share wake-ups and a record resets no timer.
- **Listing asks each shard for a little over its share** of the page, and again only those that may have more. Asking
  all for a whole page would move every one of 300,000 names (reasoned). With 300,000 processes in 4,000 shards on five
  boxes, a page of 100 took 16 to 20 ms and one of 10,000 took 52 to 59 ms.

At first a large state or batch was converted in one turn, which held up heartbeats: see [assumptions.md](assumptions.md).

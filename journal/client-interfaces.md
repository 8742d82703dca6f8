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

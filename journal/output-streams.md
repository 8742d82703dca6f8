# Streams buffer nothing in the gateway

## Problem

Thousands of consoles read outputs through any gateway. Each must see every record once, through failovers and lost
frames, and one that stops reading must cost neither memory nor the others' time.

## Options (reasoned)

| Option | Why it lost or won |
|---|---|
| A subscription for each reader | A process with 1,000 readers on one box would send each record 1,000 times through its gate |
| One subscription a process, and a ring of recent records in the gateway | A second retention policy to size, and still needs a path for readers that fall off the ring |
| Readers at the same position share a subscription (chosen) | One mechanism covers joining, resuming and falling behind |

Every reader starts with a subscription of its own, which merges into another once both are at the same record. It could
not simply join the shared one: that may lag, and a reader who starts "now" would get a command from before it came. A
reader with 256 KiB unsent leaves its subscription, and takes a new one from the shard's retention when it has drained.
The price is a logged request for each join, and that a reader slower than the retention gets a `gap`.

## A crowd that comes back

A page of a backlog has up to 256 KiB, so a gateway asks for only 512 at once, which among 192 shards is two from each. Each takes a commit.
When a site dies, a third of the 40,000 readers move to other gateways, about twenty to each shard of each. That was ten commits in a row, just when one took 100 to 400 ms.
On 24 machines the median box had a reader that was 1.0 s behind throughout the storm, and in one run the longest wait of all, 5.5 s, spent 4.2 s there.

| Option | Verdict |
|---|---|
| Share the 512 pages among the shards as they need them | Reasoned: all shards need them at once |
| More pages | 13,000 readers could then be sent 3 GB that nobody has room for |
| **A first page of 4 KiB, which counts as a 64th** | Chosen. Most readers have missed only a few records. One that has missed more pays one more commit, and only in a crowd |

## Traps

- A resent "subscribe from now" is answered twice, with two positions. Taken at face value, the second looks like a gap
  in retention. So each subscribe has a fresh id, its first answer counts, and any other is checked like records.
- The headers of a stream that starts now wait for its position. Otherwise a client that opens a stream and then sends an
  input could miss the record.
- `alive` does not ask the primary. Each question is a synced log entry: 12,000 a second for 12,000 idle consoles.
  It is sent while the box hears a majority and the shard has let no request time out. Leases are renewed every 3 s for
  each shard, which also finds a lost last record. At first that was all, so a primary cut off from this gateway alone went
  unnoticed for seconds. Now the primary's *box* must have answered within 1.5 s, and one that has been quiet for half
  of that gets an early renewal: about one entry a second for each pair of boxes, and none where there is other traffic.

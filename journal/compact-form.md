# A compact form for entries and frames

**The problem.** An event of the national load cost 300 to 370 bytes on the links of 24 machines, and a survivor of a lost site would have to send 200 MB in the storm's second, on a link that carries 150.
Half of those bytes are the log, which goes to four members, a quarter are the spares' snapshots, and a fifth are messages and inputs on their way to a primary.

**The decision.** One form, which knows nothing of users' messages, compresses entries and the frames between lanes (`src/protocol/compact`, and `docs/formats.md` for the bytes).
It nearly halves the bytes, so the target of 100 is **not met**. What is left is listed at the end.

## The floor

The sample is one segment of a journal from 0.6.1 on 24 machines at the full rate: 772 entries with 197,192 inputs and 233,452 messages, 70.4 bytes for each before compression.
The bytes that really vary in it, counted by each one's range, are 13.4 for an event: 7 digits of each name, a time to the microsecond, a meter's number, an amount. No coder that is blind to their meaning gets below that.
An event crosses four links in the log and one on its way there, so the floor is about 67 bytes, without snapshots and acknowledgements.

## The options

Each compresses one entry at a time, so that a copy can start anywhere. Times are for an event on one core of a busy machine, and wandered by a fifth.

| Coder | Bytes | Writing, ns | Reading, ns |
|---|---|---|---|
| LZ4, as in 0.6.1 | 36.9 | 150 | 25 |
| Zstandard, level 1 | 28.5 | 310 | 90 |
| **Patterns** | **21.4** | 220 | 125 |
| Patterns, with the numbers stored pattern by pattern | 21.6 | 250 | 145 |

A library's coder finds repeats, and one table of frequencies for all that is left. But what is left here is digits, the low bytes of times and random amounts, in turn, and each has its own range. So the patterns are our own, and LZ4 still gets all that fits none.

Of the 21.4 bytes, 13.4 are the values, 2.5 the producers' ids, 2.1 the digests of events, 1.8 the order of the patterns, and the rest their declarations.

Other names and messages, as a share of what LZ4 leaves (`tests/replication/compact_test.cpp`):

| Serial numbers | With letters | UUIDs | Short JSON | Random payloads | Long paths | Eight recurring UUIDs | Texts of 16 KiB |
|---|---|---|---|---|---|---|---|
| 0.46 | 0.44 | 0.61 | 0.54 | 0.79 | 0.81 | 1 | 1 |

LZ4 wins the last two. No rule about the bytes told those cases apart safely, so a primary tries both coders in one entry of 16.

**The reader is blind on purpose.** Columns by field would have needed the runtime's letters and notes in the format. Here only the writer knows where to cut, and a wrong cut costs bytes and nothing else.

## What it gained

Alone, on a quiet machine of 32 cores, in turn with the commit before, three times each. Bytes are loopback's, with the clients', for an event. In these runs every entry and every run of frames of 256 bytes or more was packed.

| | Bytes sent | Bytes to disk | Cores | p99, ms |
|---|---|---|---|---|
| `10-million`, before | 237, 218, 233 | 300, 207, 240 | 15.8, 13.2, 13.2 | 426, 168, 500 |
| After | **130, 129, 138** | 181, 179, 212 | 14.6, 14.1, 15.0 | 88, 68, 88 |
| The grid with a kill, before | 275, 270, 282 | 325, 313, 328 | 14.5, 13.8, 13.0 | 68, 70, 70 |
| After | 232, 237, 232 | 314, 316, 301 | **15.4, 15.3, 15.9** | 70, 74, 82 |

Snapshots fall with the log, since a lane may write only two thirds as much of them as of its journal. The price is that a waking spare has more events to replay.

**The grid paid a tenth of its cores for a seventh of its bytes.** Its entries have about 70 events and its packets about seven, so declaring the patterns is much of the work. That led to two limits:

- An entry of under 4 KiB stays with LZ4, and a longer one needs a gain of a quarter.
- Frames are packed only in a cluster with several zones. In one zone, 0.3 µs for a frame is dearer than its 40 bytes. Between sites the links are narrow, and are paid for by the byte.

On 24 machines in three sites, with both limits, an event took 157 bytes in place of 293, and 94 in place of 205 in the storm's second ([the table](where-the-time-goes.md)). Later runs took 159 to 179, and 83 to 92. A box's lanes took 0.67 cores in place of 0.46.

## Wrong guesses

- That reading would take 25 ns. It takes 125, of which nearly half goes to finding each piece's pattern. Two of the three executing copies pay it, since the primary's node gets the plain draft.
- That mispredicted loops were the cause. Storing the numbers pattern by pattern, so that each loop has one length, made both directions slower. The cost is instructions.
- That Zstandard would be worth its time on snapshots. It leaves 57% of one at 240 MB a second, and its quickest level 58%, since a third of a meter's record is random. Snapshots' chunks just pass through the same packer, which gives them to LZ4.

## Masks in place of ranges

On 24 machines the form then took 40% of a lane in a storm, and the lanes were the limit. Each digit had cost a multiplication, and each number a loop whose length the processor could not predict.
Now a pattern is its first piece and a mask of the bits in which the others differ. `pext` and `pdep` gather and scatter eight bytes at a time. The cuts are inlined, so each kind of piece has branches of its own, and a packet's frames are parsed once.

The samples are synthetic, in the shape of 24 machines with 192 shards, but for the last, which is from a run on one machine. Times are the least of nine or more passes on one core of a busy machine, whose speed wandered by a third.

| For an event | Events in one | Bytes, before; after | Writing, ns | Reading, ns |
|---|---|---|---|---|
| A calm entry | 312 | 22.5; 22.6 | 237; 102 | 116; 52 |
| A calm packet, with its answers and confirmations | 52 | 31.1; 30.2 | 422; 209 | 183; 81 |
| An entry in the storm | 1,990 | 15.7; 16.5 | 151; 63 | 78; 38 |
| A packet in the storm | 747 | 17.9; 18.2 | 143; 104 | 66; 45 |
| A recorded entry | 1,634 | 13.6; 14.4 | 114; 52 | 53; 27 |

We had expected a tenth more bytes, since a digit now takes 4 bits and not 3.3. But a mask also leaves out constant *low* bits, as of times and ids, which a range could not. Part of the writing's gain is that LZ4 is now tried in one entry of 64, not 16.

| Also tried or weighed | Verdict |
|---|---|
| Naming a piece's pattern with no branch | Writing was about a tenth quicker, and reading a quarter slower, since each piece then waits for four loads in a row |
| No variants by varints for an input's message | Kept. It saves 0.1 to 0.3 bytes, since one random byte had doubled the patterns |
| Transposing 16 pieces into planes of bits, with SSE2 alone | Reasoned. It needs no second way for old processors, but most of a packet's patterns have under ten pieces |

A processor without BMI2 takes the bits one by one, and writes the same bytes. That way was not timed, and nor were AMD's processors before Zen 3, on which the two instructions are slow.

## Entries that a member has missed

An entry under 512 bytes is not compressed, and a quiet shard has few others. They were most of what a returning box was sent. So 32 or more short entries that a member has missed go as one LZ4 block, in a `PackedAppend`, which made them about 40% smaller.
Entries that are sent as they are logged never do, so no commit waits for it. A block holds at most 256 KiB, which bounds both the sender's turn and what a false length can make the receiver allocate.
The receiver at first clamped a greater length to that. It now drops the frame, as it does any block that does not yield exactly its length, and the next probe brings the entries again (`tests/replication/packed_append_test.cpp`).

## What is left

[One beat](one-beat.md) has since saved 20 to 30 bytes. [Bundles](bundles.md) save time and no bytes. On 24 machines an event now takes 146 to 157 bytes in the calm and 83 in the storm's second, so **both targets are missed.**
Of the calm's, the log is 92, inputs and letters about 22, and spares' snapshots the rest. So with no snapshots at all it would still be over 110.

| Step | Bytes for an event, reasoned |
|---|---|
| A short number for each producer in each shard. A producer's id now appears once in an entry for about every second input | 10 |
| One digest's byte for an event in place of two | 4 |
| Patterns that outlive a packet. A link's packet has about 70 frames, and declares its patterns anew | 7 |
| Leaving a request's gateway and id out of the log. Only an input that waits needs them on a backup | 12 |
| Snapshots in the compact form, which needs cuts from the runtime, and fewer of them | 25 |

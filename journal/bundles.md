# Bundles, and what else made a lane cheaper

This follows [cost-of-an-input.md](cost-of-an-input.md). The [compact form's masks](compact-form.md#masks-in-place-of-ranges), [channels](thin-channels.md#only-the-late-receiver) and [turns](one-beat.md#turns-within-a-beat) have their own entries.

## The problem

On 24 machines a lane was the first thread to be full in a storm. These are shares of the lanes' samples on four survivors.

| A lane | Calm, % | Storm, % |
|---|---|---|
| The compact form, with the parsing for it | 25 | 24 |
| First touch of fresh memory | 3 | 17 |
| The rest of the kernel | 18 | 10 |
| Reading, routing, holding and writing single frames | About 13 | About 18 |
| Copies | 7 | 9 |
| Channels | 6 | 4 |
| The cipher; LZ4, mostly for snapshots | 4; 5 | 4; 2 |

So no one change could give more than a quarter. An input was encoded and parsed three times between its gateway and its entry if it had to wait, and its answer twice on the way back.

**The floor.** In the storm an event needs two writings and one reading of the compact form, which take about 210 ns on a quick core, and 83 bytes sent and as many received, at about 1.5 ns each in the kernel and the cipher.
That is 0.45 µs (reasoned), of which the second thread can take a third. A lane took 1.1 µs.

## The options for bundles

| Where they are made | Verdict |
|---|---|
| In the client, with one answer | A client has 1.3 inputs for a shard in a calm beat, and about 6 in the storm. It needs a frame in four libraries, and each input still has its own outcome |
| In the gateway, as one logged request | A gateway passes on what it has after each client's packet, so its bundles would be no larger. Splits, erasing, replays and the node's loop would all have to look inside |
| In the gateway's lane, compressed once for the log | Its 6 to 30 inputs are too few for patterns |
| **In the gateway's lane, as the very events that the log is to have** | Chosen. The lane takes a whole beat's inputs at once, so it has the most to put together. No log, node or client changes |

The primary reads a bundle once, to count it and to see that it holds only its sender's requests. It then admits, holds or logs it with one look at its bounds and one copy, and divides it where the allowance ends.
Whatever could keep out a single input, such as an erasure or a split, has it take them one by one as before. A bad input is refused alone, since the gateway and the node see no bundle.

Answers that follow each other to one gateway and say the same go as the first id and the steps to the next. A bundle's inputs lie together in the log, so their answers do too. The gateway's lane passes that frame on unread.

**Confirmations** are nearly as many as parcels. Sending a third as many would save about 25 ns for an event in the calm and 5 in the storm (reasoned), and would slow splits and the trimming of outboxes. It was not built.

## A box's own packets

Half of the frames from other boxes are handed on to the box's other lane, unpacked. They went through a checksum, the cipher and a socket once more. Now they go into that lane's mailbox, with the same bound in bytes.

## What each change gained

The wide cluster has 12 boxes of two lanes in three zones, 96 shards and 2.2 million events a second, on one quiet machine of 32 cores. Each change was switched off by itself, in turn, three times. All audits passed.

    tandem bench --load national --processes 4104000 --boxes 12 --nodes 2 --lanes 2 --shards 96 --zones 3 --zone-round-trip-ms 10 --rate 1200000 --no-pin

| | Lanes' cores | Gateways' cores | Bytes for an event |
|---|---|---|---|
| With both | 5.60, 5.74, 6.28 | 1.23, 1.25, 1.33 | 107, 103, 107 |
| Without bundles | 5.92, 6.01, 6.22 | 1.26, 1.31, 1.36 | 106, 106, 108 |
| Without the mailbox | 6.04, 6.14, 6.08 | 1.24, 1.27, 1.27 | 102, 103, 104 |

**Each gains about 5% of a calm lane in two turns, and nothing in the third,** whose first run had the most hand-overs. We had expected twice that. A calm lane's time follows its turns and packets, which is how we came to look at the turns.
Bundles should gain more in a storm, where they are five times as large and inputs wait. That was not measured alone.
The grid at full size, whose bundles seldom have two inputs, took 14.8, 15.6 and 16.0 cores with them and 15.3, 14.6 and 16.1 without, on a machine that lost 2 to 5 cores. Inputs of 16 KiB are too large to be bundled, and were not timed.

On 24 machines, with the masks, the channels and both of these, a survivor's lanes took 0.53 cores for 933,000 events in the storm's second, which is 0.57 µs for each. The earlier run had 0.70 for 650,000.
Those were slower machines with twice the stolen time, and other changes came with ours, so this is only a direction.

## The C++ client

Half of its own time went to finding a process by its name, in two cache misses that nothing hid. It now keeps its latest eight inputs in a ring, and fetches first their places in the table and then their processes.
Any poll, read or acknowledgement empties the ring first, so nothing leaves later or in another order.
On the wide cluster the generator took 3.6, 3.9 and 3.8 cores in place of 3.7, 4.3 and 4.3, in turn. We had hoped for a quarter. Perhaps too few inputs come between two polls for the ring to fill, which was not looked into.

## What is left

| In a storm | Share | Why it stays |
|---|---|---|
| A gateway, at 1 µs for an input | Three quarters of the lanes' time | No function of it has over 8%. A call has four cache lines, and making it smaller touches every rule of retries |
| The compact form | A fifth of a lane | It is now bound by branches that cannot be predicted, about one for each event |
| A thread for a lane's links | A third of a lane would move (reasoned) | It saves no core, and on machines that lose cores each further thread on a commit's way is another chance to stall. A lane is now busy for under a third of the storm |

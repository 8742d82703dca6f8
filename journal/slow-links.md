# A client on a full link

## The problem

One load machine with a saturated tunnel moved its streams 205,000 times and waited 24 s with no fault in the cluster
([separate-machines.md](separate-machines.md#from-one-load-machine-it-failed)). Every client took silence for a death, and
a move costs a handshake and a copy of everything that is open, over the link that was already full.

To reproduce it, five boxes and the client ran in two network namespaces, with TLS. A third routed between them through
`tc ... tbf` each way, given below as rate and queue. Bulk TCP flows in both directions stood for the link's other users.

## Options

| Option | Verdict |
|---|---|
| A longer fixed deadline | Reasoned. Every real death would cost it, and some link is always slower |
| A deadline from TCP's round-trip estimate | Reasoned. Delayed acknowledgements put 40 ms into it on a sound link, and a connection that only listens has none |
| Count every packet as a sign of life | Reasoned. A frozen box's kernel still acknowledges, and a box that cannot hear retransmits for seconds |
| **Count packets with new bytes**, readable or not | `TCP_INFO` shows them: part of a TLS record, or what waits behind a loss |
| **Leave only for a box that answers** | The new connection starts at 150 ms as before, and the old one is kept until it is welcomed. So a death costs no more |
| **Learn from false alarms** | A box that was overdue and spoke again doubles that silence into the deadline, up to 2 s, halving every 5 s. A sound link has none |

Attempts to connect overlap, so a long round trip needs no rounds of growing deadlines. A connection that is left is
reset, since the kernel would otherwise go on sending its old copies.

The benchmark's consoles hear every box, so they leave one only while half are on time, and take a silence for the link's
once two boxes have shown it. The TypeScript client already asked a witness. Its fault was the 1 s deadline on a whole
request, which a large batch could never meet: that now grows with the timed speed of uploads and pings, and restarts
with each piece of an answer.

## Results

Runs of 20 s on a busy machine; where a cell has two, both are given. The grid ran at 4,000 messages a second with 200 consoles.

| Client | Link | Before: moves, longest wait | After |
|---|---|---|---|
| Consoles | 20 Mbit/s, 400 ms, 4 flows | Failed in both runs: no progress for 30 s | 118, 2.6 s and 32, 1.8 s |
| Consoles | 10 Mbit/s, 100 ms, 40 flows | Failed likewise | 0, 1.1 s and 46, 1.3 s |
| Consoles | 20 Mbit/s, 30 ms, 40 flows | 168, 1.4 s and 292, 10.7 s | 0, 0.6 s and 0, 0.4 s |
| 20 C++ clients, 50,000 inputs open | 4 Mbit/s, 50 ms | 74; 17,100 messages a second | 0; 24,200 and 22,400 |
| The same | 2 Mbit/s, 300 ms | 22; 11,500 | 0; 10,900 and 9,500 |
| TypeScript, 100 inputs a second | 20 Mbit/s, 400 ms, 4 flows | 15, 13.1 s | 1, 4.6 s |
| The same | 10 Mbit/s, 100 ms, 40 flows | 4, 5.3 s | 0, 1.3 s |
| The same, and 16,000 in two bursts | 1 Mbit/s, 200 ms | 10; 5.9 MB posted and 2,015 inputs given up | 0; 2.0 MB, none |
| The same, and 8,000 | 300 kbit/s, 300 ms | 11; 4.8 MB and 6,037 given up | 3; 1.1 MB, none |

The C++ clients' waits stayed at 23 to 32 s, which is the time that their window takes over such a link.

On a sound link, in three silent kills each, the last C++ client had left after 148 to 185 ms before and 152 to 162 ms
after; the last console had a new box after 121 to 162 ms and 158 to 162 ms.

**Wrong guess:** that delay alone does it. A queue that is steadily long delays every heartbeat alike and leaves no gap.
It takes loss, or a queue that fills suddenly. The run on separate machines has not been repeated.

# Handshakes in a crowd

**Problem.** When 12,000 consoles dialled five boxes at once, with a certificate whose signature takes milliseconds, under 3% connected. A gateway shook hands in the order of arrival, and each client had given up and dialled again before its turn.
So all its time went to clients that had left, and the status waited behind them.

| Option | Verdict |
|---|---|
| Look whether the client has left, before its handshake | Needed, and reasoned not to be enough. The oldest client that is still there is the one about to leave, and `tandem status` still waits behind the whole crowd |
| Threads for handshakes | Reasoned. They take the cores of lanes and nodes, and a larger crowd has the same fate |
| Refuse connections while many wait | Reasoned. Clients come back at once, and the status is refused with them |
| **One handshake at a time, between other turns, and the newest first once one has waited 250 ms** | Chosen, with the first |

A connection joins the line only when its greeting has come, so a silent one holds up nobody. While there is a line, the gateway also empties the kernel's queue of connections, which is in the order of arrival.

With 7,200 consoles on three boxes and a key of 4,096 bits, all had their streams after 66 s, in one run on a machine with a load average of 30 to 50. The consoles are three Python programs, which try again after 1, 2, 4, 8 and 12 s.

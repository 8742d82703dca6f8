# Leaving a dead gateway

**Problem.** The goal is that no client waits over 150 ms when a box dies silently. In 0.4.0 a client spent that much just noticing:
gateways spoke every 50 ms, a client allowed 150, and only then did it open a connection to another box.

## Options

| Option | Verdict (reasoned) |
|---|---|
| Lower the constants alone | Every idle connection would carry 50 heartbeats a second, and the move would still wait for a TCP and a TLS handshake |
| Pings alone, with no heartbeat | On a full uplink a ping waits behind megabytes of inputs. The client would then leave a sound box, and send them all again |
| Send every input to two boxes | No wait at all, but twice the gateways' and the logs' work, always |
| **Quick heartbeats on connections in use, and a standby that is pinged in doubt** | Chosen |

A gateway speaks every 20 ms on a connection that has a reader or was used in the last second, and every 100 ms on others. Any write puts
the heartbeat off, so a busy connection carries none. After 33 ms of silence the client pings its box and its standby. At 50 ms, plus the kernel's shortest
round trip, it moves if only the standby has answered. Silence on both is the client's own link, and the connection is kept.

A gap between two looks counts for at most 20 ms, so the client's own stall accuses nobody. Nor does the time in which it awaited nothing.

The TypeScript client already compared pings. It now starts after 30 ms, takes its own stalls out of the pings that it times, and pings a second box every 3 s to keep that
connection open. A console cannot have a stream open in advance without paying for its records twice, so it pays one handshake.

## Measured

Seven boxes of one node on a 32-core machine that was busy with other work. One client sent to one process every 2 ms (C++) or 4 ms (TypeScript),
through a box that held no copy of it, and that box was frozen. The figure is the longest wait for an acknowledgement, in ms, over eight freezes.

| | Load average | Median | Range |
|---|---|---|---|
| C++, 0.4.0 | 20 | 153 | 152 to 171 |
| C++, now | 29 | 54 | 52 to 59 |
| TypeScript, 0.4.0 | 20 | 173 | 163 to 259 |
| TypeScript, allowing twice its slowest recent ping | 18 | 68 | 61 to 201 |
| TypeScript, allowing 1.5 times | 29 | 66 | 61 to 75 |

Eight freezes cannot show that the factor is what removed the 201.

`tandem bench --boxes 7 --nodes 1 --state-bytes 1000 --kills 3 --no-after-trim --seconds 15` gave these times until the last one had moved, in ms:

| | Load average | Input clients | Consoles |
|---|---|---|---|
| 0.4.0 | 47 | 148, 154, 154 | 118, 138, 497 |
| Now, two runs | 43 and 55 | 49 to 54 | 46 to 67 |
| 0.4.0, two runs | 53 and 92 | 153 to 383 | 157 to 1,132 |
| Now, two runs | 83 and 99 | 47 to 59, and once 217 | 82 to 124, and once 309 |

With the machine three times overloaded, each run had five moves of input clients for three kills, so some were needless. Every run passed its checks.
Nothing was measured at full size.

The price, as processor time of five gateways with 300 C++ clients, in ms a second, at a load average of 70:

| | 0.4.0 | Now |
|---|---|---|
| Idle clients | 93 | 81 |
| Each follows a process that emits nothing | 79 | 223 |

## What was not obvious

- **A standby stops the client from learning.** Patience grew only when a silent box spoke again, and a client that always leaves at 50 ms never hears that.
  So it listens to the box that it left, up to twice its patience. A longer silence teaches nothing, since that move was right.
- **The standby must answer a fresh ping.** Its last heartbeat proves nothing about the link now.
- **A standby needs an address while all is well,** and looking one up blocks. Names are therefore looked up when the client is made, and
  again only when it has no box.

# The Python client, its bridges, and typed scans

## The problem

A Python program wants calls that block, but a call that blocks in a socket cannot tell a dead box from a slow shard. It must also survive Ctrl-C and `fork`.
Only the chosen designs were built, so the others have no figures. Those of the client are in [its page](../docs/python.md).

## Waiting and sending

| Option | Why not |
|---|---|
| `http.client` with a timeout | A timeout of 50 ms would leave healthy boxes, and one of a second is 20 times a failover |
| `asyncio` in a thread | It has no HTTP client, and every record would cross between threads |
| Sending in the caller's thread | An iterable that blocks would hold back the inputs before it, and an interrupt could land between numbering and sending |
| Sockets that never block, under `http.client`'s parser, and threads that send | Chosen |

Every wait is a `poll`, and only the time spent there counts as silence. So a program that was itself held up blames no box. The rules for numbers and pings are those of the TypeScript client.
A stream has no thread: the cluster already pauses a reader that is behind, so a buffer would add nothing.

An `ask` travels alone and has a thread of its own. A batch is answered with its slowest line, and a deferred reply may take 20 s.

A child of a fork is found by its process id at each call. It then builds new parts and touches none of the parent's, whose locks may be held by threads that the child lacks.

## The MQTT bridge

The bridge could send a device's serial as the input's number. One reading that the device or the broker lost would then leave a gap that stops the device for good. So the process compares
serials, which takes two lines.

Paho 1.6 acknowledges a message as soon as its callback returns. Sending from the callback would cost a commit for each reading. The bridge drives Paho's loop itself instead, and lets it write only
after a whole batch is saved.

## Scans in C++

`GET /v1/states` is JSON, and only JSON has the chosen fields alone. Reading it straight into the caller's struct would take a number of seconds for milliseconds, and would refuse a nested struct that leaves
fields out. So the client reads each line as the module's own type, and converts that as `read` does. It fetches the module's description before and after the cut is taken, and starts again if they differ.

A scan cannot move to another box once it has begun, so a false alarm costs all of it. The Python and TypeScript clients therefore wait a second before they ping a scan's box, and the C++ client waits out its patience.

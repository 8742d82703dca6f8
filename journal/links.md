# Links between lanes

**Problem.** At full size each of 25 lanes sends 3 KB to each of 24 peers every 3 ms: 200,000 packets a second. And a
healed partition must carry traffic again within a second.

## The cost of a packet

OpenSSL on a socket makes a system call for each record, and a reader learns that it is done from one more that fails.
Here OpenSSL works on memory, and the link makes one `send` for a flush and one `recv` for a readable socket. The
alternatives were reasoned: Asio's TLS stream adds a copy and a handler for each record, and the kernel here has no TLS.

Measured with that pattern, 25 boxes in one process on a 32-core EPYC virtual machine, both ends together:

| | µs a packet |
|---|---|
| Kernel | 11 to 14 |
| User | 10 to 12 |

That is about 4.5 cores. The profile is flat: 58% kernel, 22% libcrypto, 8% libc, 7% libssl, 3% the checksum, 3% the
links' own code. **Wrong guess:** 2 µs for TLS at each end; it takes over 3, part of it OpenSSL 3.0 looking up parameters
by name for each record. A record layer of our own might save some of that, but it is not worth owning one ([it later was](cost-of-a-packet.md)). Fewer and
larger packets save far more. BBR, CUBIC and Reno differed by less than two runs of one of them, so the system's choice
stays.

The first version kept about 450 KB at each end of each link, left over from what queued up during the handshakes.
Buffers now go back after 64 small uses; freeing after each large one would have made a busy link allocate for every
packet. The process still grew by 273 KB for each end, probably because the allocator keeps what is freed. That run, on
a busier machine, took 26 µs a packet.

## One connection for a pair

With one in each direction, TCP's acknowledgements could not ride on data (reasoned). The price is that both ends may
dial at once, which heartbeats make usual. The listener's thread sees both calls and keeps that of the lower endpoint
*before* either carries data, so nothing is lost or reordered. Refusing by rank alone is not enough: the higher end's call
may have been welcomed just before the lower end dialled. So the higher end waits for its own reply first. A test crosses
200 pairs of calls at different offsets.

## After a partition

TCP doubles its pause with each loss, so after 15 s it may wait about as long again. Until 0.4.0, links capped that pause at 1 s where
the kernel allowed, gave a connection up after 3 s without progress, and dialled again with a short timeout.

Two boxes in a network namespace whose loopback was taken down, Linux 7.3, one try each:

| Cut, s | 0.3 | 0.7 | 1.5 | 2.5 | 4.0 | 6.3 | 15.1 |
|---|---|---|---|---|---|---|---|
| Packets in both directions again after, ms | 139 | 154 | 131 | 154 | 140 | 405 | 125 |

That cap needs Linux 6.15, which no Debian has. So a link now watches its own delivery. After 200 ms with no byte acknowledged, and once TCP
has had to resend, it dials a second connection and keeps whichever moves first. A call opens a new attempt every 100 ms and keeps the earlier ones,
so one rule serves a healed network and a distant peer. Closing the old connection first would be simpler, but a lossy link would then spend its
time in handshakes (reasoned). A peer that is only slow to read causes no resends, so it is left alone.

With the options of 6.15 refused, and cuts of 0.15 to 15 s made by nftables, packets passed both ways again after 5 to 64 ms, in 19 readings.

The first version set a socket's options once it had connected, and `lossy_link` then waited 5.28 s. The first round trip sets TCP's pause, so they
now go on before. The scenario then waited 3.79 s, and 1.41 s with the options of 6.15 refused. That is one run each, so the cause is not proven. In the
failed run a link that lost half of its packets crawled for five seconds before either end was blamed.

**Not measured:** the handshakes of 400 boxes, which share one thread in each box.

# What Tandem assumes of others

Tests cannot show that a sync is missing or that a key is used too long, so the code that calls etcd, OpenSSL and Linux,
and that speaks HTTP, was read against what those promise. The last column says how each point is known. "Recalled"
means from knowledge of the standard, which was not opened again.

## Mismatches, now mended

| We assumed | In fact | Change | Known from |
|---|---|---|---|
| TLS looks after its keys | TLS 1.3 allows an AES-GCM key about 24 million full records, and OpenSSL does not count. A link at 10 MB/s gets there in 11 hours | A link changes its key every 65,536 records | Reports in OpenSSL's tracker |
| A map that can be read after a restart is on the disk | A host killed between `write` and `fdatasync` leaves it in the cache. The next write went over the only synced copy, so a power cut then could cost both | Both files are synced when opened. No test: it needs a kill and a power cut within milliseconds | Reasoned |
| etcd takes any map | It refuses a request over 1.5 MiB, and then nothing could fail over. The limits on tokens alone allow a third of that | The limit is 5 MiB. No test builds such a map | `etcd --help`, its page on limits |
| A data folder takes `O_TMPFILE` | An overlay, which is a container's usual root, refuses it on Linux 6.1. The first large backlog would have stopped its shard or its host | The spill file is created by name and unlinked at once | Reports of `EOPNOTSUPP` under Docker on Debian 12. Not run on that kernel |
| A file in memory may be as long as it likes | `RLIMIT_FSIZE` covers it too: under a limit of 100 GB the host died of `SIGXFSZ`, with an empty log. Under `RLIMIT_AS` it started, but a node could not have mapped a bin of 256 GiB | A host refuses either limit, and names it | Tested; the mapping is reasoned |
| `posix_fallocate` takes any file that is open for writing | Where the file system cannot allocate, glibc reads the file to do it, so the first recycled segment would have stopped the host. A signal may also interrupt it | The file is opened for reading too, and the call repeated. No test | `posix_fallocate(3)` |
| A sparse mapping costs nothing | A core dump reads every page of it, which allocates each | `MADV_DONTDUMP` | Recalled (`get_dump_page`) |
| Beast refuses a body that it cannot frame | With `Transfer-Encoding: gzip` it sees no body. A batch would be answered as an empty one, and its lines read as the next request | 400, and the connection closes | Beast's `basic_parser.ipp` |
| Beast's limit on headers covers trailers | It covers neither them nor a chunk's size line. A trailer of 64 KiB threw `length_error`, which **stopped the host**, and `/v1/ping` needs no token. Trailers were also mixed into the headers | Chunks are offered 16 KiB at a time, and the headers are kept apart | `basic_parser.ipp`, `fields.hpp`; tested |
| `HEAD` and a whole URL as the target are optional | A server must take both, and must close after chunks from an HTTP/1.0 client | Done | Summaries of RFC 9112; `HEAD` and the closing are recalled |
| Closing the socket ends a TLS connection | Without `close_notify`, OpenSSL 3 reports "unexpected EOF" to a client that reads to the end | Sent. The client port now also changes its keys each GiB | Tried with Python's `ssl`, and with both clients at 4 KiB a key. No test: loopback has no TLS |
| A reader of events keeps its position across connections | Browsers do. By the letter, a first event without an `id`, such as `alive`, clears it | After `Last-Event-ID`, the first event has one | Recalled (the HTML standard) |
| `Date` is optional | A server with a clock must send it | Sent | Recalled (RFC 9110) |
| A certificate from our CA says who is calling | It only says that some box is | It carries the box's number, which both ends check. A name would not do: names are used again, and a box with an old map does not know the new ones | Tested |

## Assumptions that held

| Assumption | Known from |
|---|---|
| Comparing the value of a missing key fails, so a late swap cannot seed a fresh etcd | etcd's `applyCompare` |
| etcd 3.4 lists members from local memory. The steward asks the leader's seat, and rosters are ordered by term | etcd's `MemberList` |
| An `O_DIRECT` and `O_DSYNC` write through `io_submit` completes only after its sync, in freshly allocated space too | Linux's `iomap_dio_complete` |
| Each rename follows a sync of the file and precedes one of the folder, and a failed sync is never retried | Our code; `fsync(2)` |
| A futex in a `MAP_SHARED` file works across processes, and flag-then-look on both sides loses no wake-up | Our code; `futex(2)` |
| A socket stays in an epoll set while a child that is being started has a copy, so links remove it first. The hosts' poller does not, but checks each event | Our code; `epoll(7)` |
| Raising `SO_RCVLOWAT` grows the receive buffer, lowering it does not shrink it, and the kernel's tuning goes on | Linux's `tcp_set_rcvlowat`, in old and new versions |
| etcd takes an election timeout of five heartbeats. It takes no less | etcd's `Config.Validate` |
| A hole punched in a file sealed against shrinking frees its memory | `tests/host/shelf_test.cpp` |
| `MADV_POPULATE_WRITE` changes no byte, so it is harmless on memory that was freed meanwhile. Before Linux 5.14 it fails, which costs only speed | Recalled (`madvise(2)`) |
| A child inherits the niceness and cores of the thread that starts it, and anyone may lower their own child's priority | Recalled (`sched(7)`) |
| A host needs no privilege | Five boxes ran as `nobody` with `no_new_privs`, and took an added box, a drain and a removal |
| An `id` with no data moves a browser's position, and the position outlives a reconnection | Chromium's `EventSourceParser` |

## Mismatches that remain

- A request without `Host` is served, though RFC 9112 says to refuse it. Nothing here reads it, so a refusal would only break
  hand-written clients that work today.
- A link sets `SO_RCVLOWAT` before it dials. Older kernels, 6.1 among them, then choose the window's scale for that size, so
  the dialling end never offers over 2 MiB (`tcp_select_initial_window`). That is 200 MB/s at a round trip of 10 ms.
- etcd advises an election timeout of ten round trips (recalled), which 75 ms meets up to 7 ms.
- On a file system that refuses `O_DIRECT`, `io_submit` blocks the lane for each write. That is slow, and safe.

## Holes that were known, and what closed them

Founders that all lose their disks are in [lost-disks.md](lost-disks.md), and boxes named as gone that are only cut off in
[naming-boxes-as-gone.md](naming-boxes-as-gone.md).

### Curves and host names

Links offered only X25519, so a host stopped at its start where OpenSSL is kept to FIPS curves. They now offer P-256 as well, or alone if OpenSSL refuses the list. The test stands in for such an OpenSSL; no real FIPS provider was tried.

Links and the command line had learnt to try each address of a host name, but the C++ client still dialled only the first. Its socket now moves on unless a box answers there, and the command line uses the same rule.

### A late copy of a refused command

A `resume` that found nothing parked left no trace, so a copy that the gateway had sent twice could skip a later event.
A `kill` of a process that was not running could end its successor. The shard now keeps the answer, whatever it was.
Commands also shared their keys with inputs, so a kill with an input's `Idempotency-Key` said "killed" and did nothing.

### Long turns in the gateway

A batch is now taken 128 KiB at a time, and a larger state is turned into JSON on a helper thread. The longest gap between
one stream's `alive` events, asked for every 20 ms, in three tries on three boxes with a load average of 16 on 32 cores:

| Meanwhile | Before | After |
|---|---|---|
| A batch of 16 MB with 5 million small objects | 362, 353, 347 ms | 23, 25, 24 ms |
| A read of a 15 MB string | 65, 20, 20 ms | 58, 21, 21 ms |

The C++ client leaves a gateway after 150 ms, so one such batch sent all of them away. The string showed no gain: it is
all copying, which stays on the gateway's thread. A state of many numbers was not measured.

The refusal that met a gateway's failure is in [client-numbering.md](client-numbering.md), and `alive` from a gateway that
is cut off from one primary is in [output-streams.md](output-streams.md).

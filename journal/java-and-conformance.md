# A Java client, and one suite for four libraries

## Problem

Three trials stopped because a utility's services are in Java. A fourth library is a fourth copy of the rules for numbers, blanks and doubt, and the three that existed had each been tested by cases of its own.

## The suite

The C++ library speaks the binary protocol and the others HTTP, so a case cannot be a file of bytes. It names what the boxes get, such as `a#2 blank`, and what they answer. Two fronts of one scripted box put that into each protocol.
A strict script fixes the order of requests, which holds only while one input is open. So floods meet a small model of a process instead, with faults at given inputs.

Python and TypeScript passed all 40 cases at once. **The C++ library failed one.** An input's answer was lost, and then both its repeat and its blank were refused, as after a deploy that removes its type of process. It was reported as refused, though the first copy may have been applied. It is now unknown.

One difference stays outside the suite. When the cluster has forgotten a client's numbers, the HTTP libraries go on under a new producer, and the C++ library gives that process up.

## The library

| Choice | Why |
|---|---|
| HTTP, as Python does | The binary protocol needs the module's field encoding, which would be a second large copy of logic |
| The JDK's HTTP client | It needs no dependency, and can hand a body over piece by piece. Its thread ends only when it is collected, since Java 17 cannot close it |
| Jackson, with strict settings | By default it rounds 1.5 to 1, gives 0 for a missing field, and reads an enum's number as its place in the Java enum |
| `close` waits for futures | Kafka's producer does, and a `try` block would otherwise drop inputs with no sign |

## Its rate

`client_benchmark` and `tandem.Benchmark` ran in turn, three times each, against a new cluster of five local boxes. Other work kept the machine's 32 cores at a load of 34 to 48, so the rates vary up to fourfold. The client's own processor time, with the JVM's compiler and collector, is the steadier figure.

| Inputs | C++: a second | Java: a second | C++: µs of a processor each | Java: µs each |
|---|---|---|---|---|
| One number, to 10,000 processes | 2,255,000; 1,441,000; 595,000 | 414,000; 163,000; 150,000 | 0.38; 0.57; 0.63 | 2.7; 3.0; 2.5 |
| The same, with a future for each | | 367,000; 118,000; 118,000 | | 4.7; 4.7; 4.5 |
| One number, to one process | 743,000; 753,000; 624,000 | 194,000; 151,000; 145,000 | 0.42; 0.52; 0.52 | 2.4; 2.3; 2.7 |
| 900 kB, to one process | 142; 111; 84 | 97; 111; 76 | 2,500; 3,100; 2,900 | 5,600; 5,200; 8,200 |

A lone small input took a median of 1.0 to 1.6 ms from C++, and 2.5 to 4.3 ms from Java. One of 900 kB took 3.3 to 6.3 ms, and 7.8 to 13 ms.
So Java costs its client about five times as much for a small input, and twice as much for a large one. It used about a core or less for small inputs. The boxes' cost of reading its JSON was not measured.

## OpenAPI

`routes.json` has what only a person can say of each route. Roles and versions come from the table of routes, and a test compares the two. Each input of the running module gets an operation with exact types.
OpenAPI Generator's Python client sent and read through it. Schemathesis tried 49 of 62 operations with 4,614 cases, and 148 more that had to be accepted. Its first runs found that `mail=0` was taken but not described, and that the cluster takes unsigned numbers beyond `int64`. The second stays, as generators know no wider type.
It left out streams, batches, and the commands that would take the cluster apart. `tests/openapi/try-public-tools` repeats this.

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

## OpenAPI

`routes.json` has what only a person can say of each route. Roles and versions come from the table of routes, and a test compares the two. Each input of the running module gets an operation with exact types.
OpenAPI Generator's Python client sent and read through it. Schemathesis tried 49 of 62 operations with 4,614 cases, and 148 more that had to be accepted. Its first runs found that `mail=0` was taken but not described, and that the cluster takes unsigned numbers beyond `int64`. The second stays, as generators know no wider type.
It left out streams, batches, and the commands that would take the cluster apart. `tests/openapi/try-public-tools` repeats this.

# Kafka: a pinned library, and Apache's own broker in the tests

**Problem.** The bridges of 0.6.1 used Debian 12's librdkafka 2.0.2, and were tested only against its mock. A model that ran them on Kafka 4.4.0 found twelve faults, three of which lost records.
That library cannot log in to Kafka 4 by SCRAM, can wait for a dead leader for good, and shows neither a topic's id nor a leader's epoch.

## The library

| Option | Verdict |
|---|---|
| Require the system's to be 2.6.1 or later | Debian 12 could not build the bridges |
| conda-forge's build of 2.14.1 | Users would need micromamba, and the package would bring a second OpenSSL |
| Debian 13's source of 2.8.0, with its own CMake files | They probe the system, silently leave out each feature whose package is missing, and install themselves |
| **That source as one static library of ours** | Chosen. It is fetched as QuickJS is, and goes through the compiler's cache |

Its features are fixed, so every build has TLS, SCRAM, Kerberos, OIDC and all four codecs. Kerberos and OIDC have not been run. Nobody patches it for us, so its pin must follow its releases.

It crashed the bridges in two ways, each seen once on a crowded machine, and traced from the kernel's report:

- Reading a group's offsets through the calls for administrators follows a null pointer if the answer is "not the coordinator" and the handle is in no group (`rdkafka_request.c:1369`). The bridge reads them as a member would.
- `rd_kafka_rebalance_protocol` gives null while the reader leaves its group. A bridge that stops just after subscribing, as at a topic made anew, can meet that.

Its error for a failed login also comes when a broker restarts in mid-handshake, so a bridge gives up only when logins have failed for 15 s.

## The broker

Maven fetches 45 jars. Formatting and starting one broker took about 15 s on a crowded machine, and a case takes 2 to 10 s.
CTest runs each case as a program, so a broker for each would have tripled the time, and one for all would need a fixture that outlives its starter. So each suite is one test, whose cases share a broker and have topics and groups of their own.

A lost tail is made by killing the broker and truncating its file, retention by deleting records, and an outage by freezing it. The mock is left with three cases, which answer one request with a chosen error.
The tests have one broker, so elections among several were checked only by the model's scripts.

## The model's scripts, on the new bridges

Of its twelve scripts, eight pass as they are. Four count a topic's records by its end offset, which now counts markers, or time a kill by that. They pass in copies with these changes:

| Script | Change |
|---|---|
| `batch_over_topic_limit`, `scram_refused_by_kafka_4` | They count committed records. Unchanged, they saw 50,009 offsets for 50,000 records, and 3 for 2 |
| `out_compacted_topic_goes_back`, `out_blind_behind_transaction` | They also leave records committed and unacknowledged by a token that may not acknowledge. Their paused broker no longer gets any record, since a transaction must first name its partitions |

With a reader of committed records, its load on three brokers decided each of 234,600 readings once and in order, through kills and freezes of bridges and brokers. So did 38,600 through too few replicas, moved partitions and the death of all brokers.
The new bridges also took over from those of 0.6.1 on a cluster of 0.6.1, with 26,300 readings decided once. Three more scripts of `out` use a broker of the model's own that has no transactions, so they can show nothing now.

Its measure of speed ran once for each version, one after the other, on a machine with twice as much work as cores. So only large differences mean anything.

| | 0.6.1 | Now |
|---|---|---|
| `in`, records a second for each core of the bridge, of 40 bytes and of 10 kB | 469,000 and 16,700 | 418,000 and 13,600 |
| `out`, the same | 172,000 and 17,400 | 212,000 and 13,400 |
| Median from a reading to the writing of its decision, at ten a second, in two runs | 59 and 28 ms | 30 and 368 ms |
| Of 32 readings after a lull, those that took over 0.5 s | 3 | 3 |

The two runs of the new bridges had the same settings, and the slow one was not traced. A reader of committed records waits for the commit as well, which that measure leaves out.

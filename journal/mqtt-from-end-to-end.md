# The MQTT bridge no longer takes the broker's word

**Problem.** The bridge acknowledged a command once the broker had. Mosquitto does that for a message that its access list denies, that nobody subscribes to, that meets a full queue, or that it loses in a crash two seconds later.
The bridge itself dropped commands to keys that no topic can hold. A device drops a number that is not above its last, so sending a lost command again is useless once a later one has got through.
In the other direction, one pressed process stopped the readings of all.

| Option for commands (reasoned) | Verdict |
|---|---|
| MQTT 5's reason codes alone | They show a denial, a size and a missing subscriber. They show neither a full queue nor a crash, and a logger that subscribes to everything hides a missing device |
| Acknowledge only what the device confirms | Exact. But devices in the field do not confirm, and an acknowledgement covers all earlier records, so one absent device would fill the quota and stop every process. With two brokers, every device is absent from one |
| The device's process keeps its commands, and emits them again on a timer | A handler does not know its record's number, and the list grows for ever for a device that does not confirm |
| Retained messages | They hold one command for each topic |
| **One command under way for each device; confirmations where the device gives them, and else all that the broker tells; and a process for each device that takes what has waited a minute** | Chosen |

For a device that does not confirm, a command counts once the broker has had it for 3 s on one connection, and has then reported no drops under `$SYS`. Mosquitto has no other sign of a full queue.
That is no proof, and the manual says what remains.

A confirmation counts only if it names a command that waits. Taking it as "all up to here" would let one stale number from another cluster discard every later command.

**Readings.** Leaving a pressed device's readings unacknowledged does not help, since the broker sends only 1,000 of those. Keeping them in memory loses them in a crash. So they go to a second process, which emits nothing and so is not pressed.
A test sends 2,499 readings to a pressed process, and sees another device's arrive, and all 2,499 after a kill of the bridge.

**Traps.** Paho 1.6 reads an answer's reason code and discards it, so the bridge overrides one private method. It also sends its old messages again after a reconnection, so each connection gets a new client.

**Cost.** One more input for each device that has had commands in a quarter of a second, and one small process for it. The example grew from one file to seven. Its speed was not measured.

## What a second look found

**A logger at one broker lost another broker's commands.** Broker A refused command 1, so its bridge left that in the outbox, and was restarted. Broker B had a subscriber on `devices/#`, so its bridge reported command 2
as passed, which emptied the outbox. The device got only 2. An entry now names the bridge that kept it, unless that broker said that it has no subscriber, and only that bridge or the device can clear it.
An outbox for each bridge would also do (reasoned), but an erasure would have to find them all.

**A module with no outboxes stopped for good.** With two brokers, each has commands that nobody subscribes to, so each bridge stopped at 100,000 unacknowledged ones, where 0.5.1 went on. Dropping them at once would lose
those of a device that subscribes late. They are now logged and dropped only at that limit.

**One refused command starved every device.** The test of refusals failed in 14 runs of 14 on a busy machine. The first guess, that the probe was denied, was wrong. With `max_queued_messages 0`, Debian's Mosquitto 2.0.11
hangs up just after it refuses a message. If the bridge read the answer and the hang-up in one turn, it threw the answer away, and began each connection with the same command. It now hears the answer, lets the other devices go
first after a hang-up, and sends receipts on a connection of their own. `mosquitto.conf` has a large limit in place of 0.
The first try also held back the first unanswered command after a refusal, and so kept an innocent device behind the refused one for ever.

**Throughput beside 0.5.1's examples,** a second, in alternate runs against one cluster of three boxes, at a load of about 100 on 32 cores, before these three changes:

| | 0.5.1 | 0.6.0 |
|---|---|---|
| Commands to one device | 3,258, 4,887, 2,297 | 2,802, 2,266, 2,700 |
| Commands to 2,000 devices | 3,726, 4,981, 6,579 | 5,494, 3,380, 5,244 |
| Readings | 7,321, 5,089, 6,925 | 6,497, 5,453, 7,468 |
| The historian's rows, from a backlog | 25,335, 21,633, 24,014 | 35,494, 28,933, 36,940 |

One device now gets one command for each round trip to the broker, so a distant broker would cost more than this one on loopback did.

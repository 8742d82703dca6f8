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

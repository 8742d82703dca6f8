# A new broker's bridge overtook a dead bridge's commands

- **Found by** a model testing the client libraries and the MQTT bridge.
- **How it showed.** A broker and its bridge died with a command undelivered. The device moved to a new broker, whose bridge gave it the next command. It then dropped the first as a repeat.
- **Cause.** A new consumer has only the records that come after it was made. The older ones lay in the dead bridge's consumer, which nobody else read.
- **Fix.** At its start a bridge opens its own consumer, reads the other bridges' consumers without acknowledging, and then the outboxes. Commands move only from consumers to outboxes, so that order misses none. It publishes nothing before.
  Commands now also move to outboxes while the broker is away, so the quota does not fill.
- **Still open.** A token for one consumer cannot list the others. Such a bridge says so in its log, and must be the only one.
- **Test.** `tests/python/test_mqtt_unseen.py`: `test_a_new_bridge_begins_with...`.

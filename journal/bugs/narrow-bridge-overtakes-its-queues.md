# A bridge with a narrow token overtook what waited in the queues

- **Found by** a model testing the client libraries and the MQTT bridge.
- **How it showed.** A command waited in an outbox. The bridge was started again with a token that could not read outboxes, published the next command, and the device never took the first. Readings in an inbox were lost likewise.
- **Cause.** A denied read was logged and taken for an empty queue. A later number covers all earlier ones.
- **Fix.** A denied write or probe ends the bridge before it acknowledges anything. A token that may send to the queues but not read them keeps nothing there, probes each device's queue with `ExpectEmpty`, and exits at one that is not empty.
  A token for `device/` alone cannot even probe. The bridge stores nothing, so it cannot know whether an earlier run kept something: the operator says so with `--no-queues`. That is an upgrade step.
- **Test.** `tests/python/test_mqtt_unseen.py`: `test_a_bridge_that_may_not_read_an_outbox...`. The test of a bridge without outboxes now passes `--no-queues`.

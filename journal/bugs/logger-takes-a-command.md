# A logger took a confirming device's command

**Closed in 0.7.0:** devices [must confirm](../safe-defaults.md) unless the bridge is given `--trust-broker`. The rest is about that mode.

- **Found by** a model testing the client libraries and the MQTT bridge.
- **How it showed.** A logger subscribed to `devices/#`. A command went out before the bridge had heard that its device confirms, so the broker's word counted. The device got only the later commands.
- **Cause.** A broker says only that somebody has subscribed. The bridge learnt that a device confirms from that broker's retained messages, and from outboxes only when it had trouble.
- **Fix.** Before a command to a device that is not known to confirm, the bridge probes its outbox, which now also says whether the device confirms. A command that passes on a broker's word goes into the outbox's `unconfirmed`.
  The device's first confirmation puts those back in the queue, and the bridge publishes nothing to it until it has read them. It keeps the latest 100, since a device that never confirms would grow without bound.
- **What else was tried.** "Every device confirms unless that is waived" stops all commands after the first to each device that follows the released manual without confirming.
  Publishing to a decoy topic, to learn whether a wildcard subscriber exists, misses a logger of one device's topic.
- **Cost.** Two more inputs for each command to a device that does not confirm, and up to 100 commands in its outbox.
- **Still open.** A device whose first confirmation comes after over 100 such commands lacks the earliest, and one that never confirms lacks them all.
  A model testing this fix found a third case: a later command is published after the device has subscribed, and before the bridge has read its first confirmation.
  Until then the device looks like one that never confirms, so only making confirmations the default can cure all three.
  That was built. With a device that never confirms, the first command then never counted as passed, so the test of the open case still failed after 60 s, and the bridge's plain test did not end. The broker's answer is the same whether the device or only a logger had subscribed.
- **Test.** `tests/python/test_mqtt_unseen.py`: `test_a_command_that_a_logger_took...`. `KnownBugBridge.*` shows what is open.

# The bridge dropped commands to keys that a topic can hold

A model testing the clients and connectors found it. A device with a no-break space in its key got its readings through, but no command.

**Cause.** `isprintable` is stricter than MQTT.

**Fix.** Only control characters, non-characters, `/`, `+` and `#` are turned down.

**Test.** `test_bad_messages_hold_up_no_others` in `test_mqtt.py`.

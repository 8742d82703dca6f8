# The bridges of two brokers took each other's commands

A model testing the clients and connectors found it. With one bridge for each broker, as the manual says, a device got some or none of its commands.

**Cause.** All bridges read the consumer `mqtt-commands`. One acknowledged a command after publishing it where nobody listened.

**Fix.** The consumer is named after the broker's machine and port, or by `--name`.

**Test.** `test_the_bridge_of_another_broker_takes_no_command_away` in `test_mqtt.py`.

# Readings that the token forbade were dropped as invalid

- **Found by** a model testing the client libraries and the MQTT bridge.
- **How it showed.** The bridge ran for five seconds with a token that could not send a `Reading`. It acknowledged 100 valid readings to the broker, and dropped them all.
- **Cause.** A batch answered a forbidden line like an invalid one, so the Python and TypeScript libraries reported `refused` where their manuals say `denied`.
- **Fix.** The line has `"denied":true`, and both libraries report that kind. Its status stays `refused`, since clients of 0.6.0 know no other. The bridge exits, and the readings stay at the broker.
- **Test.** `tests/python/test_mqtt_unseen.py`: `test_readings_that_the_token_may_not_send...`. Also `test_refuses_mistakes_and_carries_on`, and "an input beyond its token's prefix is denied" in `tests/web`.

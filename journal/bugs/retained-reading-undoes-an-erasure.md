# A retained reading brought an erased device back

- **Found by** a model testing the client libraries and the MQTT bridge.
- **How it showed.** A device published its readings as retained. After `tandem erase`, the bridge's next start made the process again, with the last reading.
- **Cause.** A broker sends the retained messages again with each subscription, and the erased process no longer knew the serial.
- **Fix.** A message that is flagged as retained is ignored if the bridge had a session, which has brought it already. At a new or emptied broker it is passed on only if its process exists.
  Subscribing only without a session would fail at just such a broker.
- **Test.** `tests/python/test_mqtt_unseen.py`: `test_a_retained_reading_does_not_bring_back...`.

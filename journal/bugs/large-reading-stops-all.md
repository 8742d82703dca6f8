# One large reading stopped all devices' readings

- **Found by** a model testing the client libraries and the MQTT bridge.
- **How it showed.** A pressed device sent a reading that was too large for a message to its inbox. The bridge tried to keep it for as long as the process was pressed, and read nothing else.
- **Cause.** Nothing is acknowledged to the broker until every reading of the turn is saved somewhere.
- **Fix.** Such a reading is logged and left out, with no receipt, so its device sends it again. A refusing receipt would make the device give up a reading that may be valid.
- **Test.** `tests/python/test_mqtt_unseen.py`: `test_a_reading_that_fits_no_inbox...`.

# An invalid reading in an inbox cost valid ones, or stopped the bridge

- **Found by** a model testing the connectors.
- **How it showed.** A pressed device sent an invalid reading with a high serial, and about 20 readings that had their receipts were lost. One that was nested almost 1,000 deep killed the bridge at every start.
- **Cause.** The bridge emptied the inbox up to the highest serial that had an outcome, and so dropped what had arrived while it was sending. And Python could read the deep value, but not write it from deeper in its stack.
- **Fix.** Only an applied reading stands for those before it. A refused one is taken out alone. The depth is checked when a reading is parsed.
- **Cost.** `Passed` has a new field, so the example's module must be deployed.
- **Test.** `test_an_invalid_reading_in_an_inbox_takes_no_other_with_it` in `tests/python/test_mqtt_unseen.py`.

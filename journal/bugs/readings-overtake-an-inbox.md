# A device that changed its broker overtook its own inbox

It was found by reading the code. A pressed device's readings lay in its inbox, and it had their receipts. It then sent a later one through another broker, and the process dropped the earlier ones as repeats.

**Cause.** A bridge read the inboxes only when it started, and afterwards knew only of what it had put there itself. The entries were also numbered by each bridge's clock, so one bridge could clear another's.

| Option (reasoned) | Verdict |
|---|---|
| The process remembers the serials that it skipped, and takes them late | It also covers readings that are still at the old broker. But records come out of order, serials that are times make the list grow for ever, and every user's module would have to change |
| Every reading goes through the inbox | The inbox then feeds the pressed process, and is pressed itself |
| Look into the inbox before every reading | Right, at twice the inputs |
| **Look only when a serial is not the next after the last that this bridge saw** | Chosen. Nothing can lie between two consecutive serials |

**Fix.** Entries are numbered by their serials. A bridge that sees a jump sends the inbox `ExpectEmpty`, which works in batches, and reads the inbox if that is refused. It then empties the inbox as if it had filled it.
Looking only at a device's first reading would not do, because the device may leave and come back.

A device that does not await receipts can still overtake readings that the old broker holds. No bridge can know of those, and the manual says so.

**Tests.** The two in `test_mqtt_losses.py` whose names have `does_not_overtake`.

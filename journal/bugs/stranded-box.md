# A box that was off while the others were replaced never rejoined

**Found by** a model testing the operator's procedures. It kept asking for the removed boxes.

**Cause.** It dropped every frame from a box that its map lacked.

**Fix.** It fetches and takes a map from such a box.

**Test.** `ReturningBox.FetchesTheMapFromABoxThatWasAddedWhileItWasAway`.

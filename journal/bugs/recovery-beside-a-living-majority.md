# `recover` made a second cluster though the operator's etcd reached the first

- **Found by** a model that checked the limits which the manual admits.
- **How it showed.** It was read from the code. A majority that is cut off from the rest, but not from the operator's etcd, could be named as gone.
- **Cause.** The search for the named boxes used only the boxes' links.
- **Fix.** The recovering box knocks: it writes the version's key and keeps its value. The coordinator of a majority reads that key twice a second, and answers by doing the same to the map's key. Any write to that key during the search refuses the recovery.
- **Rejected.** A later map in etcd proves only that the majority once lived, and would refuse a needed recovery for good. A steady heartbeat would fill an etcd that is never compacted. A third key might lack rights.
- **Still so.** A majority that is paused, is cut off from that etcd too, or has a coordinator of 0.6.0 does not answer.
- **Test.** `PartedBoxes.AreShownByAnOperatorsEtcdThatTheMajorityLives`.

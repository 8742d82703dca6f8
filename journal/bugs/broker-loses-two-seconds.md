# The manual understated what a crash of Mosquitto loses

A model testing the clients and connectors found it. A reading that the broker had confirmed 1.6 s before its crash was lost, where the manual said one second.

**Cause.** With `autosave_interval 1`, the shortest, Mosquitto 2.0.11 saves every two seconds.

**Fix.** Only the manual is corrected. The broker confirms a reading to the device before it has saved it or passed it on, so no bridge can prevent the loss.

**Test.** None, since no code of Tandem's is involved.

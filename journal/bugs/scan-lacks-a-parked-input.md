# A scan lacked an input that a parked process had acknowledged

**Found by** a model testing backups, in one of 129 scans. It was put down to parking, and thought to show with `mail=true`.

**Cause.** Such an input waits as mail, and is in no state. But `mail=true` listed only messages from processes, so no scan showed it at all. Backups had it. That one run cannot be repeated, but the test below shows the same every time.

**Fix.** From protocol 10 on, a scan with `mail=all` lists it with an empty `from`.
At first `mail=true` did so. That broke two tests whose reader adds up the messages on their way, as users' readers would.

**What is left.** A scan of states alone still shows nothing of such an input (`KnownBugScans.*`).

**Test.** `Images.AScanWithMailHasTheInputsThatAParkedProcessHasAcknowledged`.

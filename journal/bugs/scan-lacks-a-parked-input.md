# A scan lacked an input that a parked process had acknowledged

**Closed in protocol 11:** a scan [counts such inputs](../safe-defaults.md), and its readers fail. The rest is about protocol 10.

**Found by** a model testing backups, in one of 129 scans. It was put down to parking, and thought to show with `mail=true`.

**Cause.** Such an input waits as mail, and is in no state. But `mail=true` listed only messages from processes, so no scan showed it at all. Backups had it. That one run cannot be repeated, but the test below shows the same every time.

**Fix.** From protocol 10 on, a scan with `mail=all` lists it with an empty `from`.
At first `mail=true` did so. That broke two tests whose reader adds up the messages on their way, as users' readers would.

**What is left.** A scan of states alone still shows nothing of such an input (`KnownBugScans.*`).

**What failed.** A gateway that listed these inputs in every scan was built and run against a parked process. The inputs showed, and the readers of plain scans went wrong.
`tandem export --csv` printed each input's body as the name of a process, and exited with 0. The loop in the manual's Python example raised `ValueError`. Users' readers cannot be changed with the cluster, so it was taken back.

**Why no other way closes it.** A reader that asks only for states sees an input only once a handler has run it, and a parked process runs none. These were weighed, and not built:

| Way | Why not |
|---|---|
| Run the input for the scan | It waits behind the event that parked the process. What it does depends on whether the operator repeats that event, skips it or deploys first, so the scan could show a state that never comes to be |
| Add the inputs to the state's line, or to the last line | The client libraries pass over members that they do not know, so they would show no more than now. A reader that is changed can as well ask for `mail=all` |
| Fail the scan, or make it wait | One parked process would stop every export of its type |
| Acknowledge no input at a parked process | Its senders would wait for the operator, and with them every other process of a Kafka partition |

**Test.** `Images.AScanWithMailHasTheInputsThatAParkedProcessHasAcknowledged`.

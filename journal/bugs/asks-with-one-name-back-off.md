# Asks with one name timed out at a sound service

- **Found by** a model testing services.
- **How it showed.** A process had 40 asks with one name open at once. The service answered every request with 200 in 20 ms, but some of the asks timed out after 60 s.
- **Cause.** Gateway and shard know the calls under way by their keys. The gateway made one call for each key and dropped the others, and the shard counted a failure for each of those. So each round answered one ask, and lengthened the pauses of all the rest.
- **Fix.** The gateway keeps up to 256 such calls beside the one that it makes. Those with an equal request get its answer. The others take their turns at once, each with its own attempt. No key, frame or replay changes.
- **Not chosen.** To make them all at once would overlap attempts with one key in plain use, and a service that answers those with 429 would bring the pauses back.
  To share the answer with a different request would hide the refusal that a careful service gives to a reused key.
- **Cost.** The memory of the waiting calls. A failed attempt still counts against all that waited with it, and they come back in helpings: in the simulator, 336 of 600 had their replies after 15 s, where 21 had before.
- **Still open: many different requests with one name, at a slow service.** A gateway starts an attempt only within a second of taking the call, so that a box which is cut off calls nobody. Those whose turn comes later are dropped, and counted as failed.
  Of 40 at a service that takes a second, 25 had their replies after a minute. The shard would have to hold a call back while its key is under way. That changes a replay, and was not tried.
  A model testing the fix found two more cases of that cause. An ask behind one that always fails is never attempted. Of 3,207 equal asks that came 10 ms apart at a service that took 4 s, 740 timed out.
- **Tests.** `CallsWithOneName.*`. `KnownBugCallsWithOneName.*` shows what is open.

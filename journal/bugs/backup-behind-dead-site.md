# A command spent its time on a dead site's boxes

**Found by** a model testing the operator's tools. One of three sites was silent, and the cluster healthy. A backup that met a deploy of 0.3 s failed after 30 s.

**Cause.** After the passing 503, the command moved on to the next boxes. It gave each connection the 15 s that the answer may take, and two of them were silent.

**Fix.** A connection gets 2 s, and 2 s more for each round in which no box has taken one.

**Test.** `Connection.ToASilentBoxIsGivenUpLongBeforeASlowAnswerWouldBe`. **Cost.** None.

# Slow readers of a state took gigabytes

**Found by** a model testing the gateway.

**How it showed.** 100 connections asked for a state of 8 MiB and did not read it. The host grew by 2.4 GiB.

**Cause.** Each connection kept its whole answer, and nothing bounded their sum.

**Fix.** A gateway counts its large unread answers, over HTTP and the binary protocol. Past 128 MiB it turns reads of large states away until some are read or their connections close.

**Test.** `Binary.NoMoreLargeStatesAreSentWhileManyAreUnread`.

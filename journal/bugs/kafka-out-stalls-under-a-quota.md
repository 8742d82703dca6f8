# `kafka out` stalled on a backlog under a quota

- **Found by** a model testing the Kafka bridges.
- **How it showed.** With 8 MB waiting and a quota of 100 kB a second, transactions timed out after 30 s again and again. After 150 s half of the records still waited. Bit by bit, the same records took 70 s.
- **Cause.** A transaction was bounded by 100 ms of reading, which is many megabytes of a backlog.
- **Fix.** It is also bounded by bytes, from 256 KiB. The bound grows by a quarter after each full transaction that took under a fifteenth of the timeout. It halves after one that took over a fifth, and after a failure.
- **Why not only halve at a timeout.** Each timeout costs 30 s and uses the quota for nothing. Nor does it double, since Kafka lets about 11 s of a quota pass at full speed, and the transaction after that would be as large as all before it.
- **Cost.** A bridge that starts on a large backlog takes about 17 transactions to reach 12 MB in each.

**Test.** `TransactionSizes.*`, against a model of Kafka's quota.

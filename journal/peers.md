# Beside the peers

The relay load has 300,000 meters, 3,000 feeders and 300 substations, each a counter. An input passes through one of each, and
counts as three messages. Each system ran in a closed loop for 4 or 5 s, in turn, on one 32-core EPYC (family 25). There was
time for two rounds, not three; other tenants took 4.1% of the first and 0.5% of the second. All totals matched.

Tandem is `b1722a3`: `tandem bench --boxes 5 --nodes 8 --load relay --processes 303300 --window 524288 --seconds 5`.
The peers ran as three servers, under drivers that are not in this repository.

| | Million messages a second | Cores | Thousand a core-second | p99, ms |
|---|---|---|---|---|
| Tandem | 7.9, 9.0 | 22.4, 24.3 | 354, 372 | 410, 254 at its peak |
| Tandem, `--grouped` | 11.1, 12.9 | 21.7, 23.4 | 510, 552 | 295, 201 at its peak |
| Ra 2.17.2, 33 groups, batches of 1,000 | 3.0, 3.4 | 18.3, 19.4 | 165, 175 | 124, 152 at half its peak |
| Erlang/OTP 27, four schedulers each | 2.3, 2.2 | 11.8, 11.8 | 195, 184 | 2.0, 2.0 at half its peak |

Tandem carried 2.6 times Ra's rate, and 2.1 times as much for each core. But Ra has reached 4.7 M/s and 221,000 a core-second in
a longer run on another machine, and the targets of 10 M/s and 450,000 came from that: **both are missed**. So is the grouped
target of 1.6 million a core-second. Tandem had four times Ra's window, and the waits were taken at different loads, so they do
not compare.

## The promises differ

- **Tandem** syncs on all three copies, and delivers each message once and in order through a failover.
- **Ra** syncs on two of three. Messages between groups are not replicated, so a failover can lose them. The batching is the driver's.
- **Plain Erlang** keeps no copy and has no failover.
- **Restate** and **Aeron Cluster** were not run here. Earlier, on another machine, Restate, which makes each call durable, gave
  2,000 to 9,000 a second. Aeron gave 6.5 M/s and 820,000 a core-second, which beats Tandem for each core, from a single
  group that cannot spread over more machines.

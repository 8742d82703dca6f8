# Beside the peers

The relay load has 300,000 meters, 3,000 feeders and 300 substations, each a counter. An input passes through one of each, and
counts as three messages. Each system ran in a closed loop, in turn, for three rounds on one 32-core EPYC (family 25): Tandem and
Ra for 8 s, Erlang for 4 and Restate for 3. Other tenants took 7 to 8% during the first round of the first row and of Ra, and
under 2% otherwise. All totals matched.

Tandem is `bf0adb7`: `tandem bench --boxes 5 --nodes 8 --load relay --processes 303300 --seconds 8`. The peers ran as three
servers, under drivers that are not in this repository. Cores leave out the load's generator.

| | Million messages a second | Cores | Thousand a core-second | p99, ms |
|---|---|---|---|---|
| Tandem, `--window 524288` | 8.3, 10.0, 9.6 | 22.3, 25.1, 24.4 | 373, 397, 393 | 492, 606, 655 |
| Tandem, `--window 131072`, as Ra | 7.6, 7.5, 8.2 | 22.5, 22.8, 23.5 | 337, 328, 348 | 90, 168, 80 |
| Tandem, `--window 524288 --grouped` | 13.0, 13.8, 13.8 | 22.6, 23.5, 23.4 | 573, 589, 589 | 459, 320, 508 |
| Tandem, `--rate 1.8e6`, about half Ra's peak | 1.8 | 11.8, 11.9, 11.8 | 152 | 37, 42, 37 |
| Ra 2.17.2, 33 groups, batches of 1,000 | 3.1, 3.8, 4.0 | 18.4, 20.3, 20.5 | 169, 187, 193 | 102, 180, 171 |
| Erlang/OTP 27, four schedulers each | 2.5, 2.5, 2.7 | 11.9, 11.8, 11.8 | 210, 216, 228 | 2.7, 1.7, 2.2 |
| Erlang, eight each, and each tree on one server | 8.4, 10.2, 10.0 | 20.7, 22.3, 22.7 | 407, 457, 441 | 71, 2.2, 78 |
| Restate 1.8.1, no skew | 0.008 | 22.9, 23.5, 23.1 | 0.3 | 85, 80, 141 |

Tandem's waits are at the rate shown. The peers' are at half their peak, so Ra's compare with the fourth row.

Tandem carried 2.4 to 2.7 times Ra's rate, or 2.0 to 2.4 times with the same window, and about twice as much for each core.
That meets the target of twice the peer. But Ra has reached 4.7 M/s and 221,000 a core-second on another machine, and the
targets of 10 M/s and 450,000 came from that: **both are missed**, the first narrowly. So is the grouped target of 1.6 million
a core-second, by far.

For 0.3.0 (`033d21c`), Tandem and Ra ran in turn again, for three rounds on a quiet EPYC of family 26. **That meets both ungrouped targets**, but the
machine is another, so not all of the gain is Tandem's. The grouped target is still missed.

| | Million messages a second | Thousand a core-second | p99, ms |
|---|---|---|---|
| Tandem, `--window 524288` | 12.1, 11.3, 11.1 | 501, 469, 454 | 385, 451, 459 |
| Tandem, `--window 131072`, as Ra | 9.3, 8.5, 9.3 | 418, 380, 414 | 76, 88, 72 |
| Tandem, `--window 524288 --grouped` | 15.8, 14.9, 15.3 | 731, 714, 710 | 254, 135, 287 |
| Ra, as above | 4.1, 4.0, 4.1 | 202, 195, 198 | 121, 118, 121 |

At `b1722a3` the first table's first row was 7.9 and 9.0 M/s and Ra's 3.0 and 3.4. Both had risen by `bf0adb7`, so Tandem's lead had not grown.

## The promises differ

- **Tandem** syncs on all three copies, and delivers each message once and in order through a failover.
- **Ra** syncs on two of three. Messages between groups are not replicated, so a failover can lose them. The batching is the driver's.
- **Plain Erlang** keeps no copy and has no failover. Its waits are far shorter than Tandem's.
- **Restate** makes each call durable on two of three, and is built for workflows rather than for rate. It ran without skew,
  which favours it, and its cores include its Node.js services.
- **Aeron Cluster** is not packaged and was not run here. Earlier, on another machine, it gave 6.5 M/s and 820,000 a core-second,
  which beats Tandem for each core, from a single group that cannot spread over more machines.

# No window after a heal or in a drain

## The problem

Five boxes must bear the death of any two. With 0.4.0 they did not, if a third had just been cut off or had begun to drain: the steward had
taken that box's seat, so the deaths left two voters of four. The scenario `heal_then_two` waited 8.29 s, until the dead boxes returned.

[Keeping the seat had been tried](etcd-seats.md#a-silent-seat-is-kept-but-only-briefly), and had waited 13 s. etcd's own connections sat in
TCP's doubling pauses after the heal, and nothing of ours could reach them. So there were two faults, and each hid the cure for the other.

## Options

| Option | Verdict |
|---|---|
| Remove a silent seat soon, and seat the box again on its return | 0.4.0. The window lasts until the new seat votes |
| Keep the seat, on etcd's own connections | Measured before: 13.7 and 13.4 s |
| Set timeouts on etcd's sockets from outside | Reasoned: it needs the right to trace that process, which containers refuse |
| **Keep the seat, and carry etcd's connections over the hosts' links** | Chosen. The longest wait in `heal_then_two` was 2.11 s |

etcd accepts `unix://` addresses, so each seat believes that its peers are sockets in its working folder. The host listens on those, and
passes the bytes on (`src/io/etcd/tunnel.hpp`). When [a link is replaced](links.md#after-a-partition), its streams close and etcd connects again.

The same step closed three faults that had looked unrelated. etcd no longer needs the box's private key, which lay in the data folder. It checks
no certificate's dates, which had stopped a founder that booted in 1970. It looks up no names. Two ports are no longer opened, too.

The sockets are in a temporary folder, not the data folder, because operators copy that and many programs fail on a socket (reasoned).

## The steward's rules

A seat that may vote again goes only when that costs nothing:

- With six voters, once the successor votes. Five and six both bear two losses.
- With four, if it is silent. Three and four both bear one.
- Among five boxes a silent seat has no successor, so it stays for good.

One comparison picks the worst seat and the best successor: silent, then leaving, then a third in its zone, then set aside.
It replaced the rules for how long each kind of seat was worth awaiting. A dead seat used to go first because a new learner asks every member for
its version, and hung on a frozen one for 22 s. The tunnel now fails a call that has no answer in 0.3 s.

On seven boxes, from freezing a box to five voters without it took 0.64 and 0.71 s. With 60 MB in etcd's log it took 1.1 s, and 1.5 s when the
successor needed a snapshot. That is one try each, and within the three seconds after which two more deaths must be borne.

A failover no longer waits for etcd, so its heartbeat went from 15 to 25 ms and its election timeout from 75 to 200 ms. The swapper keeps no
connections warm.

## What cannot be closed

Seats never restart. Take five boxes with two silent for long. If both seats stay, the restart of a third box ends the quorum, and the founding
needs the silent two. If both go, and both boxes return just before two others die, one voter of three is left. No choice bears both, and both
take three or four faults. Both seats stay for a minute, since a cut is usually shorter, and then go, since in a long outage a restart is the likelier.

A box that has restarted likewise counts as lost until its new seat votes.

## What went wrong

- A killed etcd leaves its sockets, and the next refused to listen. The tests that restart whole hosts passed, since each host has a new folder.
- **Wrong guess: that the drain's window was only etcd's.** With the seat kept, `drain_then_two` still waited 10.33 s. A small drain is over in
  0.3 s, and the two deaths then left two boxes that served beside one that was drained and running. Such a box is now called back, and the wait was 2.17 s.

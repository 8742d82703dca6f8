# How the C++ client numbers and retries

## The problem

The client keeps up to 100,000 inputs in flight, numbered for each process. Sending a number again is always safe. But a
refused input uses up no number, so all behind it meet a gap for ever unless they move down by one. And moving is unsafe:
if the old copy (6, B) is still on its way through a gateway that the client has left, it lands after the new (5, B), and
B is applied twice.

## Options

| Option | Verdict |
|---|---|
| Renumber at once | Reasoned. Doubles an input in the case above |
| **Fill the hole with an input that does nothing** | Chosen in the end. Always safe. We had feared a new kind of request; an empty message does, and the client became shorter. A refusal costs one more round trip |
| Take a new producer name | Reasoned. The name belongs to the connection, so every process would have to drain first |
| Renumber only when every copy has been answered; otherwise say so and stop sending to that process | Built first. A refusal and a failure together cost the client that process for good |

The first version renumbered as soon as a process had no copy in flight. The seeded test of lost answers, stale copies and
refusals failed at its 136th seed: an input *ahead* of the refused one was reported as not applied, and had been. With blanks,
the same test demands that every valid input is saved, over 2,000 seeds.

A producer name of the user's choice was left out for the same reason. A restarted program would number from 1 again, and a
refusal in its first life would shift the two lives against each other.

After `busy` or a gap the client goes back to that input and sends on from there, in bursts that double every 10 ms. Opening
the window by acknowledgements, as TCP does, was rejected (reasoned): in a repair the process runs while its
acknowledgements wait, so the busiest process would stall for the whole repair.

## No thread

The client works inside `poll`. A background thread would need a lock and a wake-up for each input or batch, and callbacks
would run where users do not expect them. The price is that a program that does not poll does not notice a dead box. So that
its own stall is not blamed on the box, a gap between two polls counts as at most 50 ms of silence.

## Cost

Numbering, framing and completing one input, with 282,000 processes drawn by Zipf 0.99 and 30,000 in flight, on one core of
an AMD EPYC whose other cores were busy (load average 37 to 73 on 32):

| Version | ns for each input |
|---|---|
| As built: a flat hash map, and a pool of calls that keep their buffers | 554, 735, 741, 811, 816, 862 |
| Messages inline and both structs aligned to 128 bytes | 701, 753, 755 |
| The same with huge pages | 557, 600, 747 |

The profile is cache misses: the map's slot, the name, and the call when its answer comes. The guess that a tighter layout
would halve the cost was wrong, and that version was dropped. Overlapping the misses of several inputs is the next thing to try.

# A command that was given up landed later, and undid a confirmed one

- **Found by** models testing the gateway, deploys and clients' histories. The late deletion of a consumer was a known issue.
- **How it showed.** A box was cut off just as a command reached it. The command succeeded through another box, and so did a later one. When the cut healed, a rolled-back module ran again, a table went back to its earlier value, a deleted consumer came back, or a producer was forgotten again, so that its inputs counted twice.
- **Cause.** The first box went on with a command whose client had left, and worked it out afresh from whatever it found. Requests to shards also lay in a link's buffer, and arrived even after the box had answered 503. By the code, a late revocation, drain or recovery did the same.
- **Fix.** One rule, in `base/wanted.hpp`: a command reads the version of what it changes, then checks that its client still waits, and takes effect only on that version. Whatever the client does after it has left comes after that version, and so voids the command.
  - A table has its version, and a request to change the map was already good for one version only. Both lacked the check before they tried the next version.
  - Producers and consumers had no version. From protocol 8 on, a shard gives out a fence, and remembers the subjects of its last 256 commands. That costs these commands a second round trip.
  - A client no longer waits once it has been answered, its token is revoked, the kernel has the end of its stream, or the box has been out of touch for half a second. So a client that closes its sending side before the answer now gets 503 for such a command.
- **Test.** `Fences.*` for shards, `Commands.*` for gateways, `ConfirmedChange.IsNotUndoneByOneThatWasGivenUpAtABoxThatWasCutOff` for the map, and `GivenUp.*` on a real cluster.

A deadline on each request was weighed first. It only narrows the gap, since a client may leave a box within a second. Idempotency keys would help only the clients that send them.

A box cannot know that a client has left if the close does not reach it, while the box itself seems to stay in touch. A proxy that keeps the connection open does that.

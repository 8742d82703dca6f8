# A box that missed a take-over never learned of it while etcd was away

- **Found by** a model testing the core.
- **How it showed.** An operator's etcd was away, and one box died while another was cut off for 3 s. After the cut had healed, that box's messages to the dead box's shards waited, and so did inputs through it, until etcd was back.
- **Cause.** A new primary told every lane once, and a link that was dialled anew lost that. The only other source of routes is the map.
- **Fix.** The primary repeats it each second until the map has that term (`Membership::announce_until_mapped`). The repeats do not ask for anything to be sent again: a lane does that by itself when its route changes.
  The three other announcements, after a reload and in splits, name no new box. If one is lost, the senders' own timeouts repeat what is unanswered.
- **Cost.** None while the map follows within a second. Without etcd, each shard that has moved sends every lane a few bytes a second.
- **Test.** `LastingFaults.ABoxThatMissedATakeOverLearnsOfItWithoutEtcd`.

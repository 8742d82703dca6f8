# Killing what had filled the disks freed no room

- **Found by** a model testing full disks under load.
- **How it showed.** The mail of parked processes, or a consumer's backlog, had filled the disks. The operator killed those processes or deleted that consumer, as the manual says. Inputs still got 429 after 45 s, and each box kept about 100 MiB of the dropped bytes.
- **Cause.** Room comes back with a shard's next base. The journal asks for one as it grows, but full disks take no input. Only kills asked otherwise, and they counted only the state.
- **Fix.** A kill counts the mail too. While the disks are full, so do exits and whatever leaves a consumer's backlog. Those two count only then, since they are a sound cluster's daily work and would bring many more snapshots.
- **Cost.** While the disks are full, each entry adds up the backlogs' sizes twice.

**Tests.** `Snapshots.OneIsDueOnceAKillHasDroppedMuchMail` and `Snapshots.OneIsDueOnceFullDisksHaveLostALargeBacklog`.

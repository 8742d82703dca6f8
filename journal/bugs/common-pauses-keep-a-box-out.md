# Pauses of all boxes kept a sound one down for good

- **Found by** a model testing blackouts.
- **How it showed.** A box had failed seven times lately, so it had to look well for 16 s or more. All five boxes stood still for 1 s in every 10 s, as on one busy machine. It was still down after 75 s.
- **Cause.** Any gap in its reports began its probation again, even if the coordinator was the one that had stood still. Outages of the whole network and stalls of every disk did the same.
- **Fix.** A probation that is interrupted within 2 s of trouble that the coordinator or most boxes had keeps the time that it has served (`Diagnosis::interrupt_probation`). The interruption itself earns nothing.
- **Wrong at first.** The others' trouble had to show before the box's own. A box on trial writes all the time, so under a light load it met a common stall of the disks first. The story failed on its third seed.
- **Cost.** Where all boxes stall all the time, one that is really worse returns once its good spells add up to its wait, and is then taken down again.
- **Tests.** `Probation.*`.

# A box that loses packets could be readmitted, or get a sound box blamed

**Found by** the model that checked 0.5.0, and the simulator on seed 1667.

**How it showed.** With two faults, one of them a box that lost packets, real clusters now and then waited 5.5 to 7.5 s. A sound box was taken down on a sick one's word, or a sick one came back while it was still sick.

**Cause.** One stalled link does not show which of its ends is at fault. A box on trial sends only heartbeats, which pass a link that loses large packets.

**Fix.** Partly mended: a sound box that is out for its link to the sick one now [takes its place](sound-box-stays-out.md). After that, 1 of 160 simulated runs, each with four pairs of sick boxes, waited over 5 s: 5.5 s, with two boxes that lost large packets.
The failing runs on real clusters were not repeated.

**Test.** `SickBoxes.OneThatLosesOnlyLargePacketsStaysOut` and `SickBoxes.TheSoundEndOfALossyLinkIsNotReplaced`.

**What failed.** Padding the heartbeats of a box on trial kept the sick box out, but 4 of those 160 runs then waited over 5 s, up to 8.4 s. The likely reason is that a sound box on trial then jams its
control links to the sick ones, and returns later. It was undone.

**Cure.** The sick box now [finds itself out](../standing-aside.md), so that little depends on the verdict. With that, the padding could come back.

**Still so, rarely.** In seed 4172788408, before later changes led it elsewhere, b4 lost 15% of its packets and the sound b2 was taken down for 2.1 s. Its copies were replaced meanwhile. The longest wait was 1.2 s.
Of the six judgements that were read in a debugger, five blamed b4. The sixth had a report of b4's that named only b2, and briefly, so it was probably an old one. Each of the two then had stalls with two partners, since b2 and b3 had also waited on each other.
The tie went by the count of complaints, in which a stall of 0.1 s weighs as much as one of a second, and b4's two complaints about b2 counted twice.

Counting each accuser once would leave a tie, which the boxes' numbers decide. Weighing the stalls' lengths would name b4, but was not tried. `KnownBugLossyBox.*` has that evidence.
A story with one such box and two shards did not show it on 200 seeds, with quick or with slow disks and links.

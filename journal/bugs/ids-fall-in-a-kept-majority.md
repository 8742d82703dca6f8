# Plain ids fall when an operator returns to a majority that was wrongly named as gone

**Closed in protocol 11** by `tandem branch` ([branches](../branches.md)), which is now among the steps for keeping the majority.

**Found by** a model testing the connectors.

**Showed as** a device that dropped every command. It had taken one from the recovered cluster, whose ids had jumped to the microsecond, and the majority went on with 3.

**Why the majority cannot know.** In one history a minority is cut off and then dies. In the other it is cut off, recovered, used and stopped. The majority receives the same packets in both.
So its ids would have to jump after every loss of a box. Even that would not do: a jump at the cut is earlier than the recovery, and so lower, and no later moment tells it that the other cluster has stopped.

**Meanwhile.** The manual's steps for keeping the majority include clearing the devices' numbers.

**Test.** `KeptMajority.*`.

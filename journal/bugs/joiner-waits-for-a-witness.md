# A new shard had no primary until a frozen box woke

**Found by** the simulator, on seed 12032683.

**Showed as** a wait of 15 s, which is how long the box was frozen. Just as a split began, one member of the child restarted and its primary froze. A dead primary would have stopped the shard for good.

**Cause.** A box that may be the third bad disk of a line-up votes only once that line-up's boxes have vouched for its disk's age. A new shard's first line-up looks like that, since few members are complete yet.
A box that joined later applied the rule too, though it was never in that line-up. So it waited for the frozen box, and the next line-up needed its vote.

**Fix.** The rule covers only the line-ups that have the box. Its vote counts in no other.

**Test.** `TakeOver.AJoinerVotesWithoutTheWitnessesOfALineUpThatItWasNotIn`.

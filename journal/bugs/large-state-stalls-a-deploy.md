# A deploy stopped a shard for 30 s and more beside one large state

**Found by** a model testing deploys. One process had 220 MB of small structs, and the deploy changed no struct.

**Cause.** Each copy converted the state field by field, for the trial, for each repeat of it, and for the switch.

**Fix.** A state whose type is unchanged is loaded as it is, and a repeated check is answered from memory.
The longest wait was then 1.5 s. [A struct that changes](large-state-whose-struct-changes.md) can still cost more.

**Test.** `ChangedState.ACheckThatIsSentAgainIsNotRunAgain`.

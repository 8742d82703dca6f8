/* The rules that safety rests on, each under a name so that planted_bugs.pml can break it. */

/* Replicator::advance_commit */
#define COPIES_TO_COMMIT(p) COUNT(box[p].members)
#define COMMITS_OWN_EPOCH(p, length) ((length) > COUNT(box[p].log & (BIT(box[p].opening) - 1)))
/* Backup::held */
#define SAVED(b) DURABLE(b)
/* Backup::heed and Replicator::heed */
#define HEEDS(b, p) (box[b].epoch == box[p].epoch)
/* Primary::release: how many entries' outputs and confirmations may leave. */
#define LET_OUT(p) box[p].committed
#define LETS_OUT_ON_APPEND false
/* make_primary */
#define MAY_LEAD(b) HAS(complete, b)
/* ShardPlanner::mend */
#define RESTART_DISMISSES true
/* Membership::add_to */
#define MAY_ASK_TO_BE_COMPLETE(b) (box[b].role == backup)
/* release_keepers */
#define KEEPERS_MAY_GO (COUNT(complete) >= 3)
/* Recovery: the disks that it reads. */
#define SOURCES (keepers | members)
/* Recovery::held_by_three: how much need not be shipped, given how far two other disks reach. */
#define HELD_BY_BOTH(one, another) MIN(one, another)

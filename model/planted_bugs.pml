/*
 * Wrong readings of the rules. `-DBUG=NAME` plants one, and tests/model requires that Spin catch each.
 * Every rule that one of them bends says so with PLANTED(NAME).
 */

#define NONE 0

/* The log. */
#define COMMIT_ON_TWO_DISKS 1
#define ACK_BEFORE_SYNC 2
#define OLDER_ENTRIES_COMMIT_ALONE 3   /* Without an entry of the primary's own term behind them. */
#define CONFLICT_TRUNCATES_THE_DISK 4  /* From the conflict's index on, as in Raft. */
#define CONFLICT_OVERWRITES_ONE_SLOT 5 /* And the entries after it stay in the log. */
#define SKIP_PAST_THE_COMMIT_POINT 6
#define GAP_COUNTS_AS_UNBROKEN 7
#define SNAPSHOT_CLEARS_THE_LOG 8

/* Promises. */
#define PROMISE_FENCES_NOTHING 9
#define CLAIMANT_NEVER_FENCES_ITSELF 10
#define REACH_LEAVES_OUT_UNSYNCED 11
#define REACH_STOPS_AT_A_HOLE 12

/* Quorums. */
#define ANY_TWO_ANSWERS_DO 13
#define ONE_VOUCHER_DOES 14
#define RESTARTED_BOX_VOUCHES 15
#define ONLY_THE_LAST_LINE_UP_IS_ASKED 16
#define OWN_LINE_UP_IS_SKIPPED 17 /* That of the claimant's last entry. */
#define BROKEN_LOG_SKIPS_LINE_UPS 18
#define FURTHER_PROMISES_COUNT 19 /* Towards a win with the claimant's own log. */

/* Splicing. */
#define SPLICE_BY_INDEX_ALONE 20
#define SPLICE_FORGETS_PROMISED_REACH 21
#define SPLICE_FORGETS_OWN_LATER_ENTRIES 22
#define SPLICE_REPLACES_A_LATER_SNAPSHOT 23
#define LOST_IF_SHORT_OF_A_PROMISE 24

/* The map. */
#define RESTART_KEEPS_THE_EPOCH 25
#define RESTART_REFUSES_TOO_LITTLE 26 /* Only epochs before the one that the box saw at boot. */
#define SETTLE_ON_COMMIT 27           /* Rather than on three unbroken logs. */
#define LATE_SETTLE_KEEPS_ONLY_THE_NEWEST 28
#define ERASE_ON_A_STALE_MAP 29
#define ERASE_ONCE_DROPPED 30 /* While an earlier line-up still names the box. */
#define CLAIM_IGNORES_THE_SETTLED_TERM 31

/* Spares. */
#define TWO_VOUCHERS_OF_FIVE_DO 32       /* As they do of four. */
#define SPARE_SAVES_AN_OLDER_SNAPSHOT 33 /* One that was on its way while the spare saved a later one. */
#define THREE_VOUCHERS_OF_SIX_DO 34      /* As they do of five. */

/* Renewals. */
#define ANY_FOLLOWER_RENEWS 35
#define RENEWAL_LIFTS_A_FENCE 36 /* That a rival's claim has put before the renewed term. */
#define RENEWAL_OUTLIVES_A_LATER_PROMISE 37
#define RENEWAL_SPLICES 38

#ifndef BUG
#define BUG NONE
#endif
#define PLANTED(name) (BUG == name)

/* Each of these breaks one rule. The model is worth something only if Spin then finds a broken promise. */

#ifdef OUTPUT_ONE_ENTRY_EARLY
#undef LET_OUT
#define LET_OUT(p) (box[p].committed + 1)
#endif

#ifdef CONFIRMATION_BEFORE_COMMIT
#undef LETS_OUT_ON_APPEND
#define LETS_OUT_ON_APPEND true
#endif

#ifdef COMMIT_ON_TWO_OF_THREE
#undef COPIES_TO_COMMIT
#define COPIES_TO_COMMIT(p) 2
#endif

#ifdef NO_EPOCH_CHECK
#undef HEEDS
#define HEEDS(b, p) true
#endif

#ifdef NO_SYNC
#undef SAVED
#define SAVED(b) COUNT(box[b].log)
#endif

#ifdef JOINER_PROMOTED
#undef MAY_LEAD
#define MAY_LEAD(b) HAS(members, b)
#endif

#ifdef RESTARTED_COPY_STAYS_COMPLETE
#undef RESTART_DISMISSES
#define RESTART_DISMISSES false
#endif

#ifdef COMPLETE_WITHOUT_SNAPSHOT
#undef MAY_ASK_TO_BE_COMPLETE
#define MAY_ASK_TO_BE_COMPLETE(b) true
#endif

#ifdef OLDER_ENTRIES_COMMIT_ALONE
#undef COMMITS_OWN_EPOCH
#define COMMITS_OWN_EPOCH(p, length) true
#endif

#ifdef KEEPERS_LEAVE_EARLY
#undef KEEPERS_MAY_GO
#define KEEPERS_MAY_GO (complete != 0)
#endif

#ifdef RECOVERY_SKIPS_A_DISK
#undef SOURCES
#define SOURCES ((keepers & ~BIT(2)) | members)
#endif

#ifdef RECOVERY_SHIPS_NOTHING
#undef HELD_BY_BOTH
#define HELD_BY_BOTH(one, another) COUNT(box[self].log)
#endif

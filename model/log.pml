/* What box `b` does with its log and its disk: src/replication/log. */

#define IS_UNBROKEN(x) (box[x].base == box[x].snapshot)
#define IS_MEMBER(x, term) HAS(members[EPOCH_OF(term)], x)

/* Membership::follow. A primary's frames may arrive at any time, even after it has gone. */
#define FOLLOWS(term) (log_of[term] != 0 && IS_MEMBER(b, term) && WITHIN(box[b].base, log_of[term]) && \
                       (PROMISE_TO(term) >= box[b].fence || PROMISE_TO(term) == box[b].renewed))

inline end_claim(slot) {
    claim[slot].term = 0;
    claim[slot].claimant = 0;
    claim[slot].renews = 0;
    claim[slot].spliced = 0;
    claim[slot].spliced_from = 0;
    claim[slot].is_further = false;
    forget_votes(slot)
}

inline forget_votes(slot) {
    claim[slot].voters = 0;
    FOR(k, 0, BOXES) claim[slot].first_epoch[k] = 0; claim[slot].reach[k] = 0 NEXT(k)
}

/* Voter::on_claim. A claim outlives a frame from a lower term. */
inline raise_fence(to, renews_) {
    found = renews_;
    WHEN(found != box[b].fence && found != box[b].renewed && !PLANTED(RENEWAL_LIFTS_A_FENCE)) found = 0 END;
    WHEN(found != 0 || !PLANTED(RENEWAL_OUTLIVES_A_LATER_PROMISE)) box[b].renewed = found END;
    box[b].fence = to;
    FOR(i, 0, OPEN_CLAIMS)
        WHEN(HAS(claim[i].claimant, b) && PROMISE_TO(claim[i].term) < box[b].fence) end_claim(i) END
    NEXT(i)
}

/* Voter::follow */
inline follow(term_) {
    WHEN(PROMISE_TO(term_) != box[b].renewed) raise_fence(PROMISE_TO(term_), 0) END
}

/* Backup::acknowledge and Replicator::advance_commit. A primary learns of each acknowledgement at once. */
inline acknowledge() {
    box[b].held = box[b].held | (box[b].owed & ~commits);
    WHEN(IS_UNBROKEN(b) || PLANTED(GAP_COUNTS_AS_UNBROKEN))
        box[b].held_unbroken = box[b].held_unbroken | box[b].owed
    END;
    FOR(j, 0, ENTRIES)
        WHEN(HAS(box[b].owed, j))
            count = 0;
            counted = 0;
            FOR(k, 0, BOXES)
                count = count + HAS(box[k].held, j);
                counted = counted + HAS(box[k].held_unbroken, j)
            NEXT(k);
            WHEN(count >= (PLANTED(COMMIT_ON_TWO_DISKS) -> 2 : 3))
                commits = commits | BIT(j);
                committed = committed | LOG_TO(j)
            END;
            WHEN(counted >= 3) saved = saved | LOG_TO(j) END
        END
    NEXT(j);
    box[b].owed = 0;
    FOR(k, 0, BOXES) box[k].held = box[k].held & ~commits; box[k].held_unbroken = box[k].held_unbroken & ~saved NEXT(k)
}

/* It acknowledges to the term from which it took the entries, whatever it has promised since. */
inline sync() {
    box[b].journal = box[b].journal | box[b].unsynced;
    box[b].unsynced = 0;
    acknowledge()
}

/* Replica::cut_after and Replica::append: the log comes to end at `target`, unless it has that entry already. */
inline extend_to(target) {
    WHEN(!WITHIN(target, box[b].log))
        WHEN(PLANTED(CONFLICT_TRUNCATES_THE_DISK) && !WITHIN(box[b].log, target))
            box[b].journal = box[b].journal & box[b].log & target
        END;
        box[b].unsynced = box[b].unsynced | (target & ~box[b].log);
        find_length(target);
        counted = count;
        find_length(box[b].log);
        box[b].log = target | (PLANTED(CONFLICT_OVERWRITES_ONE_SLOT) && count > counted -> box[b].log : 0)
    END;
    if
    :: slow && box[b].unsynced != 0 -> slow_syncs++; WHEN(PLANTED(ACK_BEFORE_SYNC)) acknowledge() END
    :: else -> sync()
    fi
}

/* Backup::take, through entry `e` of term `n`'s log. A primary takes its own entries in the same way. */
#define IS_NEWS (box[b].fence != PROMISE_TO(n) || !HAS(box[b].log, e) || \
                 (e >= BEGIN(n) && !HAS(box[b].held_unbroken | saved, e)))
inline take() {
    follow(n);
    entries = LOG_TO(e);
    box[b].owed = entries & ~(PLANTED(OLDER_ENTRIES_COMMIT_ALONE) -> 0 : BELOW(BEGIN(n)));
    extend_to(entries)
}

/* Replica::skip_to */
inline skip_to(target) {
    box[b].beyond = MAX(box[b].beyond, box[b].log);
    WHEN(box[b].beyond <= target) box[b].beyond = 0 END;
    box[b].log = target;
    box[b].base = target
}

/* Backup::on(Probe), told to skip to entry `e` of term `n`'s log. */
#define MAY_SKIP (skips < SKIPS && !HAS(box[b].log, e) && (HAS(committed, e) || PLANTED(SKIP_PAST_THE_COMMIT_POINT)))
inline skip_gap() {
    skips++;
    follow(n);
    entries = LOG_TO(e);
    box[b].owed = 0;
    skip_to(entries)
}

/* Store::save_snapshot */
inline save_snapshot(target) {
    box[b].snapshot = target;
    box[b].base = target;
    FOR(j, 0, ENTRIES)
        WHEN(BIT(j) <= target)
            box[b].journal = box[b].journal & ~BIT(j);
            box[b].unsynced = box[b].unsynced & ~BIT(j)
        END
    NEXT(j)
}

/* Replica::install for a box with a gap, and SavedSnapshot::save for one without: at entry `e`. */
#define COVERED (PLANTED(SPARE_SAVES_AN_OLDER_SNAPSHOT) && IS_UNBROKEN(b) -> 0 : box[b].base)
#define MAY_SNAPSHOT (HAS(committed, e) && LOG_TO(e) >= COVERED && \
                      (!IS_UNBROKEN(b) || (snapshots < SNAPSHOTS && HAS(box[b].log & ~COVERED, e))))
inline install() {
    entries = LOG_TO(e);
    WHEN(IS_UNBROKEN(b)) snapshots++ END;
    WHEN(!WITHIN(entries, box[b].log)) skip_to(entries) END;
    save_snapshot(entries);
    WHEN(PLANTED(SNAPSHOT_CLEARS_THE_LOG)) box[b].journal = 0; box[b].log = entries END
}

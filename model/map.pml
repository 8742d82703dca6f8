/* What the coordinator does to the map, and what a box does on seeing it: src/cluster and Lane::place_shards. */

/* open_epoch */
inline open_epoch(with) {
    members[epoch + 1] = with;
    settled[epoch + 1] = settled[epoch];
    led[epoch + 1] = led[epoch];
    epoch++;
    FOR(k, 0, BOXES) box[k].has_led = false NEXT(k)
}

/* ShardPlanner::mend and ShardPlanner::move: three boxes or more, here all but `b` and `n`, or all but `b`. */
#define OTHERS (BELOW(BOXES) & ~BIT(b) & ~BIT(n))
#define MAY_CHANGE_TO(set) (changes < CHANGES && epoch + 1 < EPOCHS && (set) != members[epoch] && \
                            BOXES_IN(set) >= 3 && BOXES_IN(set) <= MOST_MEMBERS)

/* record, for a petition that may be late. */
#define SETTLING (PLANTED(SETTLE_ON_COMMIT) -> committed : saved)
#define MAY_SETTLE (SETTLING >= BIT(START_OF(settled[epoch] + 1)))
inline settle() {
    entries = SETTLING;
    FOR(j, 0, TERMS) WHEN(HAS(entries, BEGIN(j))) led[epoch] = BIT(BEGIN(j)) END NEXT(j);
    find_epoch(entries);
    settled[epoch] = (PLANTED(LATE_SETTLE_KEEPS_ONLY_THE_NEWEST) -> epoch : result)
}

/* A new Membership: it knows only what its disk has, and Replica::open finds the log there. */
inline start_afresh(first) {
    FOR(i, 0, OPEN_CLAIMS) WHEN(HAS(claim[i].claimant, b)) end_claim(i) END NEXT(i);
    box[b].first_epoch = first;
    box[b].fence = START_OF(first);
    box[b].renewed = 0;
    box[b].unsynced = 0;
    box[b].owed = 0;
    find_chain(box[b].journal, box[b].snapshot);
    box[b].base = box[b].snapshot;
    box[b].log = result;
    box[b].beyond = (furthest > result && !PLANTED(REACH_STOPS_AT_A_HOLE) -> furthest : 0)
}

/*
 * A box is silent from its restart until the map admits it, so the two are one step. Restarts with no claim between
 * them share an epoch, as in a blackout.
 */
#define NEEDS_AN_EPOCH (HAS(members[epoch], b) && rounds[epoch] > 0 && !PLANTED(RESTART_KEEPS_THE_EPOCH))
#define MAY_RESTART (restarts < RESTARTS && (!NEEDS_AN_EPOCH || epoch + 1 < EPOCHS))
inline restart() {
    restarts++;
    since = epoch;
    WHEN(NEEDS_AN_EPOCH) open_epoch(members[epoch]) END;
    start_afresh(epoch);
    check_terms_are_new();
    WHEN(PLANTED(RESTART_REFUSES_TOO_LITTLE)) box[b].fence = START_OF(since) END
}

/* An old disk lacks entry `e` and all that are further. */
#define MAY_SPOIL (bad_disks < BAD_DISKS && HAS(box[b].journal | box[b].snapshot, e))
inline spoil_disk() {
    bad_disks++;
    box[b].journal = box[b].journal & BELOW(e);
    WHEN(box[b].snapshot >= BIT(e)) box[b].snapshot = 0 END
}

/* A damaged disk lacks only entry `e`, or the snapshot that has it. */
inline damage_disk() {
    bad_disks++;
    holes++;
    box[b].journal = box[b].journal & ~BIT(e);
    WHEN(HAS(box[b].snapshot, e)) box[b].snapshot = 0 END
}

/* On the map of epoch `n`. Lane::holds_for_map ensures that this is no older than any term that the box has taken. */
#define MAY_ERASE (n <= epoch && !HAS(members[n], b) && (box[b].journal | box[b].log) != 0 && \
                   (box[b].fence < START_OF(n + 1) || PLANTED(ERASE_ON_A_STALE_MAP)))
inline erase() {
    find_listed(settled[n], n);
    WHEN(!HAS(listed, b) || PLANTED(ERASE_ONCE_DROPPED))
        box[b].journal = 0;
        box[b].snapshot = 0;
        start_afresh(n + 1)
    END
}

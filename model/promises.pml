/* What must hold. Spin names the broken promise in its report. */

hidden int no_commit_is_contradicted, commits_are_on_three_disks, saved_inputs_are_unbroken_on_three_disks;
hidden int one_primary_for_each_term, logs_are_chains, shard_is_not_lost;

inline check_not_lost(has_heard_all, has_hole) {
    shard_is_not_lost = !((has_heard_all) && (has_hole));
    assert(shard_is_not_lost)
}

/* A term names its box. One that restarts counts its rounds afresh, so it must not claim again in an epoch it led. */
inline check_terms_are_new() {
    one_primary_for_each_term = !box[b].has_led;
    assert(one_primary_for_each_term)
}

inline check_logs() {
    FOR(k, 0, BOXES)
        j = 0;
        do
        :: box[k].log >> j > 1 -> j++
        :: else -> break
        od;
        logs_are_chains = box[k].log == 0 || box[k].log == LOG_TO(j);
        assert(logs_are_chains)
    NEXT(k)
}

/* Every term that was won has all that any earlier term commits, before or after. So no two commits disagree. */
inline check_terms() {
    FOR(i, 0, TERMS)
        no_commit_is_contradicted = log_of[i] == 0 || WITHIN(commits & BELOW(BEGIN(i)), log_of[i]);
        assert(no_commit_is_contradicted)
    NEXT(i)
}

/* Only the boxes that the map lists count, since no claim would ask another. Each bad disk may have taken one copy. */
inline check_disks() {
    find_listed(settled[epoch], epoch);
    FOR(j, 0, ENTRIES)
        WHEN(HAS(committed, j))
            count = bad_disks;
            FOR(k, 0, BOXES) count = count + (HAS(listed, k) && HAS(box[k].journal | box[k].snapshot, j)) NEXT(k);
            commits_are_on_three_disks = count >= 3;
            assert(commits_are_on_three_disks)
        END
    NEXT(j);
    count = bad_disks;
    FOR(k, 0, BOXES) count = count + (HAS(listed, k) && WITHIN(saved, box[k].journal | box[k].snapshot)) NEXT(k);
    saved_inputs_are_unbroken_on_three_disks = count >= 3;
    assert(saved_inputs_are_unbroken_on_three_disks)
}

/* A claim that heard every box of `listed` would miss no commit. Only a damaged disk could reach beyond its log. */
inline check_splice(are_running) {
    entries = 0;
    start = 0;
    FOR(k, 0, BOXES)
        WHEN(HAS(listed, k))
            entries = entries | box[k].journal | (are_running * box[k].unsynced);
            start = MAX(start, box[k].snapshot)
        END
    NEXT(k);
    find_chain(entries, start);
    count = 0;
    FOR(k, 0, BOXES)
        promised = are_running * REACH(k);
        FOR(j, 0, (result < furthest -> ENTRIES : 0))
            WHEN(HAS(box[k].journal | (are_running * box[k].unsynced), j)) promised = MAX(promised, LOG_TO(j)) END
        NEXT(j);
        count = count + (HAS(listed, k) && promised > result)
    NEXT(k);
    check_not_lost(true, (count > holes || !WITHIN(committed, result)))
}

/* The shard could go on from here if all boxes answered: after a blackout, and for each member that might claim. */
inline check_next_claim() {
    find_listed(settled[epoch], epoch);
    check_splice(false);
    check_splice(true);
    FOR(i, 0, BOXES)
        find_first_asked(i);
        WHEN(HAS(members[epoch], i) && from > settled[epoch]) find_listed(from, epoch); check_splice(true) END
    NEXT(i)
}

inline check_promises() {
    check_logs();
    check_terms();
    check_disks();
    check_next_claim()
}
